package plane

import (
	"net/netip"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// QueryHandler answers lighthouse messages on the thread that read them, so that a
// lighthouse's rate is not that of the control goroutine. It calls say for each
// message that it causes, and returns false to leave this one to an Event.
type QueryHandler func(from netip.Addr, body []byte, say func(to netip.Addr, body []byte)) bool

// SetQueryHandlers gives the maker of each thread's Clerk. It must be called before any datagram is opened.
func (p *Plane) SetQueryHandlers(newHandler func() QueryHandler) { p.newHandler = newHandler }

// desk is a thread's Clerk, and what it has said during one turn with a receiver.
type desk struct {
	clerk   QueryHandler
	say     func(netip.Addr, []byte)
	letters []letter
	bodies  []byte
	// asker sent the message in hand, at now.
	asker *Tunnel
	now   mono.Time
}

// letter is a message whose body is part of desk.bodies. It has no tunnel once it is sent.
type letter struct {
	to         *Tunnel
	start, end int
}

// consult offers a message to the Clerk, and reports whether that was the end of it.
func (in *Inbound) consult(d *datagram, now mono.Time) bool {
	p, t, k := in.plane, d.rx.lane.tunnel, &in.desk
	if d.Type != wire.TypeLighthouse || p.newHandler == nil {
		return false
	}
	// The control goroutine has yet to hear of a new tunnel or address, so the answer must queue behind that.
	if p.peers.primary(t.addrs[0]) != t || d.from.Addr != t.Path().Addr && d.Reserved&wire.FlagAway == 0 {
		return false
	}
	if k.clerk == nil {
		k.clerk = p.newHandler()
		k.say = in.say
	}
	k.asker, k.now = t, now
	return k.clerk(t.addrs[0], d.body, k.say)
}

// say takes one of the Clerk's messages: a reply to the asker, or a notice for another host.
func (in *Inbound) say(to netip.Addr, body []byte) {
	k, t := &in.desk, in.plane.peers.primary(to)
	if t == nil || t != k.asker && in.plane.postpone(t, body, k.now) {
		return
	}
	b := &t.peer.outbox
	b.mu.Lock()
	b.moveTo(k)
	b.mu.Unlock()
	k.add(t, body)
}

func (k *desk) add(to *Tunnel, body []byte) {
	k.letters = append(k.letters, letter{to, len(k.bodies), len(k.bodies) + len(body)})
	k.bodies = append(k.bodies, body...)
}

// post sends the letters, those for one host as one parcel.
func (in *Inbound) post(now mono.Time) {
	k := &in.desk
	for i := range k.letters {
		if t := k.letters[i].to; t != nil {
			in.postTo(t, k.letters[i:], now)
		}
	}
	k.letters, k.bodies = k.letters[:0], k.bodies[:0]
}

func (in *Inbound) postTo(t *Tunnel, letters []letter, now mono.Time) {
	n := 0
	for _, l := range letters {
		if l.to == t {
			n++
		}
	}
	path := t.route()
	c := in.begin(t.nebulaTx, n, path)
	h := wire.Header{Type: wire.TypeLighthouse, Reserved: t.flags(path), Index: t.base.remote}
	for i, sealed := 0, uint64(0); i < len(letters); i++ {
		if l := &letters[i]; l.to == t {
			if l.to = nil; c != nil {
				h.Counter = c.first + sealed
				in.seal(t.nebulaTx, c, h, in.desk.bodies[l.start:l.end])
				sealed++
			}
		}
	}
	if c != nil {
		in.submit(t.nebulaTx, c, now)
		in.awaitRoom(t.nebulaTx, now)
	}
}
