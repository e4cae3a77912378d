package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// BulkOptions describes parallel TCP transfers. Senders stop after Duration,
// after Bytes, or when the context ends, whichever is first.
type BulkOptions struct {
	Streams    int           // default 1
	Duration   time.Duration // from the first connection attempt; 0 is no limit
	Bytes      int64         // per stream; 0 is no limit
	Reverse    bool          // the server sends
	InTurn     bool          // as iperf3 does, connect one stream after another, and then start them together
	Congestion string        // "cubic", "bbr"; default the system's
	Rate       float64       // bits a second per stream; 0 is no limit
	Grace      time.Duration // how long data in flight may take after that; default 10 s
	Seed       uint64
	Port       uint16 // the one that the first stream connects to, and upwards; default any
}

// BulkResult is the record of parallel TCP transfers.
type BulkResult struct {
	Start time.Time `json:"start"`
	// Elapsed is the time that Bytes and Gbit cover: Duration in whole ticks
	// if that ended the run, so that draining buffers does not count.
	Elapsed      time.Duration  `json:"elapsed_ns"`
	Bytes        int64          `json:"bytes"`
	Gbit         float64        `json:"gbit_per_s"`
	LongestStall time.Duration  `json:"longest_stall_ns"`
	Retransmits  uint32         `json:"retransmits"`
	Timeline     []int64        `json:"timeline"` // bytes received in each Tick
	Streams      []StreamResult `json:"streams"`
}

// Err is nil if every stream finished byte-exact.
func (r *BulkResult) Err() error {
	var errs []error
	for i := range r.Streams {
		if err := r.Streams[i].Err(); err != nil {
			errs = append(errs, fmt.Errorf("stream %d: %w", i, err))
		}
	}
	return errors.Join(errs...)
}

// GbitBetween is the goodput between two times from the start, in whole ticks.
func (r *BulkResult) GbitBetween(from, to time.Duration) float64 {
	return gbit(r.bytesBetween(from, to), to.Truncate(Tick)-from.Truncate(Tick))
}

func (r *BulkResult) bytesBetween(from, to time.Duration) (sum int64) {
	for i := max(int(from/Tick), 0); i < min(int(to/Tick), len(r.Timeline)); i++ {
		sum += r.Timeline[i]
	}
	return sum
}

// Bulk connects from client to server and runs checked transfers.
func Bulk(ctx context.Context, client, server Endpoint, o BulkOptions) (*BulkResult, error) {
	if o.Streams < 0 || o.Bytes < 0 || o.Duration < 0 || o.Rate < 0 {
		return nil, errors.New("bulk transfer: streams, bytes, duration and rate must not be negative")
	}
	// A listener per stream pairs the two ends without a word on the wire.
	listeners := make([]*net.TCPListener, max(o.Streams, 1))
	for i := range listeners {
		port := o.Port
		if port != 0 {
			port += uint16(i)
		}
		ln, err := server.listenTCP(port, o.Congestion)
		if err != nil {
			return nil, fmt.Errorf("bulk transfer: %w", err)
		}
		defer func() { _ = ln.Close() }()
		listeners[i] = ln
	}

	r := &BulkResult{Start: time.Now(), Streams: make([]StreamResult, len(listeners))}
	sending, stop := context.WithTimeout(ctx, cmp.Or(o.Duration, math.MaxInt64))
	defer stop()
	alive, abandon := withGrace(sending, o.Grace)
	defer abandon()
	open := connect
	if o.InTurn {
		var turn sync.Mutex
		var all sync.WaitGroup
		all.Add(len(listeners))
		open = func(ctx context.Context, client Endpoint, ln *net.TCPListener, congestion string) (socket, socket, error) {
			turn.Lock()
			dialled, accepted, err := connect(ctx, client, ln, congestion)
			turn.Unlock()
			all.Done()
			all.Wait()
			return dialled, accepted, err
		}
	}
	var wg sync.WaitGroup
	for i, ln := range listeners {
		wg.Go(func() {
			s := &r.Streams[i]
			from, to, err := open(alive, client, ln, o.Congestion)
			if err != nil {
				s.mark(time.Since(r.Start))
			} else {
				if o.Reverse {
					from, to = to, from
				}
				err = s.transfer(sending, alive, from, to, o.Seed+uint64(i), r.Start, o)
			}
			s.Error = errorText(err)
		})
	}
	wg.Wait()
	r.total(o.Duration.Truncate(Tick))
	return r, nil
}

var errAbandoned = errors.New("still unfinished when time ran out")

// withGrace returns a context that ends some time after ctx does.
func withGrace(ctx context.Context, grace time.Duration) (context.Context, context.CancelFunc) {
	late, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		select {
		case <-time.After(cmp.Or(grace, 10*time.Second)):
			cancel()
		case <-late.Done():
		}
	})
	return late, func() { stop(); cancel() }
}

// connect returns both ends of a new connection to ln.
func connect(ctx context.Context, client Endpoint, ln *net.TCPListener, congestion string) (dialled, accepted socket, err error) {
	defer context.AfterFunc(ctx, func() { _ = ln.Close() })()
	c, err := client.dialTCP(ctx, ln.Addr().(*net.TCPAddr).AddrPort(), congestion)
	if err != nil {
		return -1, -1, err
	}
	if dialled, err = detach(c); err != nil {
		return -1, -1, err
	}
	if c, err = ln.AcceptTCP(); err == nil {
		accepted, err = detach(c)
	}
	if err != nil {
		dialled.close()
	}
	return dialled, accepted, err
}

// transfer runs one stream and closes both its sockets.
func (r *StreamResult) transfer(sending, alive context.Context, from, to socket, seed uint64, start time.Time, o BulkOptions) error {
	alive, fail := context.WithCancel(alive)
	defer fail()
	for _, s := range []socket{from, to} {
		defer s.close()
		defer s.interruptOn(alive)()
	}
	sendErr := make(chan error, 1)
	go func() {
		var err error
		r.Sent, err = sendStream(sending, from, seed, cmp.Or(o.Bytes, math.MaxInt64), o.Rate)
		if alive.Err() != nil {
			err = nil // the interruption, not its cause
		} else if err != nil {
			fail()
		}
		sendErr <- err
	}()
	err := r.receive(to, seed, start)
	if alive.Err() != nil {
		err = errAbandoned
	}
	fail()
	err = cmp.Or(<-sendErr, err)
	if info, infoErr := unix.GetsockoptTCPInfo(int(from), unix.IPPROTO_TCP, unix.TCP_INFO); infoErr == nil {
		r.Retransmits = info.Total_retrans
	}
	if err == nil && o.Duration == 0 && r.Sent < o.Bytes {
		return errAbandoned
	}
	return err
}

func (r *BulkResult) total(limit time.Duration) {
	for i := range r.Streams {
		s := &r.Streams[i]
		r.Elapsed = max(r.Elapsed, s.Elapsed)
		r.Bytes += s.Received
		r.LongestStall = max(r.LongestStall, s.Longest.Length)
		r.Retransmits += s.Retransmits
		for tick, n := range s.Timeline {
			r.Timeline = addAt(r.Timeline, tick, n)
		}
	}
	if limit > 0 && r.Elapsed > limit {
		r.Elapsed, r.Bytes = limit, r.bytesBetween(0, limit)
	}
	r.Gbit = gbit(r.Bytes, r.Elapsed)
}
