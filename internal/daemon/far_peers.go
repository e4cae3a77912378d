package daemon

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"laneway/internal/mono"
)

const (
	// farRTT is the round trip from which a larger first window is worth a route.
	farRTT = 5 * time.Millisecond
	// A host with more than fewFarPeers gives it to none. They may all ask at once, before it knows of a crowd, and each first window would then wait for seconds.
	fewFarPeers = 16
	// maxFarPeers bounds those that are remembered.
	maxFarPeers = 256
	// A peer is looked at every farPeriod, up to farLooks times, until it has said whether it takes streams.
	farPeriod, farLooks = 100 * time.Millisecond, 20
)

// farPeers chooses the peers toward which TCP starts with tun.FirstWindow: those that are far, and take streams, so that a lane paces the burst.
type farPeers struct {
	wake chan struct{}

	mu sync.Mutex
	// Both are by first address. chosen has all the addresses, and due how many more looks a peer may have.
	chosen map[netip.Addr][]netip.Addr
	due    map[netip.Addr]int
}

func newFarPeers() *farPeers {
	return &farPeers{wake: make(chan struct{}, 1), chosen: map[netip.Addr][]netip.Addr{}, due: map[netip.Addr]int{}}
}

// review follows the start or the end of a peer's tunnel.
func (f *farPeers) review(peer netip.Addr) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.chosen[peer] != nil || len(f.chosen)+len(f.due) < maxFarPeers {
		f.due[peer] = farLooks
		offer(f.wake, struct{}{})
	}
}

// look runs on the control goroutine.
func (f *farPeers) look(p *parts, now mono.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for addr, looks := range f.due {
		delete(f.chosen, addr)
		delete(f.due, addr)
		switch s, up := p.mesh.Peer(addr, now); {
		case !up || s.Lanes == nil:
		case s.Lanes.Streams && cmp.Or(s.Lanes.RTT, s.RTT) >= farRTT:
			f.chosen[addr] = s.Peer.Addrs
		case looks > 1 && (!s.Lanes.Streams || cmp.Or(s.Lanes.RTT, s.RTT) == 0):
			f.due[addr] = looks - 1
			offer(f.wake, struct{}{})
		}
	}
}

func (f *farPeers) addrs() []netip.Addr {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.chosen)+len(f.due) > fewFarPeers { // those that are just arriving may be the crowd
		return nil
	}
	return slices.Concat(slices.Collect(maps.Values(f.chosen))...)
}

// routeFarPeers keeps the device's routes to them until ctx ends.
func (p *parts) routeFarPeers(ctx context.Context) {
	for {
		if err := p.edge.device.SetFarPeers(p.farPeers.addrs()); err != nil {
			p.log.Debug("Cannot give a peer a larger first window", "error", err)
		}
		select {
		case <-p.farPeers.wake:
		case <-ctx.Done():
			return
		}
		select {
		case <-time.After(farPeriod):
		case <-ctx.Done():
		}
		if p.control.call(ctx, func(now mono.Time) { p.farPeers.look(p, now) }) != nil {
			offer(p.farPeers.wake, struct{}{}) // for the next watcher
			return
		}
	}
}
