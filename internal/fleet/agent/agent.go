// Package agent is the part of a daemon that follows a fleet. It keeps a request open to the authority,
// which answers with new policies and certificates, and it gossips with peers in case that cannot be reached.
// No tunnel waits for either, but for the moments in which the Gate is closed.
package agent

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"

	"laneway/internal/config"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

// maxQueued bounds the gossip that waits to be read. What is dropped is sent again.
const maxQueued = 1024

// Daemon is the running host. Its methods return early once ctx has ended.
type Daemon interface {
	// InForce returns what the host runs with.
	InForce() (*State, *config.Config, *pki.Identity)
	// Change runs f while no reload or upgrade does. f may call enforce, which puts a state in force or changes nothing.
	Change(ctx context.Context, f func(enforce func(*State) error))
	// Send sends gossip, and Peers lists those that can be sent any.
	Send(ctx context.Context, messages []gossip.Message)
	Peers() []netip.Addr
	Problems(ctx context.Context) []protocol.Problem
}

// Options says what to run.
type Options struct {
	Daemon Daemon
	// Gate is closed if the host has just started. The agent opens and closes it from then on.
	Gate    *Gate
	Dir     statedir.Dir
	Version string
	Log     *slog.Logger
}

// Status says how well a host follows its fleet. An error is nil while all is well.
type Status struct {
	Freshness gossip.Freshness
	Authority error // of the last request
	Refused   error // why the last policy or certificate is not in force
	Unstored  error // why the state in force is not on disk
	Ledger    error // why a lighthouse cannot keep the ledger
}

// Agent is safe for concurrent use.
type Agent struct {
	Options
	// inbox holds peers' messages. One with no body stands for a new tunnel.
	inbox chan gossip.Message
	// synced tells the gossip that what the authority had is now in force.
	synced chan struct{}

	mu     sync.Mutex
	status Status
}

// New returns an agent that is yet to run.
func New(o Options) *Agent {
	a := &Agent{Options: o, inbox: make(chan gossip.Message, maxQueued), synced: make(chan struct{}, 1)}
	if !o.Gate.closed() {
		a.status.Freshness = gossip.Confirmed
	}
	return a
}

// Run follows the fleet until ctx ends.
func (a *Agent) Run(ctx context.Context) {
	// The disk may lack a certificate that was renewed for this start, and the status should say at once if it takes none.
	a.Daemon.Change(ctx, func(func(*State) error) {
		state, _, _ := a.Daemon.InForce()
		a.store(state)
	})
	var both sync.WaitGroup
	both.Go(func() { a.gossip(ctx) })
	both.Go(func() { a.followAuthority(ctx) })
	both.Wait()
}

// Hear takes a peer's gossip, and does not block.
func (a *Agent) Hear(peer netip.Addr, body []byte) (queued bool) {
	select {
	case a.inbox <- gossip.Message{Peer: peer, Body: body}:
		return true
	default:
		return false
	}
}

// Met is for a new tunnel, and does not block.
func (a *Agent) Met(peer netip.Addr) { a.Hear(peer, nil) }

// Status returns a copy.
func (a *Agent) Status() Status {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.status
}

// note sets one error of the status, and logs it if it is news.
func (a *Agent) note(field *error, err error, message string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != nil && (*field == nil || (*field).Error() != err.Error()) {
		a.Log.Warn(message, "error", err)
	}
	*field = err
}

// take puts an update in force, and then on disk. An empty one tries the disk again.
func (a *Agent) take(ctx context.Context, u *protocol.Update) (err error) {
	a.Daemon.Change(ctx, func(enforce func(*State) error) {
		before, _, _ := a.Daemon.InForce()
		try := func(u *protocol.Update) error {
			next, err := before.updated(u)
			if err != nil || next == before {
				return err
			}
			return enforce(next)
		}
		if err = try(u); err != nil && u.Certificate != "" {
			_ = try(&protocol.Update{Policy: u.Policy}) // a certificate that is refused must not hold up a revocation
		}
		a.note(&a.status.Refused, err, "What the fleet has sent is refused")
		state, _, id := a.Daemon.InForce()
		if state != before {
			a.Log.Info("Following the fleet", "serial", state.Policy.Serial, "expires", id.Newest().NotAfter())
		}
		if state != before || a.Status().Unstored != nil {
			a.store(state)
		}
	})
	return cmp.Or(err, ctx.Err())
}

func (a *Agent) store(s *State) {
	a.note(&a.status.Unstored, s.store(a.Dir), "The fleet's policy and certificate are in force, but not on disk")
}

// newClient returns a client for the authorities that a host knows of at the time of each connection.
func newClient(inForce func() (*State, *config.Config)) *protocol.Client {
	state, cfg := inForce()
	return protocol.NewClient(&protocol.Dialer{Key: state.Policy.Key, Mark: cfg.Listen.SoMark, Addresses: func() []config.HostPort {
		state, cfg := inForce()
		return slices.Concat(state.Policy.Authorities, cfg.Fleet.Authorities)
	}})
}
