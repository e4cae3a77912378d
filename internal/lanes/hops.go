package lanes

import (
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

const reasonReleased = "the kernel's next hop works"

// reviewHops leaves next hops to the kernel, which follows a change of routes at once, unless a search has had to look beyond its choice.
func (k *driver) reviewHops() {
	base := k.base().Route
	k.paths.byBackups = k.paths.surcharge(base) > 0
	k.paths.byHops = k.paths.byBackups || k.manager.Failover().Rounds > 1 || base.Link != 0 && k.paths.hops(base) != nil
}

// releaseHops gives the kernel back its choice of a next hop, once that works again. A path that is held to a
// link loses what it sends from when that leaves the route until the daemon sees so.
//
// The base goes first, as while it is held the scheduler may choose held paths for the others.
func (k *driver) releaseHops(now mono.Time) {
	for _, l := range k.lanes {
		if l.path == nil || !k.held(l.path) {
			continue
		}
		if l.working(now) && k.tunnel.Primary() {
			k.releaseHop(l, now)
		}
		if l.number == 0 {
			return
		}
	}
}

func (k *driver) held(p *path.Path) bool { return k.host.Links.MayRelease(k.paths.listening(p.Route)) }

// releaseHop tries a lane's ports by the kernel's next hop, and moves it there once that is proved.
func (k *driver) releaseHop(l *lane, now mono.Time) {
	ps, route := &k.paths, l.path.Route
	route.Link = 0
	free := ps.get(route, &l.path.RTT)
	if l.number == 0 && free.InUse {
		free = ps.get(ps.primary, &l.path.RTT)
	}
	switch {
	case l.number != 0 && (free.InUse || route == ps.primary):
		k.migrate(l, nil, reasonReleased, l.drain(), now)
		k.manager.Reassign()
	case free.InUse:
	case !free.Stable(now) || !free.Wide(now):
		if free.State(now) != path.Failed && now.Sub(free.LongSent) >= pairRetry && k.validate(free, path.Trial, now) {
			k.probe(l.path, wire.Probe{}, 0, now) // or a dead hop would pass for a silent pair
		}
	case !free.Proved(now) || !free.Lossless():
		k.prove(free, path.Trial, now)
	default:
		if k.migrate(l, free, reasonReleased, l.drain(), now); k.scheduler != nil {
			k.scheduler.Prune(k.held)
			k.scheduler.Changed(now)
		}
	}
}
