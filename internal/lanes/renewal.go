package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// A flow keeps its lane's number when its tunnel is replaced. Each new lane takes
// the path of the old one with that number, so flows that had been parted stay apart.

// succeed takes the driver whose flows will come to k.
func (k *driver) succeed(old *driver, now mono.Time) {
	if len(old.lanes) == 1 && old.predecessor != nil { // handshakes have crossed
		old = old.predecessor
	}
	k.predecessor = old
	k.demand.spread, k.demand.arriving = old.demand.spread, now.Add(old.overlap())
}

// overlap is how long a replaced tunnel keeps its lanes. Its flows stay on them until its successor's are open, which takes round trips.
func (k *driver) overlap() time.Duration { return max(spareClose, 3*k.pto()) }

// takeOverPaths gives each new lane its predecessor's path, if the peer is still heard there.
func (k *driver) takeOverPaths(now mono.Time) {
	old := k.predecessor
	if old == nil {
		return
	}
	if old.removed || k.tunnel.PeerRestartedSince(old.tunnel) || now.Sub(old.tunnel.Activity().Heard) > path.MaxPTO {
		k.predecessor = nil
		return
	}
	for _, l := range k.lanes[1:min(len(k.lanes), len(old.lanes))] {
		was := old.lanes[l.number]
		stale := old.lapses(was).Sub(now) < sessionLife-path.MaxQueue // a new lane would be trusted for longer than a NAT keeps it
		if l.steered() || was.path == nil || was.path.State(now) == path.Failed || stale {
			continue
		}
		if p := k.paths.get(was.path.Route, &was.path.RTT); !p.InUse && !p.Losing() && k.affordable(p, now) {
			k.migrate(l, p, "", 0, now)
			if l.light = was.light; was.mayHaveFailed(now) && p.Answered == 0 {
				p.MarkPotentiallyFailed()
			}
		}
	}
	if len(k.lanes) >= len(old.lanes) {
		k.predecessor = nil
	}
}
