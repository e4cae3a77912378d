package mesh

import (
	"net/netip"
	"time"

	"laneway/internal/mesh/dial"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/timer"
)

// Only a host behind a NAT or stateful firewall can open a path in it. If its one path from a lighthouse dies while it is idle, nobody
// can tell it so. It therefore watches the paths from the Laneways in static_host_map, with keepalives that ask for an answer, as
// RFC 5626 does. Any other peer can reach it through a lighthouse. journal/nat-keepalives.md has the figures.
const (
	// keepaliveGap of silence draws a keepalive. It leaves time for two failovers, the lighthouse's and then a caller's, in 3 s.
	keepaliveGap = 1500 * time.Millisecond
	// While nothing answers, searches for a path follow at gaps that double from firstSearchGap to lastSearchGap.
	firstSearchGap, lastSearchGap = 3 * time.Second, 10 * time.Minute
	// A host with no NAT takes itself to have a firewall, once filterTests have brought nothing from the peer's other ports.
	filterTests = 3
)

// keepalives is the state of one watched tunnel.
type keepalives struct {
	next *timer.Timer
	// awaited is the nonce of the one that left at sent, or 0 once that is answered or overdue.
	awaited        uint64
	sent, answered mono.Time
	searches       path.Backoff
	filterTests    int
}

// needsKeepalives reports whether a static peer's only way to this host may be one that this host has opened.
func (l *liveness) needsKeepalives(t *hostmap.Tunnel) bool {
	if !l.Self.Config.Punchy.Punch || !t.Primary() || !l.discovery.IsStatic(t.Peer.Addr) {
		return false
	}
	c := l.lanes.Candidates(t.Tunnel)
	return c != nil && c.MayBeFiltered()
}

// stayReachable starts a tunnel's keepalives, if it needs them.
func (l *liveness) stayReachable(t *hostmap.Tunnel, now mono.Time) {
	if !l.needsKeepalives(t) {
		return
	}
	if k := hostmap.StateOf[keepalives](t); !k.next.Armed() {
		k.next = l.Timers.New(func(now mono.Time) {
			if l.needsKeepalives(t) {
				k.next.Set(l.keepAlive(t, k, now))
			} else {
				l.regain(t.Peer.Addr, now)
			}
		})
		k.next.Set(now)
	}
}

// keepAlive returns when it is next due.
func (l *liveness) keepAlive(t *hostmap.Tunnel, k *keepalives, now mono.Time) mono.Time {
	heard := max(k.answered, t.Activity().Heard)
	if heard >= k.sent {
		k.searches = path.Backoff{}
	} else if k.awaited != 0 && now >= k.searches.At {
		l.lanes.MissedKeepalive(t.Tunnel, k.searches.Tries, now)
		k.searches.Fail(l.Rand, firstSearchGap, lastSearchGap, now)
	}
	k.awaited = 0
	if due := max(heard, k.sent).Add(keepaliveGap); now < due {
		return due
	}
	if k.filterTests < filterTests && l.lanes.TestFilter(t.Tunnel, 1+k.filterTests, now) {
		k.filterTests++
	}
	k.awaited, k.sent = l.Rand.Uint64()|1, now
	l.Out.Count.Punches++
	t.SendKeepalive(k.awaited, now)
	return now.Add(2 * (t.RoundTrip() + path.MaxAckDelay))
}

// keptAlive takes the reply to a keepalive.
func (l *liveness) keptAlive(t *hostmap.Tunnel, nonce uint64, now mono.Time) {
	if k := hostmap.StateOf[keepalives](t); nonce != 0 && nonce == k.awaited {
		k.awaited, k.answered = 0, now
		k.next.Set(now.Add(keepaliveGap))
	}
}

// regain dials a lighthouse whose tunnel has ended until there is another. Nobody could reach this host before its next update.
func (l *liveness) regain(addr netip.Addr, now mono.Time) {
	if !l.discovery.IsLighthouse(addr) || l.Table.Primary(addr) != nil {
		return
	}
	l.dialer.Reach(addr, dial.ForControl, func(t *hostmap.Tunnel, ended mono.Time) {
		if t != nil {
			l.discovery.UpdateSoon(ended)
		} else {
			l.Timers.New(func(now mono.Time) { l.regain(addr, now) }).Set(max(ended, now.Add(keepaliveGap)))
		}
	}, now)
}
