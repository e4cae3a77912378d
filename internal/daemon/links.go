package daemon

import (
	"context"
	"net/netip"
	"slices"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/nic"
	"laneway/internal/uplink"
)

// findLinks leaves every choice to the kernel if the interfaces cannot be listed. It also tells the gauge what to measure.
func (p *parts) findLinks(cfg *config.Config) *uplink.Set {
	interfaces, err := nic.List(p.edge.deviceName())
	p.gauge.SetLinks(uplink.Carriers(interfaces))
	if err != nil {
		p.log.Warn("Cannot choose among the links", "error", err)
		return new(uplink.Set)
	}
	router := p.edge.router
	router.Mark, router.Port = cfg.Listen.SoMark, p.edge.listen.Port()
	return uplink.New(interfaces, router, cfg, p.edge.listen.Addr())
}

// followLinks keeps the mesh told of the interfaces and routes until ctx ends.
func (p *parts) followLinks(ctx context.Context, cfg *config.Config) {
	var links *uplink.Set
	addressed := func(index int) bool {
		return slices.ContainsFunc(links.Links(), func(l uplink.Link) bool { return l.Index == index && len(l.Addrs) > 0 })
	}
	err := nic.Watch(ctx, addressed, func() {
		links = p.findLinks(cfg)
		_ = p.control.call(ctx, func(now mono.Time) { p.mesh.SetLinks(links, now) }) // it fails only once ctx has ended
	})
	if err != nil {
		p.log.Error("Stopped following the links until the next reload", "error", err)
	}
}

// describeLinks also sums up what the peers show of each link.
func describeLinks(links []uplink.Link, peers []api.Peer) []api.Uplink {
	all := []api.Uplink{}
	for _, l := range links {
		if !l.Listed() {
			continue
		}
		link := api.Uplink{Name: l.Name, Addrs: append([]netip.Addr{}, l.Addrs...), Mbit: l.Mbit, Role: api.LinkRole(l.Role), Why: l.Why}
		spared := false
		for _, p := range peers {
			has := func(state api.PairState) bool {
				return slices.ContainsFunc(p.Pairs, func(pair api.Pair) bool { return pair.State == state && slices.Contains(l.Addrs, pair.Local) })
			}
			if has(api.PairUsed) {
				link.Peers++
			} else if has(api.PairSilent) && !has(api.PairSpare) && !p.Silent {
				link.SilentPeers++
			}
			spared = spared || has(api.PairBackup)
		}
		if l.Role == uplink.Used && link.Peers == 0 && spared && !slices.ContainsFunc(l.Addrs, netip.Addr.IsPrivate) {
			link.Role, link.Why = api.LinkBackup, "it is public, and a better link reaches its peers"
		}
		all = append(all, link)
	}
	return all
}
