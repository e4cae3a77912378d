package lighthouse

import (
	"fmt"
	"net/netip"
	"slices"

	"laneway/internal/pki"
	"laneway/internal/wire"
)

// answer tells the asker where the host sought is, and that host where the asker
// is, so that both can open their NATs. An unknown host gets no reply.
func (d *Discovery) answer(out *Output, from *pki.Peer, query *wire.Meta) {
	sought := d.tunnels[query.Host]
	if !d.cfg.Lighthouse.AmLighthouse || sought == nil {
		return
	}
	out.Sends = make([]Send, 0, 2)
	d.describe(out, from.Addrs[0], wire.Meta{Type: wire.MetaReply, Form: query.Form, Host: query.Host}, sought)

	punch := wire.Meta{Type: wire.MetaPunch, Form: formOf(sought.peer.Cert.Version()), Host: addrKnownTo(sought.peer, from)}
	if asker := d.tunnels.of(from); asker != nil && asker != sought && (punch.Form == wire.NewForm || punch.Host.Is4()) {
		d.describe(out, query.Host, punch, asker)
	}
}

// describe sends m with the addresses and relays of about.
func (d *Discovery) describe(out *Output, to netip.Addr, m wire.Meta, about *tunnel) {
	d.gathered = about.appendAddrs(d.gathered[:0])
	m.Addrs, m.Relays = d.gathered, about.relays
	d.send(out, to, &m)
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
func (d *Discovery) record(out *Output, from *pki.Peer, update *wire.Meta) error {
	t := d.tunnels.of(from)
	if !d.cfg.Lighthouse.AmLighthouse || t == nil {
		return nil
	}
	if update.Host.IsValid() && !slices.Contains(from.Addrs, update.Host) {
		return fmt.Errorf("%s sent an update for %s", from.Addrs[0], update.Host)
	}
	t.reported = d.appendUsable(t.reported[:0], from.Addrs[0], update)
	t.relays = slices.Clone(update.Relays)

	ack := wire.Meta{Type: wire.MetaUpdateAck, Form: update.Form}
	if ack.Form == wire.OldForm {
		ack.Host = update.Host
	}
	d.send(out, from.Addrs[0], &ack)
	return nil
}
