package bench

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"laneway/internal/lab"
)

// The payload of a full frame of 1,514 bytes, with TCP's timestamps: bare, and inside Nebula's framing.
const fullFrame, barePayload, framedPayload = 1514, 1448, 1388

// assignment hands out paths so that flows get the most in all, and then the
// most each. It takes the widest free path, and once there is none, the path
// that has most for one more flow. Of equal paths it takes the quickest.
type assignment struct {
	paths []lab.Path
	flows []int // on each path
}

func (t *trial) newAssignment() *assignment {
	a := &assignment{flows: make([]int, t.net.Options.Paths)}
	for i := range a.flows {
		a.paths = append(a.paths, t.conditions(i))
	}
	return a
}

// share is what each of n flows would get of a path.
func (a *assignment) share(path, n int) lab.Rate {
	return (a.paths[path].Rate - a.paths[path].Cross) / lab.Rate(n)
}

// best returns the path for the next flow.
func (a *assignment) best() (best int) {
	for i := range a.paths {
		if cmp.Or(
			cmp.Compare(min(a.flows[best], 1), min(a.flows[i], 1)),
			cmp.Compare(a.share(i, a.flows[i]+1), a.share(best, a.flows[best]+1)),
			cmp.Compare(a.flows[best], a.flows[i]),
			cmp.Compare(a.paths[best].Delay, a.paths[i].Delay),
		) > 0 {
			best = i
		}
	}
	return best
}

func (a *assignment) take() (path int) {
	path = a.best()
	a.flows[path]++
	return path
}

// leastShare returns what the worst placed of n more flows gets.
func (a *assignment) leastShare(n int) lab.Rate {
	for range n {
		a.take()
	}
	var shares []lab.Rate
	for path, flows := range a.flows {
		if flows > 0 {
			shares = append(shares, a.share(path, flows))
		}
	}
	return slices.Min(shares)
}

// placer puts the ideal's flows on their paths, by picking source ports that hash there.
type placer struct {
	net *lab.Lab

	mu      sync.Mutex
	out, in *assignment // of flows from the first host, and to it
	taken   sourcePorts
}

// sourcePorts returns a host's traffic.Endpoint.SourcePort. A flow's acknowledgements
// come back on its own path. A light flow goes where the next heavy one would, and takes no room.
func (p *placer) sourcePorts(h *lab.Host, light bool) func(uint8, netip.AddrPort) uint16 {
	return func(protocol uint8, to netip.AddrPort) uint16 {
		p.mu.Lock()
		defer p.mu.Unlock()
		a, pathOf := p.in, p.net.PathOf
		if h.Index == 0 {
			a = p.out
		}
		if protocol == unix.IPPROTO_TCP {
			pathOf = p.net.PathOfTCP
		}
		path := a.best()
		if !light {
			a.take()
		}
		return p.taken.take(h, func(from netip.AddrPort) bool { return pathOf(from, to) == path && pathOf(to, from) == path })
	}
}

// sourcePorts is those that flows have been given.
type sourcePorts map[uint16]bool

// take returns a new port of a host's that fits, or 0. It is below those that the kernel hands out. With 32 paths, 30 of them fit both ways.
func (taken sourcePorts) take(h *lab.Host, fits func(netip.AddrPort) bool) uint16 {
	for port := uint16(1024); port < 32768; port++ {
		if !taken[port] && fits(netip.AddrPortFrom(h.Underlay(), port)) {
			taken[port] = true
			return port
		}
	}
	return 0
}
