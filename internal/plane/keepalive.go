package plane

import (
	"laneway/internal/mono"
	"laneway/internal/wire"
)

// SendKeepalive asks a Laneway peer to echo a nonce by the path that its data would take. Neither datagram counts as Activity.
func (t *Tunnel) SendKeepalive(nonce uint64, now mono.Time) {
	t.plane.SendRaw(*t.route(), wire.Header{Type: wire.TypeKeepalive, Index: t.base.remote, Counter: nonce}.Append(nil), now)
}

// keepalive takes the datagram b. A lighthouse gets thousands a second, so a request is answered at once, from its own buffer.
// It is not authenticated, so the reply goes only where the tunnel leads.
func (in *Inbound) keepalive(h wire.Header, b []byte, now mono.Time) {
	l := in.plane.sessions.get(h.Index)
	switch {
	case l == nil || !l.tunnel.Laneway() || l.tunnel.route().Relay != nil:
		in.plane.drop(DropUnknownIndex, 1)
	case h.Subtype == wire.SubtypeKeepaliveReply:
		in.plane.notify(Event{Kind: EventKeepalive, Tunnel: l.tunnel, Header: h})
	default:
		h.Subtype, h.Index = wire.SubtypeKeepaliveReply, l.tunnel.base.remote
		in.keepaliveReply[0] = GSOBatch{Data: h.Append(b[:0]), Segment: wire.HeaderLen}
		in.transmit(l.tunnel.route(), in.keepaliveReply[:], now)
	}
}
