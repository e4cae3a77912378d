// Package agent is the part of a daemon that follows a fleet. It keeps a request open to the authority,
// which answers with new policies and certificates, and it gossips with peers in case that cannot be reached.
// No tunnel waits for either, but for a new one while the Gate is closed.
package agent

import (
	"cmp"
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/config"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/summary"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

// These bound the gossip and the answers to pings that wait to be read. What is dropped is sent again.
const maxQueued, maxPinged = 1024, 16

// Daemon is the running host. Its methods return early once ctx has ended.
type Daemon interface {
	// InForce returns what the host runs with.
	InForce() (*State, *config.Config, *pki.Identity)
	// Own describes the host's own files.
	Own() *policy.Own
	// Change runs f while no reload or upgrade does. f may call enforce, which puts a state in force or changes nothing.
	Change(ctx context.Context, f func(enforce func(*State) error))
	// Send sends gossip, and calls Agent.Pinged for each ping that is answered. Peers lists those that can be sent any.
	Send(ctx context.Context, messages []gossip.Message)
	Peers() []netip.Addr
	Problems(ctx context.Context) []protocol.Problem
	// AnyAnswers pings some peers once, after a handshake if need be.
	AnyAnswers(ctx context.Context, peers []netip.Addr) bool
	// Settings is State.DescribeSettings, with the keys that are not in force.
	Settings() protocol.Settings
}

// Options says what to run.
type Options struct {
	// Now is the time of day that the host reports. It is time.Now if nil.
	Now    func() time.Time
	Daemon Daemon
	// Gate says what the host knows so far. The agent opens and closes it from then on.
	Gate    *Gate
	Dir     statedir.Dir
	Version string
	Log     *slog.Logger
	Network protocol.Network
	// ForNebula says that the Daemon is one. The agent then has no gossip, ledger or settings, so the fleet counts on it for none.
	ForNebula bool
}

// Status says how well a host follows its fleet. An error is nil while all is well.
type Status struct {
	Freshness gossip.Freshness
	Holds     bool         // the gate is closed
	Awaited   []netip.Addr // the lighthouses that it waits for
	Lacks     int          // how many of those would do, or 0 for all
	Authority error        // of the last request
	Refused   error        // why the last policy or certificate is not in force
	Unstored  error        // why the state in force is not on disk
	Ledger    error        // why a lighthouse cannot keep the ledger
}

// Agent is safe for concurrent use.
type Agent struct {
	Options
	// Summaries is for the daemon to fill.
	Summaries summary.Sender
	// inbox holds peers' messages. One with no body stands for a new tunnel.
	inbox  chan gossip.Message
	pinged chan netip.Addr
	// synced tells the gossip that the authority's blocklist is now in force.
	synced chan struct{}
	// shutOut says that the authority refused this host when it last judged it.
	shutOut atomic.Bool
	// notACopy says that the state directory has been looked at, and shows no sign of having been restored.
	notACopy atomic.Bool

	// lastAnswered is when the latest Sync that has succeeded was sent, and answered says that one has ended.
	lastAnswered atomic.Pointer[time.Time]
	answered     chan struct{}

	// stray is the last policy from a peer that has not come into force, as one from another copy of the authority's database does not.
	stray atomic.Pointer[policy.Signed]

	// signpost is for Direct, which may outlast the daemon's membership.
	signpost  atomic.Pointer[signpost]
	directing *rate.Limiter
	// directed has the authorities that the lighthouses have told of since one last answered.
	directed atomic.Pointer[[]config.HostPort]

	// unsettled says that the policy may have other settings for this host, and tuned that those in force have changed.
	unsettled, tuned chan struct{}

	changed, written chan struct{}
	lastWrite        atomic.Pointer[write]

	mu     sync.Mutex
	status Status
}

// New returns an agent that is yet to run.
func New(o Options) *Agent {
	if o.Now == nil {
		o.Now = time.Now
	}
	freshness := o.Gate.Freshness()
	return &Agent{
		Options: o, inbox: make(chan gossip.Message, maxQueued), pinged: make(chan netip.Addr, maxPinged),
		synced: make(chan struct{}, 1), changed: make(chan struct{}, 1), written: make(chan struct{}, 1),
		unsettled: make(chan struct{}, 1), tuned: make(chan struct{}, 1), answered: make(chan struct{}, 1),
		status: Status{Freshness: freshness, Holds: freshness <= gossip.Waiting}, directing: rate.NewLimiter(directionsRate, directionsRate),
	}
}

// Run follows the fleet until ctx ends, and returns once the last state has been written.
func (a *Agent) Run(ctx context.Context) {
	following, stop := context.WithCancel(context.WithoutCancel(ctx))
	var all sync.WaitGroup
	all.Go(func() { a.followAuthority(ctx) })
	all.Go(func() { a.seekDirections(ctx) })
	if !a.ForNebula {
		all.Go(func() { a.gossip(ctx) })
		all.Go(func() { a.followSettings(ctx) })
	}
	go func() { all.Wait(); stop() }()
	a.storeSoon() // the disk may lack a certificate that was renewed for this start, or a policy that was handed over
	a.keepStored(following)
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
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

// Pinged is for a lighthouse that has answered the ping of a gossip.Message, and does not block.
func (a *Agent) Pinged(lighthouse netip.Addr) {
	select {
	case a.pinged <- lighthouse:
	default:
	}
}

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

// take puts in force as much of an update as the host can use, which is at least a signed policy's blocklist. It
// reports whether that much is, and why the rest is not. An empty update tries the disk again.
// known is the policy that the update answers, or nil for gossip.
func (a *Agent) take(ctx context.Context, u *protocol.Update, known *policy.Signed) (blocks bool, err error) {
	a.Daemon.Change(ctx, func(enforce func(*State) error) {
		before, _, _ := a.Daemon.InForce()
		try := func(u *protocol.Update) error {
			next, err := before.updated(u)
			if err != nil || next == before {
				return err
			}
			if known == nil || known.Header != before.Policy.Header {
				if err := checkFollows(before.Policy, next.Policy, time.Now()); err != nil {
					return err
				}
				next = next.keepingGrantsOf(before.Policy)
			}
			return enforce(next)
		}
		err = try(u)
		if blocks = err == nil || u.Certificate != "" && try(&protocol.Update{Policy: u.Policy}) == nil; !blocks {
			if p, err := policy.Open(u.Policy, before.Policy.Key); err == nil {
				next := before.withRevocationsOf(p)
				blocks = next == before || enforce(next) == nil
			}
		}
		a.note(&a.status.Refused, err, "What the fleet has sent is refused")
		if state, _, id := a.Daemon.InForce(); !state.OnlyRevokesMore(before) {
			a.Log.Info("Following the fleet", "serial", state.Policy.Serial, "expires", id.Newest().NotAfter())
		}
		if state, _, _ := a.Daemon.InForce(); state != before || a.Status().Unstored != nil {
			a.storeSoon()
		}
	})
	signal(a.unsettled)
	return blocks, cmp.Or(err, ctx.Err())
}

// caughtUp is for a host that has the policy of the authority, or of a lighthouse that can vouch for it.
func (a *Agent) caughtUp(ctx context.Context) {
	if state, _, _ := a.Daemon.InForce(); state.blank {
		a.amend(ctx, func(now *State) *State {
			next := *now
			next.blank = false
			return &next
		})
	}
}

// amend makes a change to the state in force that leaves its policy and certificates alone.
func (a *Agent) amend(ctx context.Context, change func(*State) *State) {
	a.Daemon.Change(ctx, func(enforce func(*State) error) {
		state, _, _ := a.Daemon.InForce()
		_ = enforce(change(state)) // it fails only if the daemon is stopping
		a.storeSoon()
	})
}

func (a *Agent) authorities() []config.HostPort {
	state, cfg, _ := a.Daemon.InForce()
	return append(state.authorities(cfg), *cmp.Or(a.directed.Load(), new([]config.HostPort))...)
}

// authorities lists those that the host knows of. A policy that it has refused may be the only news of a move.
func (s *State) authorities(cfg *config.Config) []config.HostPort {
	if p := s.newerRefused(); p != nil {
		return slices.Concat(s.Policy.Authorities, cfg.Fleet.Authorities, p.Authorities)
	}
	return slices.Concat(s.Policy.Authorities, cfg.Fleet.Authorities)
}

// NewClient is for a command on the host.
func (s *State) NewClient(cfg *config.Config) *protocol.Client {
	return protocol.NewClient(s.dialer(cfg, nil, func() []config.HostPort { return s.authorities(cfg) }))
}

// dialer returns one that asks for the authorities at each connection.
func (s *State) dialer(cfg *config.Config, network protocol.Network, authorities func() []config.HostPort) *protocol.Dialer {
	return &protocol.Dialer{Key: s.Policy.Key, Mark: cfg.Listen.SoMark, Network: network, Addresses: authorities}
}
