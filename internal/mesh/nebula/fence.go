package nebula

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/single"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// A Nebula's tunnels share no replay window, so it would deliver an earlier one's stragglers behind the primary's data. They may come at any time,
// as from a paused relay. So each such tunnel is remembered until its data is known to have arrived. If the primary takes another way before that,
// data waits at the gate until the peer refuses them: a test has moved that tunnel's window, or a close has ended it. See journal/proving-a-change-of-tunnel.md.

const (
	// A round has fenceCopies of each test or close, and then a test of the primary. Their own answers may take a dead way, or not be sent.
	// So it is enough if that of the primary comes fenceAnswers times. After fenceRounds, only the way back is taken to be dead.
	fenceCopies  = 4
	fenceAnswers = 2
	fenceRounds  = 6
	// formerMemory is how long an ended tunnel is remembered at least.
	formerMemory = 10 * time.Minute
)

// way names a path that keeps one order. That of a relay outlasts our tunnels to it.
type way struct {
	direct plane.Path
	relay  netip.Addr
}

func wayOf(p plane.Path) way {
	if p.Relay != nil {
		return way{relay: plane.HopOf(p).Addr()}
	}
	return way{direct: p}
}

// former is an earlier primary whose data may still be on a way.
type former struct {
	index wire.Index // the peer's
	way   way
	// tunnel is nil once it has ended. close is then to be sent, and saved is in the record for the next daemon.
	tunnel       *hostmap.Tunnel
	close, saved single.Close
}

// fence is one peer's former tunnels.
type fence struct {
	peer    netip.Addr
	formers []former
	changed mono.Time
	// timer runs while data waits.
	timer            *timer.Timer
	rounds, answered int
}

// fences has them by peer, and by each index that a recv_error may name.
type fences struct {
	byPeer  map[netip.Addr]*fence
	byIndex map[wire.Index]*fence
	swept   mono.Time
}

// Succeeds precedes the change of a peer's primary from old, which may be nil, to t.
func (n *Paths) Succeeds(t, old *hostmap.Tunnel, now mono.Time) {
	if !n.controls(t) {
		return
	}
	if n.Monitors(old) {
		old.Nebula().Fence(false, now)
		n.remember(old, now)
		if pathStateOf(old).fenceLabel = drainOf(old.Peer).nextLabel(); old.Stage() == hostmap.Live && old.Path() != t.Path() {
			n.Drain(old, now)
		}
	}
	n.forget(t.Peer.Addr, func(f former) bool { return f.tunnel == t }, now)
	t.Nebula().Fence(len(n.overtaken(t)) > 0, now)
}

// remember takes a primary that is ceasing to be one.
func (n *Paths) remember(t *hostmap.Tunnel, now mono.Time) {
	if !t.Nebula().MayStraggle(now) {
		return
	}
	t.Nebula().SetUnproved(true)
	n.sweepFences(now)
	fc := n.fences.byPeer[t.Peer.Addr]
	if fc == nil {
		fc = &fence{peer: t.Peer.Addr}
		fc.timer = n.Timers.New(func(now mono.Time) { n.fenceRound(fc, now) })
		n.fences.byPeer[fc.peer] = fc
	}
	f := former{index: t.RemoteIndex(), tunnel: t}
	if !pathStateOf(t).forced { // or it may have data on two
		f.way = wayOf(t.Path())
	}
	fc.formers, fc.changed, n.fences.byIndex[f.index] = append(fc.formers, f), now, fc
	if oldest := fc.formers[0]; len(fc.formers) > hostmap.MaxLivePerPeer { // which Nebula has dropped
		n.forget(fc.peer, func(f former) bool { return f == oldest }, now)
	}
}

// sweepFences forgets the peers that have long had no tunnel. It has no timer, which would outlive their tunnels.
func (n *Paths) sweepFences(now mono.Time) {
	if now.Sub(n.fences.swept) < formerMemory {
		return
	}
	n.fences.swept = now
	for peer, fc := range n.fences.byPeer {
		if now.Sub(fc.changed) > formerMemory && n.Table.Primary(peer) == nil {
			n.forget(peer, func(former) bool { return true }, now)
		}
	}
}

// rememberEnded keeps only the closes of a tunnel that has ended.
func (n *Paths) rememberEnded(t *hostmap.Tunnel, now mono.Time) {
	if n.Monitors(t) {
		n.remember(t, now)
	}
	fc := n.fences.byPeer[t.Peer.Addr]
	if fc == nil {
		return
	}
	if !n.Monitors(t.Peer.Primary()) {
		fc.timer.Stop()
	}
	if i := slices.IndexFunc(fc.formers, func(f former) bool { return f.tunnel == t }); i >= 0 {
		f := &fc.formers[i]
		f.tunnel, f.close, f.saved = nil, finalClose(t, now), t.Nebula().SealClose()
		hostmap.StateOf[closeState](t).fenced = true
	}
}

