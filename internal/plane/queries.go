package plane

import (
	"net/netip"

	"laneway/internal/mono"
	"laneway/internal/replies"
	"laneway/internal/wire"
)

// QueryHandler answers lighthouse messages on the thread that read them, so that a
// lighthouse's rate is not that of the control goroutine. It calls send for each
// message that it causes, and returns false to leave this one to an Event.
type QueryHandler func(from netip.Addr, body []byte, send func(to netip.Addr, body []byte), now mono.Time) bool

// SetQueryHandlers gives the maker of each thread's QueryHandler. It must be called before any datagram is opened.
func (p *Plane) SetQueryHandlers(newHandler func() QueryHandler) { p.newHandler = newHandler }

// queries is a thread's QueryHandler, and what that has to send when the thread's turn with a receiver ends.
type queries struct {
	handler QueryHandler
	send    func(netip.Addr, []byte) // Inbound.queueReply, bound once
	batch   replies.Batch[*Tunnel]
	// asker sent the message in hand, at now.
	asker *Tunnel
	now   mono.Time
}

// handleQuery offers a message to the QueryHandler, and reports whether that was the end of it.
func (in *Inbound) handleQuery(d *datagram, now mono.Time) bool {
	p, t, q := in.plane, d.rx.lane.tunnel, &in.queries
	if d.Type != wire.TypeLighthouse || p.newHandler == nil {
		return false
	}
	// The control goroutine has yet to hear of a new tunnel or address, so the answer must queue behind that.
	if p.peers.primary(t.addrs[0]) != t || d.from.Addr != t.Path().Addr && d.Reserved&wire.FlagAway == 0 {
		return false
	}
	if q.handler == nil {
		q.handler, q.send = p.newHandler(), in.queueReply
	}
	q.asker, q.now = t, now
	return q.handler(t.addrs[0], d.body, q.send, now)
}

// queueReply takes one of the handler's messages: a reply to the asker, or a notice for another host.
func (in *Inbound) queueReply(to netip.Addr, body []byte) {
	p, q := in.plane, &in.queries
	t := p.peers.primary(to)
	if t == nil || t != q.asker && p.notices.Postpone(&t.peer.notices, t, body, p.cfg.Alarm, q.now) {
		return
	}
	t.peer.notices.MoveTo(&q.batch)
	q.batch.Add(t, body)
}

// sendReplies seals lighthouse messages for one host, and sends them together.
func (in *Inbound) sendReplies(t *Tunnel, bodies [][]byte, now mono.Time) {
	path := t.route()
	c := in.begin(t.nebula.tx, len(bodies), path)
	if c == nil {
		return
	}
	h := wire.Header{Type: wire.TypeLighthouse, Reserved: t.flags(path), Index: t.base.remote, Counter: c.first}
	for _, body := range bodies {
		in.seal(t.nebula.tx, c, h, body)
		h.Counter++
	}
	in.submit(t.nebula.tx, c, now)
	in.awaitRoom(t.nebula.tx, now)
}
