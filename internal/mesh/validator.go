package mesh

import (
	"time"

	"laneway/internal/lanes"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/nebula"
	"laneway/internal/mesh/relay"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// A peer may have ended a tunnel unknown to us. Any peer does so if this process is stopped for long, an old Nebula as it answers
// a handshake, and a hub that restarts and keeps its callers waiting. The plane then keeps data at the gate, until the peer answers a test that
// was sent afterwards, or the tunnel is replaced. See journal/gate.md.

// maxValidation bounds that wait, as only the way back may be dead. It allows for a peer that sends no recv_error, which liveness dials after path.MaxQueue.
const maxValidation = path.MaxQueue + 3*time.Second

// maxRefusal bounds it once the peer answers tests. One that has still answered no copy of message 1 by then refuses them.
const maxRefusal = time.Second

type validationStage uint8

const (
	// notValidating: no data waits for the tunnel.
	notValidating validationStage = iota
	validating
	// validationExpired: data has waited in vain, and no handshake holds it up again until the peer has answered a test.
	validationExpired
)

// validationState is what the validator keeps for each tunnel.
type validationState struct {
	stage           validationStage
	began, deadline mono.Time
	// unanswered counts its tests, and stale those of them that left ahead of the last message 1.
	unanswered, stale int
	// paused is how long this process had been stopped, as the validation began.
	paused  time.Duration
	retries int
	label   wire.Label
	retry   *timer.Timer
}

func validationOf(t *hostmap.Tunnel) *validationState { return hostmap.StateOf[validationState](t) }

// validator finds out whether the peer still has a tunnel that data waits for.
type validator struct {
	hostmap.Env
	lanes       *lanes.Manager
	liveness    *liveness
	relays      *relay.Manager
	nebulaPaths *nebula.Paths
}

// begin takes an EventUnvalidated.
func (v *validator) begin(t *hostmap.Tunnel, now mono.Time) {
	s := validationOf(t)
	if v.Self.AsNebula {
		t.Validated(t.Paused(), now)
		return
	}
	*s = validationState{stage: validating, began: now, paused: t.Paused(), deadline: now.Add(maxValidation), retry: v.Timers.New(func(now mono.Time) { v.retest(t, now) })}
	s.label = v.nebulaPaths.SpareLabel(t.Peer)
	v.lanes.Paused(t.Tunnel, now)
	v.test(t, now)
}

// mayEndByHandshake precedes each message 1 that t's peer may answer.
func mayEndByHandshake(t *hostmap.Tunnel) {
	if s := validationOf(t); t.Quirks().DropsTunnelOnRehandshake && holdData(t) {
		s.stale = s.unanswered
	}
}

// holdData has t's data wait at the gate, unless that has just been in vain. It reports whether it will.
func holdData(t *hostmap.Tunnel) bool {
	if validationOf(t).stage == validationExpired {
		return false
	}
	t.Invalidate()
	return true
}

func (v *validator) test(t *hostmap.Tunnel, now mono.Time) {
	s := validationOf(t)
	if !v.liveness.awaitsRestartedPeer(t) {
		s.unanswered++
		v.Out.Count.Tx.TestRequest++
		t.Send(wire.TypeTest, wire.SubtypeTestRequest, s.label.Body(), now)
	}
	// The gap doubles slowly, as data waits for the next test even when a search has found a path.
	gap := min(hostmap.SlowGap, (hostmap.QuickTests*hostmap.QuickGap+t.RoundTrip())<<min(s.retries/hostmap.QuickTests, hostmap.QuickTests))
	s.retry.Set(min(s.deadline, now.Add(gap)))
}

func (v *validator) retest(t *hostmap.Tunnel, now mono.Time) {
	switch s := validationOf(t); {
	case t.Stage() != hostmap.Live: // its data goes by another tunnel now
	case now >= s.deadline:
		v.end(t, validationExpired, now)
	case !t.Primary() && !v.relays.HasEntries(t): // no data waits for it, unless it becomes primary again
		s.retry.Set(now.Add(hostmap.SlowGap))
	default:
		if s.retries++; s.retries == 1 { // by now the data itself would have begun a search
			v.lanes.Check(t.Tunnel, now)
		}
		v.test(t, now)
		v.liveness.verify(t, hostmap.Unheard, now)
	}
}

// replied takes a test reply. Even one that proves nothing shows that the peer is in reach, so the next test need not wait.
func (v *validator) replied(t *hostmap.Tunnel, e plane.Event, now mono.Time) {
	s := validationOf(t)
	ours := wire.LabelOf(e.Body) == s.label && e.Stamp >= s.began
	switch {
	case s.stage != validating:
		s.stage = notValidating
	case ours && s.stale == 0:
		v.end(t, notValidating, now)
	case ours:
		s.stale, s.unanswered = s.stale-1, s.unanswered-1
		s.deadline = min(s.deadline, now.Add(maxRefusal))
		v.test(t, now)
	case s.retries > 0:
		s.retries = 0
		v.test(t, now)
	}
}

func (v *validator) end(t *hostmap.Tunnel, stage validationStage, now mono.Time) {
	validationOf(t).retry.Stop()
	validationOf(t).stage = stage
	t.Validated(validationOf(t).paused, now)
}

func (v *validator) forget(t *hostmap.Tunnel) { validationOf(t).retry.Stop() }
