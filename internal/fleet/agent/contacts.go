package agent

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"laneway/internal/fleet/protocol"
)

const (
	// contactGap is the pause between two attempts at one contact.
	contactGap = 500 * time.Millisecond
	// standingTime is how long the standing request has for an answer. New settings may have broken only its connection.
	standingTime = trialTime / 2
	// otherWitnesses is how many peers are pinged beside the lighthouses.
	otherWitnesses = 3
)

// contacts are the two ways by which a host can be told to go back to other settings.
type contacts struct {
	authority bool // on the underlay
	peer      bool // through a tunnel
}

func (c contacts) without(other contacts) contacts {
	return contacts{c.authority && !other.authority, c.peer && !other.peer}
}

func (c contacts) String() string {
	switch {
	case c.authority && c.peer:
		return "the authority, a lighthouse or any other peer"
	case c.authority:
		return "the authority"
	}
	return "a lighthouse or any other peer"
}

// awaitContacts returns those of the wanted that answer within limit.
func (a *Agent) awaitContacts(ctx context.Context, wanted contacts, limit time.Duration) (made contacts) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	var both sync.WaitGroup
	began := time.Now()
	both.Go(func() {
		made.authority = wanted.authority && persist(ctx, func(ctx context.Context) bool { return a.authorityAnswers(ctx, began) })
	})
	both.Go(func() { made.peer = wanted.peer && persist(ctx, a.peerAnswers) })
	both.Wait()
	return made
}

// surveyContacts returns those that the host has had since some time. It does not wait for an authority that its standing request has lost too.
func (a *Agent) surveyContacts(ctx context.Context, since time.Time) (made contacts) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	var both sync.WaitGroup
	both.Go(func() {
		persist(ctx, func(ctx context.Context) bool {
			made.authority = a.authorityAnswers(ctx, since)
			return made.authority || isUnreachable(a.Status().Authority)
		})
	})
	both.Go(func() { made.peer = len(a.witnesses()) > 0 && persist(ctx, a.peerAnswers) })
	both.Wait()
	return made
}

// persist reports whether an attempt has succeeded before ctx ended.
func persist(ctx context.Context, attempt func(context.Context) bool) bool {
	for ; ctx.Err() == nil; sleep(ctx, contactGap) {
		if attempt(ctx) {
			return true
		}
	}
	return false
}

// authorityAnswers goes by the standing request while it can, since a whole fleet's new connections would swamp the authority.
func (a *Agent) authorityAnswers(ctx context.Context, since time.Time) bool {
	for late := time.After(standingTime - time.Since(since)); !a.answeredSince(since) && a.Status().Authority == nil; {
		select {
		case <-a.answered:
			continue
		case <-late:
		case <-ctx.Done():
		}
		break
	}
	return a.answeredSince(since) || a.authorityConnects(ctx) || a.answeredSince(since)
}

func (a *Agent) authorityConnects(ctx context.Context) bool {
	state, cfg, _ := a.Daemon.InForce()
	client := protocol.NewClient(state.dialer(cfg, a.Network, a.authorities))
	defer client.Close()
	_, err := client.Hello(ctx)
	_, refused := errors.AsType[*protocol.Refusal](err)
	return err == nil || refused
}

// answeredSince reports whether the authority has answered a Sync that was sent after some time.
func (a *Agent) answeredSince(t time.Time) bool {
	sent := a.lastAnswered.Load()
	return sent != nil && sent.After(t)
}

func (a *Agent) peerAnswers(ctx context.Context) bool { return a.Daemon.AnyAnswers(ctx, a.witnesses()) }

// witnesses returns the peers to ping.
func (a *Agent) witnesses() []netip.Addr {
	lighthouses := a.lighthouses()
	others := slices.DeleteFunc(a.Daemon.Peers(), func(peer netip.Addr) bool { return slices.Contains(lighthouses, peer) })
	return append(lighthouses, others[:min(len(others), otherWitnesses)]...)
}

// lighthouses leaves out the host itself.
func (a *Agent) lighthouses() []netip.Addr {
	state, cfg, id := a.Daemon.InForce()
	return state.role(cfg, id).Lighthouses
}
