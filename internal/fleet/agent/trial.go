package agent

import (
	"context"
	"maps"
	"math/rand/v2"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/protocol"
)

const (
	// noticeTime lets a host confirm a policy, and say that it tries the settings, before they may cut it off.
	// It also lets the other hosts find that they reach this one.
	noticeTime = storeWait
	// effectTime is for the watchers of links and routes to act on new settings.
	effectTime = time.Second
	// trialTime is how long new settings may keep a host from a contact that it had.
	trialTime = 10 * time.Second
	// surveyTime is how long a host looks for a contact before it makes a trial without. A peer may be in a trial of its own.
	surveyTime = 2 * trialTime
	// recoveryTime is how long a contact has to return once they are undone. If it does not, they were not the cause.
	recoveryTime = time.Minute
)

// followSettings brings the settings in force into line with the policy until ctx ends. See journal/fleet-settings.md.
func (a *Agent) followSettings(ctx context.Context) {
	for ctx.Err() == nil {
		state, _, _ := a.Daemon.InForce()
		switch t, wanted := state.tuning, state.wantedSettings(); {
		case t.onTrial():
			a.resumeTrial(ctx, t)
		case t.Rejected != nil && !t.rejects(wanted):
			a.tune(ctx, t.undone())
		case t.Rejected == nil && !maps.Equal(t.InForce, wanted):
			a.try(ctx, t, wanted)
		default:
			select {
			case <-a.unsettled:
			case <-ctx.Done():
			}
		}
	}
}

// resumeTrial is for a host that has started with unproven settings, and so cannot know whom it would reach without them.
func (a *Agent) resumeTrial(ctx context.Context, t *tuning) {
	expected := contacts{authority: true, peer: len(a.lighthouses()) > 0}
	if a.awaitContacts(ctx, expected, trialTime) == expected {
		a.tune(ctx, &tuning{InForce: t.InForce, Proven: t.InForce})
	} else {
		a.tune(ctx, t.undone())
	}
}

// try puts new settings in force, and undoes them if they cost the host a contact.
func (a *Agent) try(ctx context.Context, t *tuning, wanted config.Shared) {
	began := time.Now()
	sleep(ctx, rand.N(noticeTime)) // which spreads a fleet's pings and requests
	had := a.surveyContacts(ctx, began)
	sleep(ctx, noticeTime)
	if state, _, _ := a.Daemon.InForce(); !maps.Equal(wanted, state.wantedSettings()) || had == (contacts{}) { // with none, it could not tell
		return
	}
	if err := a.enforceTuning(ctx, &tuning{InForce: wanted, Proven: t.Proven}); err != nil {
		a.Log.Warn("The fleet's settings do not suit this host, which keeps those that it had", "error", err)
		a.tune(ctx, t.rejecting(wanted, protocol.SettingsRefused, err.Error()))
		return
	}
	sleep(ctx, effectTime)
	lost := had.without(a.awaitContacts(ctx, had, trialTime))
	switch {
	case ctx.Err() != nil:
	case lost == contacts{}:
		a.Log.Info("The fleet's settings are in force", "keys", wanted.Keys())
		a.tune(ctx, &tuning{InForce: wanted, Proven: wanted})
	default:
		a.Log.Warn("The fleet's new settings have cut this host off, and are undone", "lost", lost.String())
		a.tune(ctx, t.rejecting(wanted, protocol.SettingsUndone, "it could not reach "+lost.String()))
		if a.awaitContacts(ctx, lost, recoveryTime) == (contacts{}) {
			a.tune(ctx, t.undone())
		}
	}
}

// tune is for settings that the host has run with before.
func (a *Agent) tune(ctx context.Context, t *tuning) {
	if err := a.enforceTuning(ctx, t); err != nil { // as its own files have changed since
		a.Log.Warn("The fleet's earlier settings no longer suit this host, which goes without", "error", err)
		_ = a.enforceTuning(ctx, &tuning{Rejected: t.Rejected}) // it fails only if the daemon is stopping
	}
}

// enforceTuning does nothing once ctx has ended, so a trial that is cut short goes on at the next start.
func (a *Agent) enforceTuning(ctx context.Context, t *tuning) (err error) {
	a.Daemon.Change(ctx, func(enforce func(*State) error) {
		if state, _, _ := a.Daemon.InForce(); ctx.Err() == nil {
			err = enforce(state.tuned(t))
			a.storeSoon()
		}
	})
	signal(a.tuned)
	return err
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