// forget drops some of a peer's former tunnels, and lets the data go if it waited only for those.
func (n *Paths) forget(peer netip.Addr, settled func(former) bool, now mono.Time) {
	fc := n.fences.byPeer[peer]
	if fc == nil {
		return
	}
	fc.formers = slices.DeleteFunc(fc.formers, func(f former) bool {
		if !settled(f) {
			return false
		}
		delete(n.fences.byIndex, f.index)
		n.closer.record.remove(f.saved)
		return true
	})
	if len(fc.formers) == 0 {
		fc.timer.Stop()
		delete(n.fences.byPeer, peer)
	}
	if t := n.Table.Primary(peer); t != nil && len(n.overtaken(t)) == 0 {
		fc.timer.Stop()
		t.Nebula().Fence(false, now)
	}
}

// refused takes the answer to a fence's test or close.
func (n *Paths) refused(index wire.Index, now mono.Time) {
	if fc := n.fences.byIndex[index]; fc != nil {
		n.forget(fc.peer, func(f former) bool { return f.index == index }, now)
	}
}

// overtaken returns the former tunnels whose data that of t could pass.
func (n *Paths) overtaken(t *hostmap.Tunnel) []former {
	fc, d := n.fences.byPeer[t.Peer.Addr], drainOf(t.Peer)
	if fc == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(fc.formers), func(f former) bool {
		return f.way == wayOf(t.Path()) || d.follows(f)
	})
}

// raiseFence follows any change of a primary's way, and the end of a drain.
func (n *Paths) raiseFence(t *hostmap.Tunnel, now mono.Time) {
	if fc := n.fences.byPeer[t.Peer.Addr]; fc != nil {
		fc.rounds, fc.answered = 0, 0
		n.fenceRound(fc, now)
	}
}

func (n *Paths) fenceRound(fc *fence, now mono.Time) {
	t := n.Table.Primary(fc.peer)
	if fc.timer.Stop(); !n.Monitors(t) {
		return
	}
	overtaken := n.overtaken(t)
	t.Nebula().Fence(len(overtaken) > 0, now)
	if len(overtaken) == 0 || fc.answered == fenceAnswers || fc.rounds == fenceRounds {
		n.forget(fc.peer, func(f former) bool { return slices.Contains(overtaken, f) }, now)
		return
	}
	for _, f := range slices.Repeat(overtaken, fenceCopies) {
		n.sendFence(f, t.Path(), now)
	}
	n.Out.Test(t, now)
	fc.timer.Set(now.Add(t.RoundTrip() + hostmap.QuickGap<<min(fc.rounds, closeRounds)))
	fc.rounds++
}

func (n *Paths) sendFence(f former, to plane.Path, now mono.Time) {
	if f.tunnel == nil {
		n.Out.Count.Tx.Close++
		n.Plane.SendRaw(to, f.close[:], now)
		return
	}
	if !pathStateOf(f.tunnel).skipped {
		n.skip(f.tunnel, f.tunnel.Path(), now)
	}
	n.test(f.tunnel, to, pathStateOf(f.tunnel).fenceLabel, now)
}

// test sends one with a label.
func (n *Paths) test(t *hostmap.Tunnel, to plane.Path, label wire.Label, now mono.Time) {
	n.Out.Count.Tx.TestRequest++
	t.SendOn(to, wire.TypeTest, wire.SubtypeTestRequest, label.Body(), now)
}

// fenceReplied takes a test reply.
func (n *Paths) fenceReplied(t *hostmap.Tunnel, label wire.Label, now mono.Time) {
	switch s, fc := pathStateOf(t), n.fences.byPeer[t.Peer.Addr]; {
	case s.skipped && label == s.fenceLabel:
		n.forget(t.Peer.Addr, func(f former) bool { return f.tunnel == t }, now)
	case s.monitor == nil || fc == nil:
	case fc.timer.Armed():
		fc.answered++
		n.fenceRound(fc, now)
	case label != 0 && !s.forced && drainOf(t.Peer).tunnel == nil: // so it has followed all the data on its way
		n.forget(t.Peer.Addr, func(f former) bool { return f.way == wayOf(t.Path()) }, now)
	}
}
