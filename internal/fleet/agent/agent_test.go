package agent

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"os"
	"slices"
	"testing"

	"laneway/internal/config"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
	"laneway/internal/statedir"
)

type fakeDaemon struct {
	Daemon
	state  *State
	lapsed bool // it can make no new identity, as its own certificate has ended
}

func (d *fakeDaemon) InForce() (*State, *config.Config, *pki.Identity) {
	return d.state, new(config.Config), pkitest.NewCA("ca").Identity(pkitest.Host{Name: "self", Networks: []string{"10.0.0.1/24"}})
}

func (d *fakeDaemon) Change(_ context.Context, f func(func(*State) error)) {
	f(func(next *State) error {
		if d.lapsed && !next.OnlyRevokesMore(d.state) {
			return errors.New("pki.cert: expired")
		}
		d.state = next
		return nil
	})
}

func TestAPolicyThatIsRefusedStillRevokes(t *testing.T) {
	fleet := policytest.New()
	d, next := &fakeDaemon{lapsed: true, state: joinedUnder(t, fleet.Policy(1, 0))}, fleet.Policy(2, 3)
	a := New(Options{Daemon: d, Gate: new(Gate), Log: slog.New(slog.DiscardHandler)})
	blocks, err := a.take(t.Context(), &protocol.Update{Policy: next.Bytes}, nil)
	if _, m := d.state.Apply(new(config.Config), pki.Material{}); !blocks || err == nil || !slices.Equal(m.Revoked, next.Blocklist) {
		t.Errorf("the host refuses %v, after %t and %v", m.Revoked, blocks, err)
	}
}

func TestAPolicyThatIsRefusedStillExpels(t *testing.T) {
	fleet, c := policytest.New(), pkitest.NewCA("ca").Peer(pkitest.Host{Name: "lost", Networks: []string{"10.0.0.2/24"}}).Cert
	p := fleet.Policy(1, 0).Policy
	p.Lineage, p.Expelled = []string{c.Issuer()}, []policy.Expulsion{{Key: hex.EncodeToString(c.PublicKey())}}
	next, err := policy.Sign(p, 2, fleet.Key)
	if err != nil {
		t.Fatal(err)
	}
	joined := joinedUnder(t, fleet.Policy(1, 0))
	running := joined.withRevocationsOf(next)
	decoded, err := Decode(running.Encode())
	if err != nil {
		t.Fatal(err)
	}
	for name, s := range map[string]*State{"running": running, "restarted or upgraded": joined.Keep(decoded), "with only the disk's": joined.Keep(decoded).Keep(joined)} {
		if _, m := s.Apply(new(config.Config), pki.Material{}); !m.Expelled(c) {
			t.Errorf("%s: a certificate that is not on record is admitted", name)
		}
	}
}

func TestAnEmptyDiskIsRememberedUntilTheHostHasCaughtUp(t *testing.T) {
	joined, dir := joinedUnder(t, policytest.New().Policy(1, 0)), statedir.Dir(t.TempDir())
	d := &fakeDaemon{state: joined}
	a := New(Options{Daemon: d, Gate: new(Gate), Dir: dir})
	for _, want := range []bool{true, false} {
		a.store()
		_, cfg, id := d.InForce()
		if restarted, err := joined.Recall(dir); err != nil || restarted.role(cfg, id).Blank != want {
			t.Errorf("after a restart it is blank: %t, %v", !want, err)
		}
		a.caughtUp(t.Context())
	}
}

func TestAMemberClosesTheTunnelOfACertificateThatHasEnded(t *testing.T) {
	if cfg, _ := joinedUnder(t, policytest.New().Policy(1, 0)).Apply(new(config.Config), pki.Material{}); !cfg.PKI.DisconnectInvalid {
		t.Error("pki.disconnect_invalid: false is obeyed, so no revocation could end such a tunnel")
	}
}

func TestOnlyAConfirmedHostReplacesAStateThatItCannotRead(t *testing.T) {
	dir, state := statedir.Dir(t.TempDir()), joinedUnder(t, policytest.New().Policy(1, 0))
	if err := os.Symlink(stateFile.Name, StoredAt(dir)); err != nil {
		t.Fatal(err)
	}
	for _, freshness := range []gossip.Freshness{gossip.Starting, gossip.Unconfirmed, gossip.Confirmed} {
		err := New(Options{Gate: NewGate(freshness), Dir: dir}).write(state)
		if state.IsStored(dir) != (freshness == gossip.Confirmed) {
			t.Errorf("with freshness %d: %v", freshness, err)
		}
	}
}
