package cli

import (
	"fmt"
	"slices"

	"laneway/internal/api"
	"laneway/internal/units"
)

// A host may have hundreds of links, and thousands of addresses on one. The JSON has them all.
const maxIdleLinks, maxLinkAddrs = 8, 3

// drawLinks draws nothing for a host with one.
func drawLinks(p *page, links []api.Uplink) {
	if len(links) < 2 {
		return
	}
	var rows [][]span
	idle := 0
	for _, l := range links {
		if l.Idle() {
			if idle++; idle > maxIdleLinks {
				continue
			}
		}
		addrs := list(l.Addrs[:min(len(l.Addrs), maxLinkAddrs)])
		if more := len(l.Addrs) - maxLinkAddrs; more > 0 {
			addrs += fmt.Sprintf(" and %d more", more)
		}
		role, why := text(dim, string(l.Role)), text(dim, l.Why)
		if l.Role == api.LinkUsed {
			role = text(good, string(l.Role))
		}
		if l.SilentPeers > 0 {
			why = textf(iffy, "no answer from %s", units.Count(l.SilentPeers, "peer"))
		}
		rows = append(rows, []span{text(bold, l.Name), text(plain, addrs), rate(float64(l.Mbit) * 1e6), role, textf(plain, "%d", l.Peers), why})
	}
	p.table([]string{"LINK", "ADDRESSES", ">SPEED", "ROLE", ">PEERS", ""}, rows)
	if idle > maxIdleLinks {
		p.line(textf(dim, "--json also lists %s that no peer uses.", units.Count(idle-maxIdleLinks, "other link")))
	}
	if slices.ContainsFunc(links, func(l api.Uplink) bool { return l.Role == api.LinkBackup }) {
		p.line(text(dim, "To use a backup like the others, name it in lanes.links.use and not in lanes.links.backup, and run 'laneway reload'."))
	}
	p.line()
}

// drawPairs draws nothing for a peer with one.
func drawPairs(p *page, peer api.Peer) {
	if len(peer.Pairs) < 2 {
		return
	}
	rows := make([][]span, len(peer.Pairs))
	for i, pair := range peer.Pairs {
		var lanes int
		var sending float64
		for _, l := range append([]api.Lane{peer.Base}, peer.Lanes...) {
			if l.Local == pair.Local && l.Remote.Addr() == pair.Remote {
				lanes, sending = lanes+1, sending+l.TxRate
			}
		}
		state := text(plain, string(pair.State))
		if pair.State == api.PairSilent {
			state = text(iffy, string(pair.State))
		}
		rows[i] = []span{text(plain, pair.Local.String()), text(plain, pair.Remote.String()), state, textf(plain, "%d", lanes), rate(sending)}
	}
	p.line()
	p.table([]string{"FROM", "TO", "STATE", ">LANES", ">SENDING"}, rows)
}
