package daemon

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/nic"
	"laneway/internal/uplink"
)

// linkSettle is the wait between a change of routes and the look at them. A path whose route has gone loses all that it is sent
// meanwhile. But a look between a 'route delete' and the 'route add' after it would move tunnels for nothing.
const linkSettle = 10 * time.Millisecond

// findLinks leaves every choice to the kernel if the interfaces cannot be listed.
func (e *edge) findLinks(cfg *config.Config) *uplink.Set {
	interfaces, _ := nic.List(e.deviceName()) // followLinks tries again, and reports a failure
	if interfaces == nil {
		return new(uplink.Set)
	}
	rules, _ := nic.ListRules(e.ports.Numbers())
	return e.judgeLinks(interfaces, rules, cfg)
}

// judgeLinks also tells the gauge and the ports which links can carry traffic.
func (e *edge) judgeLinks(interfaces []uplink.Interface, rules uplink.Rules, cfg *config.Config) *uplink.Set {
	carriers := uplink.Carriers(interfaces)
	e.gauge.SetLinks(carriers)
	e.ports.SetCards(carriers)
	router := e.router
	router.Mark, router.Port, router.VRF = cfg.Listen.SoMark, e.listen.Port(), e.ports.Device()
	router.Listed, router.Try = rules, e.ports.Try
	return uplink.New(interfaces, router, cfg, e.listen.Addr())
}

// followLinks keeps the mesh told of the interfaces and routes until ctx ends. While the
// interfaces cannot be listed it goes by the last list, so that lanes.links.never still holds. It tells looked of each look.
func (p *parts) followLinks(ctx context.Context, cfg *config.Config, looked chan struct{}) {
	var (
		links      *uplink.Set
		interfaces []uplink.Interface
		rules      uplink.Rules
		failure    error
		unfiltered error
	)
	_ = p.control.call(ctx, func(mono.Time) { // a call fails only once ctx has ended
		for _, l := range p.mesh.Links() {
			interfaces = append(interfaces, l.Interface)
		}
	})
	addressed := func(index int) bool {
		return slices.ContainsFunc(interfaces, func(i uplink.Interface) bool { return i.Index == index && len(i.Addrs) > 0 })
	}
	stale := func() bool {
		if failure != nil || links.Stale() {
			return true
		}
		p.setNarrow(links.Narrow())
		return false
	}
	awaitStale := func(ctx context.Context) { p.chores.Await(ctx, nic.CheckGap, stale) }
	nic.Watch(ctx, linkSettle, addressed, awaitStale, func() {
		offer(looked, struct{}{})
		listed, err := nic.List(p.edge.deviceName())
		if listed != nil {
			if err := nic.Reannounce(interfaces, listed); err != nil {
				p.log.Debug("Cannot probe the neighbours after the loss of a link", "error", err)
			}
			interfaces = listed
		} else if failure == nil {
			p.log.Warn("Cannot list the links, and will try again", "error", err)
		}
		refusal := p.edge.ports.Forbid(cfg.Lanes.Links.Never, linkNames(interfaces))
		if refusal != nil && unfiltered == nil {
			p.log.Warn("The kernel will not enforce lanes.links.never, so such a link may carry datagrams for a moment when the routes change", "error", refusal)
		}
		unfiltered = refusal
		latest, rulesErr := nic.ListRules(p.edge.ports.Numbers())
		if rulesErr == nil {
			rules = latest
		}
		if failure = cmp.Or(err, rulesErr); interfaces != nil && (links == nil || !links.Holds(interfaces, rules)) {
			links = p.edge.judgeLinks(interfaces, rules, cfg)
			p.control.inbox.links.Store(links)
			_ = p.control.call(ctx, func(now mono.Time) { p.edge.links = links; p.mesh.SetLinks(links, now) })
			p.setNarrow(links.Narrow())
		}
	})
}

func (p *parts) setNarrow(pathMTUs map[netip.Addr]int) {
	p.edge.ports.SetNarrow(pathMTUs)
	p.plane.SetNarrow(pathMTUs)
}

func linkNames(interfaces []uplink.Interface) (names []string) {
	for _, i := range interfaces {
		names = append(names, i.Name)
	}
	return names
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
