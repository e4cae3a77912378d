package tcp

import (
	"context"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"time"

	"github.com/gorilla/websocket"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/webproxy"
)

const (
	urlPath                   = "/v1/tunnel"
	sessionHeader, pipeHeader = "Laneway-Session", "Laneway-Pipe"

	// connectTime is for TCP, a proxy and TLS together.
	connectTime = 5 * time.Second
	// Up to racers connections are begun, stagger apart. Each has another port and the next address, and so may get past a dead path or link.
	racers, stagger = 6, 200 * time.Millisecond
	// The pause before another try doubles from firstPause to lastPause.
	firstPause, lastPause = 50 * time.Millisecond, 2 * time.Second
	// frameSize is how much a dialler masks at once.
	frameSize = 64 << 10
)

var (
	frames       sync.Pool
	errNoRemotes = errors.New("relay.tcp_remotes no longer has that host")
)

// keepConnected runs until the pipe is idle.
func (p *pipe) keepConnected() {
	defer p.dialling.Store(false)
	c, peer := p.session.carrier, p.session.path.Addr.Addr()
	for pause := firstPause; !p.isIdle(mono.Now()); pause = min(2*pause, lastPause) {
		if p.number > 0 && !p.awaitBase() {
			return
		}
		ws, begun, err := p.connect()
		if err == nil {
			err = p.carry(ws, begun)
			if time.Since(begun) > stallTime {
				pause = firstPause
			}
		}
		if c.ctx.Err() != nil || errors.Is(err, errIdle) {
			return
		}
		if p.number == 0 && pause == firstPause {
			c.log.Info("No connection by TCP, so trying again", "addr", peer, "error", err)
		}
		select {
		case <-time.After(pause/2 + rand.N(pause/2)):
		case <-c.ctx.Done():
			return
		}
	}
}

// awaitBase spares a relay that is slow or away all but one of a host's calls. It reports false once p has no more use.
func (p *pipe) awaitBase() bool {
	base := &p.session.pipes[0]
	for base.use(mono.Now()); !base.open.Load(); time.Sleep(firstPause / 2) {
		if p.isIdle(mono.Now()) || p.session.carrier.ctx.Err() != nil {
			return false
		}
	}
	return true
}

// connect also returns when the connection was begun.
func (p *pipe) connect() (*websocket.Conn, time.Time, error) {
	s := p.session
	won := s.race()
	if won.err != nil {
		return nil, won.begun, won.err
	}
	ctx, cancel := context.WithTimeout(s.carrier.ctx, 2*(s.carrier.stall+slowTime+time.Since(won.begun)))
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = won.conn.NetConn().Close() })()
	dialer := websocket.Dialer{
		NetDialTLSContext: func(context.Context, string, string) (net.Conn, error) { return won.conn, nil },
		WriteBufferSize:   frameSize, WriteBufferPool: &frames,
	}
	header := http.Header{sessionHeader: {hex.EncodeToString(s.id[:])}, pipeHeader: {strconv.Itoa(p.number)}}
	ws, reply, err := dialer.DialContext(ctx, (&url.URL{Scheme: "wss", Host: won.remote.String(), Path: urlPath}).String(), header)
	if err == nil {
		s.turn.Store(won.turn)
		return ws, won.begun, nil
	}
	s.turn.Store(won.turn + 1)
	if reply != nil {
		err = fmt.Errorf("it answered %q", reply.Status)
	}
	return nil, won.begun, fmt.Errorf("%s: %w", won.remote, err)
}

// racer is one try at a connection.
type racer struct {
	turn   uint32
	remote config.HostPort
	begun  time.Time
	conn   *tls.Conn
	err    error
}

// race returns the first that gets through TLS, whose packets are long both ways. It fails once all that have begun have.
func (s *session) race() racer {
	c := s.carrier
	c.mu.RLock()
	remotes := c.remotes[s.path.Addr.Addr()]
	c.mu.RUnlock()
	if len(remotes) == 0 {
		return racer{err: errNoRemotes}
	}
	ctx, cancel := context.WithTimeout(c.ctx, connectTime)
	defer cancel()
	ended, reached, over := make(chan racer), make(chan struct{}, racers), make(chan struct{})
	defer close(over)
	started := time.Now()
	first, next := s.turn.Load(), time.NewTimer(0)
	for begun, failed := uint32(0), uint32(0); ; {
		select {
		case <-next.C:
			r := racer{turn: first + begun, remote: remotes[(first+begun)%uint32(len(remotes))], begun: time.Now()}
			if begun++; begun < racers {
				next.Reset(stagger)
			}
			go func() {
				r.conn, r.err = c.dial(ctx, r.remote, reached)
				select {
				case ended <- r:
				case <-over:
					if r.err == nil {
						_ = r.conn.NetConn().Close()
					}
				}
			}()
		case <-reached: // so its peer may only be busy
			if begun < racers {
				next.Reset(max(2*stagger, time.Since(started)))
			}
		case r := <-ended:
			if r.err == nil {
				return r
			}
			if failed++; failed == begun {
				s.turn.Store(first + 1)
				return racer{err: fmt.Errorf("%s: %w", r.remote, r.err)}
			}
		}
	}
}

// dial tells reached once it has only TLS left to do.
func (c *Carrier) dial(ctx context.Context, remote config.HostPort, reached chan<- struct{}) (*tls.Conn, error) {
	kernel := &net.Dialer{Timeout: connectTime / 2, Control: c.setOptions}
	raw, err := webproxy.Dial(ctx, kernel, remote.String(), func() (net.Conn, error) { return kernel.DialContext(ctx, "tcp", remote.String()) })
	if err != nil {
		return nil, err
	}
	reached <- struct{}{}
	// The tunnel's handshake proves who is there. So a proxy or balancer that ends TLS can do no more than a router can to UDP.
	conn := tls.Client(&gathering{Conn: raw}, &tls.Config{ServerName: remote.Host, InsecureSkipVerify: true})
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	return conn, nil
}
