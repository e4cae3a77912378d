package lighthouse

import (
	"fmt"
	"hash/maphash"
	"net/netip"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/wire"
)

// QueryHandler answers queries, and updates that say nothing new, from a Discovery's table. Each thread may have one, and
// use it while the Discovery's owner goes on.
type QueryHandler struct {
	d *Discovery
	// Reused, so that a query allocates nothing.
	parsed   wire.Meta
	gathered []netip.AddrPort
	message  []byte
}

// NewQueryHandler returns a QueryHandler, for a host that is a lighthouse. It may be called from any goroutine.
func (d *Discovery) NewQueryHandler() *QueryHandler { return &QueryHandler{d: d} }

// Answer takes a message from the host whose first address is from, and calls
// say with each message to send, which is valid only during the call. It returns
// false, having done nothing, for anything that Discovery.Handle must see.
func (c *QueryHandler) Answer(from netip.Addr, payload []byte, send func(to netip.Addr, message []byte), now mono.Time) bool {
	if c.parsed.Parse(payload) != nil || c.parsed.Type != wire.MetaQuery && c.parsed.Type != wire.MetaUpdate {
		return false
	}
	c.d.served.RLock()
	defer c.d.served.RUnlock()
	asker := c.d.tunnels[from]
	if asker == nil || asker.peer.Addrs[0] != from {
		return false
	}
	if c.parsed.Type == wire.MetaUpdate {
		return c.acknowledgeRepeat(asker, payload, send)
	}
	c.d.handled.queries.Add(1)
	c.answer(asker.peer, &c.parsed, send, now)
	return true
}

// acknowledgeRepeat reports whether an update is the same as the last. A fleet that started together sends all of its own at once.
func (c *QueryHandler) acknowledgeRepeat(t *tunnel, payload []byte, send func(netip.Addr, []byte)) bool {
	if t.lastUpdate.Load() != c.d.digest(payload) {
		t.lastUpdate.Store(0) // or a return to the last could overtake this one
		return false
	}
	c.d.handled.updates.Add(1)
	c.message = acknowledgement(&c.parsed).Append(c.message[:0])
	send(t.peer.Addrs[0], c.message)
	return true
}

// digest is never 0. It changes at a reload, which may change what an update means.
func (d *Discovery) digest(update []byte) uint64 { return maphash.Bytes(d.seed, update) | 1 }

func acknowledgement(update *wire.Meta) *wire.Meta {
	ack := wire.Meta{Type: wire.MetaUpdateAck, Form: update.Form}
	if ack.Form == wire.OldForm {
		ack.Host = update.Host
	}
	return &ack
}

// answer tells the asker where the host sought is, and that host where the asker
// is, so that both can open their NATs. An unknown host gets no reply.
func (c *QueryHandler) answer(from *pki.Peer, query *wire.Meta, send func(netip.Addr, []byte), now mono.Time) {
	d := c.d
	sought := d.tunnels[query.Host]
	if sought == nil {
		return
	}
	asker := d.tunnelOf(from)
	d.handled.replies.Add(1)
	send(from.Addrs[0], c.describe(wire.Meta{Type: wire.MetaReply, Form: query.Form, Host: query.Host, Callers: sought.countCaller(asker, now)}, sought))

	punch := wire.Meta{Type: wire.MetaPunch, Form: formOf(sought.peer.Cert.Version()), Host: addrKnownTo(sought.peer, from)}
	if asker != nil && asker != sought && (punch.Form == wire.NewForm || punch.Host.Is4()) {
		d.handled.punches.Add(1)
		send(query.Host, c.describe(punch, asker))
	}
}

// describe encodes m with the addresses and relays of about.
func (c *QueryHandler) describe(m wire.Meta, about *tunnel) []byte {
	c.gathered = about.appendAddrs(c.gathered[:0])
	m.Addrs, m.Relays = c.gathered, about.relays
	c.message = m.Append(c.message[:0])
	return c.message
}

// answer takes a query that no other thread's QueryHandler has.
func (d *Discovery) answer(out *Output, now mono.Time, from *pki.Peer, query *wire.Meta) {
	if d.cfg.Lighthouse.AmLighthouse {
		d.handler.answer(from, query, func(to netip.Addr, message []byte) {
			out.Sends = append(out.Sends, Send{To: to, Payload: slices.Clone(message)})
		}, now)
	}
}

// addrKnownTo picks the address of other that host can route to, if there is one.
func addrKnownTo(host, other *pki.Peer) netip.Addr {
	for _, addr := range other.Addrs {
		for _, network := range host.Networks {
			if network.Contains(addr) {
				return addr
			}
		}
	}
	return other.Addrs[0]
}

// record takes a host's update, which can describe only the host that sent it.
func (d *Discovery) record(out *Output, from *pki.Peer, update *wire.Meta, payload []byte) error {
	t := d.tunnelOf(from)
	if !d.cfg.Lighthouse.AmLighthouse || t == nil {
		return nil
	}
	if update.Host.IsValid() && !slices.Contains(from.Addrs, update.Host) {
		return fmt.Errorf("%s sent an update for %s", from.Addrs[0], update.Host)
	}
	d.served.Lock()
	t.reported = d.appendUsable(t.reported[:0], from.Addrs[0], update)
	t.relays, t.updated = slices.Clone(update.Relays), true
	t.lastUpdate.Store(d.digest(payload))
	d.served.Unlock()
	d.send(out, from.Addrs[0], acknowledgement(update))
	return nil
}
