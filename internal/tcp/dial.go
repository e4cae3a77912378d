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

	"laneway/internal/mono"
	"laneway/internal/webproxy"
)

const (
	urlPath                   = "/v1/tunnel"
	sessionHeader, pipeHeader = "Laneway-Session", "Laneway-Pipe"

	// connectTime is for TCP, a proxy, TLS and the WebSocket together.
	connectTime = 5 * time.Second
	// Up to racers connections are begun, stagger apart. Each has another port, and so may get past a dead path.
	racers, stagger = 4, 250 * time.Millisecond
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
		begun := time.Now()
		ws, err := p.connect()
		if err == nil {
			err = p.carry(ws, begun)
			if time.Since(begun) > lastPause {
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

func (p *pipe) connect() (*websocket.Conn, error) {
	s, c := p.session, p.session.carrier
	c.mu.RLock()
	remotes := c.remotes[s.path.Addr.Addr()]
	c.mu.RUnlock()
	if len(remotes) == 0 {
		return nil, errNoRemotes
	}
	turn := s.turn.Load()
	remote := remotes[int(turn)%len(remotes)].String()
	ctx, cancel := context.WithTimeout(c.ctx, connectTime)
	defer cancel()
	keepOpen := func() bool { return true }
	dialer := websocket.Dialer{
		NetDialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			conn, err := c.race(ctx, remote)
			if err == nil {
				keepOpen = context.AfterFunc(ctx, func() { _ = conn.Close() })
			}
			return conn, err
		},
		// The tunnel's handshake proves who is there. So a proxy or balancer that ends TLS can do no more than a router can to UDP.
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
		WriteBufferSize: frameSize, WriteBufferPool: &frames,
	}
	header := http.Header{sessionHeader: {hex.EncodeToString(s.id[:])}, pipeHeader: {strconv.Itoa(p.number)}}
	ws, reply, err := dialer.DialContext(ctx, (&url.URL{Scheme: "wss", Host: remote, Path: urlPath}).String(), header)
	if keepOpen(); err == nil {
		return ws, nil
	}
	s.turn.CompareAndSwap(turn, turn+1)
	if reply != nil {
		err = fmt.Errorf("it answered %q", reply.Status)
	}
	return nil, fmt.Errorf("%s: %w", remote, err)
}

// race returns the first connection that is made, or the first failure.
func (c *Carrier) race(ctx context.Context, remote string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		conn net.Conn
		err  error
	}
	first, over := make(chan outcome), make(chan struct{})
	defer close(over)
	kernel := &net.Dialer{Timeout: connectTime / 2, Control: c.setOptions}
	try := func() {
		conn, err := webproxy.Dial(ctx, kernel, remote, func() (net.Conn, error) { return kernel.DialContext(ctx, "tcp", remote) })
		select {
		case first <- outcome{conn, err}:
		case <-over:
			if err == nil {
				_ = conn.Close()
			}
		}
	}
	for n := range racers {
		defer time.AfterFunc(time.Duration(n)*stagger, try).Stop()
	}
	o := <-first
	return o.conn, o.err
}
