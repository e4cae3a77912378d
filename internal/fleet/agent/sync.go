package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
)

const (
	firstRetry = 250 * time.Millisecond
	lastRetry  = 4 * time.Second
	// A lighthouse tries more often, since an authority that starts waits for it.
	lighthouseRetry = 500 * time.Millisecond
	// refusedRetry is for a host that the authority refuses, as a revoked one.
	refusedRetry = time.Minute

	// trialPoll is how often a host asks for news while it tries new settings.
	trialPoll = time.Second

	// problemsAge is how old the reported problems may get while updates keep coming.
	problemsAge = 30 * time.Second
	// Listing the problems walks every peer, so a hub gives it no more than this share of its time.
	problemsShare = 200
	// maxOwn leaves most of a request to the problems.
	maxOwn = protocol.MaxRequest / 8
)

// session is a host's standing request to the authority.
type session struct {
	*Agent
	client  *protocol.Client
	witness witness
	// confirmed says that the authority has had nothing to add. One that may have lost a revocation sends news too, but never says that.
	confirmed bool
	// handedOn is the last stray policy that the authority has been given.
	handedOn policy.Header
	// trying says that the last request told of settings on trial. Such a request is not held, so that the outcome is soon known.
	trying bool
	// held says that the last request let the authority wait for news.
	held     bool
	lookedUp []string // the host's own blocklist, as the authority last heard it

	problems     []protocol.Problem
	problemsAt   time.Time
	problemsTook time.Duration
}

// followAuthority syncs until ctx ends.
func (a *Agent) followAuthority(ctx context.Context) {
	state, cfg, _ := a.Daemon.InForce()
	s := &session{Agent: a, witness: a.newWitness(), problemsAt: time.Now(), client: protocol.NewClient(state.dialer(cfg, a.Network, a.authorities))}
	defer s.client.Close()
	defer s.witness.close()
	// The first request after a start or a failure does not wait, as its answer is news in itself.
	for retry, wait := firstRetry, false; ctx.Err() == nil; {
		err := s.sync(ctx, wait)
		if wait = err == nil; wait {
			retry = firstRetry
			continue
		}
		switch {
		case s.witness.ledger != nil:
			retry = lighthouseRetry
		case protocol.IsFinal(err):
			retry = min(2*retry, refusedRetry)
		default:
			retry = min(2*retry, lastRetry)
		}
		select {
		case <-time.After(protocol.Pause(err, retry)):
		case <-ctx.Done():
		}
		s.listProblems(ctx)
	}
}

func (s *session) sync(ctx context.Context, wait bool) error {
	shown, update, err := s.request(ctx, wait)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if s.noteAnswer(err); !isUnreachable(err) {
		s.handOnStray(ctx)
	}
	if err != nil || update.WantLedger || update.WantPolicy {
		return err
	}
	blocks, err := s.take(ctx, update, shown)
	if blocks {
		s.caughtUp(ctx)
	}
	lookupErr := s.lookUpListed(ctx)
	if blocks && lookupErr == nil && (!update.HasNews() || err != nil) { // what is refused would be news for ever
		s.confirmed = true
		s.directed.Store(nil)
		s.dropKeptGrants(ctx)
		signal(s.synced)
	}
	s.witness.add(ctx, update) // which waits for the disk
	if err := cmp.Or(err, lookupErr); err != nil {
		return err
	}
	if s.trying && !update.HasNews() {
		s.awaitTuning(ctx)
	}
	// The request that confirms a change is not kept waiting.
	if quiet := update.Policy == nil && update.Records == nil; quiet || time.Since(s.problemsAt) > problemsAge {
		s.listProblems(ctx)
	}
	if s.held && !update.HasNews() { // so none joins the crowd at an authority that has just started
		s.Summaries.Send(ctx, s.client)
	}
	return nil
}

func (s *session) awaitTuning(ctx context.Context) {
	select {
	case <-s.tuned:
	case <-time.After(trialPoll):
	case <-ctx.Done():
	}
}

// handOnStray has the authority sign a policy with what both say. It is left to the lighthouses, as every host hears of the same.
func (s *session) handOnStray(ctx context.Context) {
	state, _, _ := s.Daemon.InForce()
	if p := s.stray.Load(); p != nil && p.Header != s.handedOn && state.isLighthouse() {
		if err := s.client.Restore(ctx, protocol.Restore{Policy: p.Bytes}); err == nil || protocol.IsFinal(err) {
			s.handedOn = p.Header
		}
	}
}

func (a *Agent) noteAnswer(err error) {
	a.note(&a.status.Authority, err, "No word from the fleet's authority")
	if err == nil || protocol.IsForbidden(err) {
		a.shutOut.Store(err != nil)
	}
	signal(a.answered)
}

// request makes one Sync, and hands back whatever the authority asks for. It also returns the policy that it has shown.
func (s *session) request(ctx context.Context, wait bool) (*policy.Signed, *protocol.Update, error) {
	written := s.awaitWrite(ctx)
	state, cfg, id := s.Daemon.InForce()
	s.notACopy.Store(!s.witness.prepare(ctx, state))
	r := state.report(s.Options)
	r.Time, r.Settings = s.Now().UTC(), s.Daemon.Settings()
	s.trying = r.Settings.State == protocol.SettingsTrying
	if written != nil && written.state == state { // or else the next report follows soon
		r.Stored, r.Wait = written.err == nil, wait && s.confirmed && !s.trying
	}
	s.held = r.Wait
	r.Problems, r.Own = s.problems, describeOwn(s.Daemon.Own(), state.barred(cfg.PKI.Blocklist))
	if err := s.client.Identify(ctx, id.Curve(), id.PrivateKey()); err != nil {
		return nil, nil, err
	}
	sent := time.Now()
	update, err := s.witness.sync(ctx, s.client, state, r)
	if err == nil {
		s.lastAnswered.Store(&sent)
	}
	return state.Policy, update, err
}

// describeOwn returns as much as a request has room for, or nil.
func describeOwn(own *policy.Own, barred policy.Holders) *policy.Own {
	fits := func() bool {
		encoded, _ := json.Marshal(own) // it holds nothing that could fail
		return len(encoded) <= maxOwn
	}
	if own.Barred = barred; !fits() {
		own.Barred, own.BarsMore = nil, len(barred) > 0
	}
	if !fits() {
		return nil
	}
	return own
}

func (s *State) report(o Options) protocol.Sync {
	r := protocol.Sync{Certificate: s.certificate(), Header: s.Policy.Append(nil), Version: o.Version, Nebula: o.ForNebula}
	if !o.ForNebula {
		r.Sections = policy.KnownSections()
	}
	return r
}

func (s *session) listProblems(ctx context.Context) {
	if time.Since(s.problemsAt) >= problemsShare*s.problemsTook {
		s.problemsAt = time.Now()
		s.problems = s.Daemon.Problems(ctx)
		s.problemsTook = min(time.Since(s.problemsAt), problemsAge/problemsShare)
	}
}
