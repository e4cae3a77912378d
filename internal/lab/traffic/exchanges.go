package traffic

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// A request is the time at which it was made, and then pattern. Its reply is the same.
	exchangeSize    = 100
	exchangeTimeout = 5 * time.Second
)

// ExchangeOptions describes small requests that are made at a steady pace, whether or not replies come.
type ExchangeOptions struct {
	Rate     int // a second
	Duration time.Duration
	Seed     uint64
}

// ExchangeResult is the record of such requests.
type ExchangeResult struct {
	Offered int         `json:"offered"`
	Corrupt int         `json:"corrupt"`
	Took    Percentiles `json:"took"` // of those that were answered
}

// Err is nil if every reply that came was right.
func (r *ExchangeResult) Err() error {
	if r.Corrupt > 0 {
		return fmt.Errorf("%d replies differ from their requests", r.Corrupt)
	}
	return nil
}

// exchanges is a run in progress.
type exchanges struct {
	ExchangeOptions
	start time.Time

	mu      sync.Mutex
	took    []time.Duration
	corrupt int
}

// offer hands each request to send when it is due, and returns how many there were.
func (e *exchanges) offer(ctx context.Context, send func(n int, request []byte) error) (n int, err error) {
	for ; err == nil && Sleep(ctx, time.Second*time.Duration(n)/time.Duration(e.Rate)-time.Since(e.start)) && time.Since(e.start) < e.Duration; n++ {
		made := uint64(time.Since(e.start))
		err = send(n, append(binary.BigEndian.AppendUint64(nil, made), Expected(e.Seed+made, exchangeSize-8)...))
	}
	return n, err
}

func (e *exchanges) check(reply []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(reply) != exchangeSize || firstWrong(e.Seed+binary.BigEndian.Uint64(reply), 0, reply[8:]) >= 0 {
		e.corrupt++
	} else {
		e.took = append(e.took, time.Since(e.start)-time.Duration(binary.BigEndian.Uint64(reply)))
	}
}

func (e *exchanges) result(offered int) *ExchangeResult {
	e.mu.Lock()
	defer e.mu.Unlock()
	return &ExchangeResult{Offered: offered, Corrupt: e.corrupt, Took: Summarise(e.took)}
}

// ManyFlows makes exchanges on UDP flows in turn. Each of the client's sockets has a flow to each of
// the server's, so there can be far more flows than a process may have descriptors.
func ManyFlows(ctx context.Context, client, server Endpoint, flows int, o ExchangeOptions) (*ExchangeResult, error) {
	if flows < 1 || o.Rate < 1 {
		return nil, errors.New("exchange datagrams: flows and rate must be at least 1")
	}
	side := int(math.Ceil(math.Sqrt(float64(flows))))
	sockets := make([]*net.UDPConn, 2*side)
	for i := range sockets {
		end := []Endpoint{client, server}[i/side]
		if err := end.do(func() (err error) {
			sockets[i], err = net.ListenUDP("udp", &net.UDPAddr{IP: end.Addr.AsSlice()})
			return err
		}); err != nil {
			return nil, fmt.Errorf("exchange datagrams: %w", err)
		}
		defer sockets[i].Close()
	}
	e := &exchanges{ExchangeOptions: o, start: time.Now()}
	for i, c := range sockets {
		go func() {
			for b := make([]byte, 2*exchangeSize); ; {
				if n, from, err := c.ReadFromUDPAddrPort(b); err != nil {
					return
				} else if i < side {
					e.check(b[:n])
				} else {
					_, _ = c.WriteToUDPAddrPort(b[:n], from) // the count of replies shows a failure
				}
			}
		}()
	}
	offered, err := e.offer(ctx, func(n int, request []byte) error {
		_, err := sockets[n%flows%side].WriteTo(request, sockets[side+(n%flows/side+n%flows)%side].LocalAddr())
		return err
	})
	Sleep(ctx, min(o.Duration, exchangeTimeout))
	return e.result(offered), err
}

// ManyConnections makes each exchange on a new TCP connection, over IPv4. It offers fewer while 4,000 are unanswered.
func ManyConnections(ctx context.Context, client, server Endpoint, o ExchangeOptions) (*ExchangeResult, error) {
	if o.Rate < 1 || !server.Addr.Is4() {
		return nil, errors.New("open connections: need a rate of at least 1, and an IPv4 server")
	}
	// A client's port stays taken toward one server port for a minute after its use.
	ports := make([]netip.AddrPort, 64)
	for i := range ports {
		ln, err := server.listenTCP(0, "")
		if err != nil {
			return nil, fmt.Errorf("open connections: %w", err)
		}
		defer ln.Close()
		ports[i] = ln.Addr().(*net.TCPAddr).AddrPort()
		go echoOnce(ln)
	}
	var open errgroup.Group
	open.SetLimit(4000)
	e, offered := &exchanges{ExchangeOptions: o, start: time.Now()}, 0
	// Entering the namespace takes a thread, so one thread begins every connection and waits for none.
	err := client.do(func() (err error) {
		offered, err = e.offer(ctx, func(n int, request []byte) error {
			c, err := beginConnection(ports[n%len(ports)])
			if err == nil {
				open.Go(func() error { return e.ask(c, request) })
			}
			return err
		})
		return err
	})
	err = errors.Join(err, open.Wait())
	return e.result(offered), err
}

func beginConnection(to netip.AddrPort) (*os.File, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a connection: %w", err)
	}
	_ = unix.Connect(fd, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}) // the first write shows a failure
	return os.NewFile(uintptr(fd), "connection"), nil
}

// ask makes one exchange and closes c. A failure of the network only leaves it uncounted.
func (e *exchanges) ask(c *os.File, request []byte) error {
	deadlineErr, reply := c.SetDeadline(time.Now().Add(exchangeTimeout)), make([]byte, exchangeSize)
	if _, err := c.Write(request); err == nil {
		if _, err := io.ReadFull(c, reply); err == nil {
			e.check(reply)
		}
	}
	return errors.Join(deadlineErr, c.Close())
}

// echoOnce answers one request on each connection, until ln is closed.
func echoOnce(ln *net.TCPListener) {
	for {
		c, err := ln.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			time.Sleep(time.Millisecond) // out of descriptors
			continue
		}
		go func() {
			defer c.Close()
			request := make([]byte, exchangeSize)
			_ = c.SetDeadline(time.Now().Add(exchangeTimeout)) // fails only once closed
			if _, err := io.ReadFull(c, request); err == nil {
				_, _ = c.Write(request) // the client's count shows a failure
			}
		}()
	}
}
