// Package tcp carries datagrams where UDP is blocked: in WebSockets over TLS, from a host to a relay or lighthouse.
//
// All that two hosts exchange is one session, which outlasts its connections. It has a pipe for the base, and others
// for the lanes, so that calls do not wait behind bulk. TLS only gets it through proxies: the datagrams are sealed as on UDP.
package tcp

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/pump"
	"laneway/internal/underlay"
)

// Carrier is a pump.Carrier that passes UDP's paths on to another. One goroutine at a time may call Listen, StopListening and Close.
type Carrier struct {
	udp      pump.Carrier
	log      *slog.Logger
	inboxes  []*inbox
	mark     atomic.Uint32
	listener *listener     // nil unless it listens
	stall    time.Duration // stallTime, but in tests

	ctx     context.Context // ends with Close
	stop    context.CancelFunc
	running sync.WaitGroup

	mu       sync.RWMutex
	remotes  map[netip.Addr][]config.HostPort
	sessions map[netip.AddrPort]*session // by their paths' Addr
	accepted map[sessionID]*session
}

// New returns one that neither listens nor dials.
func New(udp pump.Carrier, log *slog.Logger) (*Carrier, error) {
	c := &Carrier{udp: udp, log: log, stall: stallTime, sessions: map[netip.AddrPort]*session{}, accepted: map[sessionID]*session{}}
	c.ctx, c.stop = context.WithCancel(context.Background())
	for range inboxes {
		box, err := newInbox()
		if err != nil {
			return nil, errors.Join(err, c.Close())
		}
		c.inboxes = append(c.inboxes, box)
	}
	return c, nil
}

// SetRemotes says where hosts may be dialled from now on, and with which firewall mark.
func (c *Carrier) SetRemotes(cfg *config.Config) {
	c.mark.Store(cfg.Listen.SoMark)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remotes = cfg.Relay.TCPRemotes
}

// Disconnect has the hosts that have connected do so again, as to a successor.
func (c *Carrier) Disconnect() {
	c.mu.RLock()
	defer c.mu.RUnlock()
	for _, s := range c.accepted {
		s.endUnheard(mono.Never, errStopped)
	}
}

// Close ends every connection. The threads that use its sockets must have stopped.
func (c *Carrier) Close() (err error) {
	c.StopListening()
	c.mu.Lock()
	c.stop() // after which no connection joins
	c.mu.Unlock()
	c.running.Wait()
	for _, box := range c.inboxes {
		err = errors.Join(err, box.bell.Close())
	}
	return err
}

// Sockets implements pump.Carrier.
func (c *Carrier) Sockets() []pump.Socket {
	sockets := c.udp.Sockets()
	for _, box := range c.inboxes {
		sockets = append(sockets, box)
	}
	return sockets
}

// NewSender implements pump.Carrier.
func (c *Carrier) NewSender() pump.Sender { return &sender{c, c.udp.NewSender()} }

type sender struct {
	*Carrier
	udp pump.Sender
}

func (s *sender) Send(path plane.Path, batches []plane.GSOBatch) (dropped int) {
	if path.Carrier == underlay.UDP {
		return s.udp.Send(path, batches)
	}
	if to := s.sessionOn(path); to != nil && to.send(path.Channel, batches) {
		return 0
	}
	for _, b := range batches {
		dropped += datagrams(b)
	}
	return dropped
}

func datagrams(b plane.GSOBatch) int {
	if b.Segment == 0 {
		return 1
	}
	return (len(b.Data) + b.Segment - 1) / b.Segment
}

// sessionOn returns nil if the path's has ended, or its host may not be dialled. One that is dialled lasts as long as the carrier.
func (c *Carrier) sessionOn(path plane.Path) *session {
	c.mu.RLock()
	s := c.sessions[path.Addr]
	c.mu.RUnlock()
	if s != nil || path.Carrier != underlay.DialledTCP {
		return s
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sessions[path.Addr] == nil && c.remotes[path.Addr.Addr()] != nil {
		c.sessions[path.Addr] = c.newSession(newSessionID(), underlay.DialTCP(path.Addr.Addr()))
	}
	return c.sessions[path.Addr]
}
