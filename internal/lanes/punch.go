package lanes

import (
	"net/netip"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/schedule"
	"laneway/internal/wire"
)

// widen has a peer behind a NAT open as many paths as the scheduler has use for. It opens two for each port.
func (k *driver) widen(candidates []*path.Path, now mono.Time) {
	width := k.scheduler.Width()
	if ports := (width - len(k.paths.pairs[0].learnt)) / 2; ports > 0 && width > schedule.MinPaths && k.paths.filtered() {
		k.askToOpen(candidates, min(ports, maxLearnt/2), now)
	}
}

// askToOpen asks the peer to open its NAT or firewall for up to so many paths that have not answered. Our probes have just opened our side for them.
func (k *driver) askToOpen(paths []*path.Path, most int, now mono.Time) {
	f, msg := &k.failover, &wire.Punch{}
	if now.Sub(f.punchSent) < slowInterval/2 {
		return
	}
	for _, p := range slices.Backward(paths) {
		if p.Answered == 0 && p.Route.Port != 0 && len(msg.Ports) < most {
			msg.Ports = append(msg.Ports, k.host.Ports[p.Route.Port])
		}
	}
	f.punchSent = now
	k.tell(msg, now)
}

func (k *driver) heardPunch(msg *wire.Punch, now mono.Time) {
	if k.relayed() || now.Sub(k.failover.punchHeard) < slowInterval/4 {
		return
	}
	k.failover.punchHeard = now
	for _, port := range msg.Ports[:min(len(msg.Ports), maxLearnt/2)] {
		if !k.host.Budget.Spend(path.Handshake, 2, 0, now) {
			return
		}
		route := k.paths.primary
		route.Port, route.Addr = 0, netip.AddrPortFrom(route.Addr.Addr(), port)
		probe := &wire.Probe{Cost: k.paths.ownCost(route)} // ID 0 is not echoed
		k.send(route, probe, 0, now)
		k.send(k.paths.nextPoolRoute(), probe, 0, now)
	}
}
