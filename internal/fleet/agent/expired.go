package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
)

// renewalTime bounds a start's wait for an authority that answers, but cannot renew yet.
const renewalTime = 25 * time.Second

var errNotRenewed = errors.New("the authority has no newer one: see 'laneway fleet status'")

// RenewExpired asks the authority for a certificate if this host's ended while it was off, since
// a daemon cannot start without one. Otherwise it returns s. Of the options it reads Dir, Version, Network and ForNebula.
func (s *State) RenewExpired(ctx context.Context, cfg *config.Config, m pki.Material, o Options) (*State, error) {
	expired := s.expired()
	if expired == nil {
		return s, nil
	}
	r := &renewal{state: s, options: o, witness: witness{dir: o.Dir, excused: o.ForNebula, trouble: func(error) {}}}
	var directed []config.HostPort
	r.client = protocol.NewClient(s.dialer(cfg, o.Network, func() []config.HostPort { return append(r.state.authorities(cfg), directed...) }))
	defer r.client.Close()
	defer r.witness.close()
	err := r.client.Identify(ctx, m.Curve, m.Key)
	if isUnreachable(err) {
		if directed = s.ask(ctx, cfg, o.Network, s.hasAddr).Authorities; len(directed) > 0 {
			err = r.client.Identify(ctx, m.Curve, m.Key)
		}
	}
	if err == nil {
		err = r.run(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("pki.cert: %w, and cannot be renewed: %w", expired, err)
	}
	return r.state, nil
}

func (s *State) expired() error {
	if i := slices.IndexFunc(s.certs, func(c cert.Certificate) bool { return time.Now().After(c.NotAfter()) }); i >= 0 {
		return pki.CheckValidity(s.certs[i], time.Now())
	}
	return nil
}

// renewal syncs as a running host does, since the authority may first need this host's policy or ledger.
type renewal struct {
	state   *State
	options Options
	client  *protocol.Client
	witness witness
}

func (r *renewal) run(ctx context.Context) error {
	var last error
	for deadline, wait := time.Now().Add(renewalTime), false; r.state.expired() != nil; {
		if time.Now().After(deadline) {
			return cmp.Or(last, errNotRenewed)
		}
		switch last = r.sync(ctx, wait); {
		case last == nil:
		case protocol.HasStatus(last, http.StatusTooManyRequests):
			time.Sleep(protocol.Pause(last, lighthouseRetry))
		case r.witness.ledger == nil: // and so nobody waits for this host
			return last
		case errors.Is(last, errNotRenewed): // a new CA needs a ledger too
			wait = true
		case protocol.HasStatus(last, http.StatusServiceUnavailable):
			time.Sleep(lighthouseRetry)
		default:
			return last
		}
	}
	return nil
}

func (r *renewal) sync(ctx context.Context, wait bool) error {
	report := r.state.report(r.options)
	report.Time, report.Wait = time.Now().UTC(), wait
	r.witness.prepare(ctx, r.state)
	update, err := r.witness.sync(ctx, r.client, r.state, report)
	if err != nil || !update.HasNews() {
		return cmp.Or(err, errNotRenewed)
	}
	r.witness.add(ctx, update)
	next, err := r.state.updated(update)
	r.state = cmp.Or(next, r.state)
	return err
}
