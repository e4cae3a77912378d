package tcp

import (
	"crypto/rand"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

// pipes is one for the base, and the rest for the lanes in turn.
const pipes = 9

func pipeOf(channel uint8) int {
	if channel == 0 {
		return 0
	}
	return 1 + int(channel-1)%(pipes-1)
}

// sessionID is the dialling host's secret, by which its connections are known to belong together.
type sessionID [16]byte

func newSessionID() (id sessionID) {
	_, _ = rand.Read(id[:]) // it never fails
	return id
}

// session is all that is exchanged with one host.
type session struct {
	carrier *Carrier
	id      sessionID
	path    plane.Path // with no Channel
	pipes   [pipes]pipe
	// proved is when this host last sent what it sends only to a peer that has shown its key, or 0.
	proved mono.Instant
	// connections counts those of an accepted session. Carrier.mu guards it.
	connections int
	// turn picks a dialled one's remote address. It rises with each failure, and stays at one that works.
	turn atomic.Uint32
}

func (c *Carrier) newSession(id sessionID, path plane.Path) *session {
	s := &session{carrier: c, id: id, path: path}
	for n := range s.pipes {
		p := &s.pipes[n]
		p.session, p.number, p.inbox, p.wake = s, n, c.inboxes[0], make(chan struct{}, 1)
		if n > 0 {
			p.inbox = c.inboxes[1+(n+int(id[0]))%(inboxes-1)]
		}
	}
	return s
}

func (s *session) dialled() bool { return s.path.Carrier == underlay.DialledTCP }

// send queues for the channel's pipe. Any open one stands in while that is not, unless it holds earlier runs, and with none the base's keeps a little.
func (s *session) send(channel uint8, batches []plane.GSOBatch) (queued bool) {
	now, own := mono.Now(), &s.pipes[pipeOf(channel)]
	if own.use(now); len(batches) > 0 && proves(batches[0].Data) {
		s.proved.Set(now)
	}
	if own.open.Load() || now < own.heldUntil.Get() {
		return own.add(channel, batches, now)
	}
	for n := range s.pipes {
		if p := &s.pipes[n]; p.open.Load() {
			return p.add(channel, batches, now)
		}
	}
	return s.pipes[0].add(channel, batches, now)
}

// proves is false for whatever a stranger can draw, as by a copy of another host's message 1.
func proves(datagram []byte) bool {
	h, err := wire.ParseHeader(datagram)
	isTestRequest := h.Type == wire.TypeTest && h.Subtype == wire.SubtypeTestRequest
	return err == nil && h.Type != wire.TypeHandshake && h.Type != wire.TypeRecvError && !isTestRequest
}

// endUnheard ends the connections that have brought nothing since a time.
func (s *session) endUnheard(since mono.Time, why error) {
	for n := range s.pipes {
		p := &s.pipes[n]
		p.mu.Lock()
		if p.conn != nil && p.conn.heard.Get() < since {
			p.conn.end(why)
		}
		p.mu.Unlock()
	}
}
