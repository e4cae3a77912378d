package fleetcmd

import (
	"context"
	"crypto/ed25519"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

// onCopy starts another authority on a copy of the database.
func (r *rig) onCopy(dir string) *rig {
	other := emptyRig(r.t)
	if other.dir = dir; r.database != "" {
		other.database = newDatabase(r.t)
	}
	return other.serve()
}

// moveTo restarts a lighthouse so that it reaches one authority alone, and returns once it has all of that one's rows.
func (h *host) moveTo(r *rig) {
	h.stop()
	h.only = make([]config.HostPort, 1)
	check(r.t, h.only[0].UnmarshalText([]byte(r.listen)))
	check(r.t, h.load())
	id := store.HostID(h.cert().PublicKey())
	report := func(tx *store.Tx) (*store.Report, error) { return tx.Report(id) }
	before := query(r, report)
	h.launch()
	h.await("level with "+r.listen, func() bool {
		now := query(r, report)
		return now != nil && now.Online && (before == nil || now.From != before.From) && query(r, func(tx *store.Tx) (bool, error) {
			l, err := tx.Ledger(id)
			return l.Stored == tx.Head(), err
		})
	})
}

// client makes a stopped host's requests by hand. It also returns the plainest that the host would make.
func (h *host) client() (*protocol.Client, protocol.Sync) {
	state, _, _ := h.InForce()
	c := protocol.NewClient(&protocol.Dialer{Key: state.Policy.Key, Addresses: func() []config.HostPort { return state.Policy.Authorities }})
	h.rig.t.Cleanup(c.Close)
	check(h.rig.t, c.Identify(h.rig.t.Context(), h.material.Curve, h.material.Key))
	return c, protocol.Sync{Certificate: pki.EncodeCerts(h.cert()), Header: state.Policy.Bytes[:policy.HeaderLen]}
}

// The copy signs no policy and writes no row of its own that would give it away.
func TestOfTwoDatabasesOnlyOneGrants(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		north, south := r.twoLighthouses()
		token, lost := r.token(), r.add("lost")
		r.awaitEveryLedger()
		other := r.onCopy(r.backUp())
		north.moveTo(other)
		south.moveTo(other)
		other.awaitSigning()
		north.moveTo(r)

		_, err := r.applicant(token).join(t.Context(), "first")
		wantError(t, err, "let south reach the authority")
		other.run("revoke", "lost")
		second := r.applicantAt(other, token)
		_, err = second.join(t.Context(), "second")
		check(t, err)

		south.moveTo(r)
		if !r.policy().Blocks(lost.cert()) || !r.row("second").Joined {
			t.Error("what the other authority confirmed is lost")
		}
		wantError(t, r.newHost().tryJoin(token), "is spent")
	})
}

func (r *rig) applicantAt(other *rig, token string) *applicant {
	parsed, err := protocol.ParseToken(token)
	check(r.t, err)
	parsed.Authorities = make([]config.HostPort, 1)
	check(r.t, parsed.Authorities[0].UnmarshalText([]byte(other.listen)))
	return r.applicant(parsed.Encode())
}

func TestAJoinThatAnotherDatabaseHasOvertakenIsNotConfirmedLater(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, shared, single := r.lighthouse(), r.token("--uses", "9"), r.token()
	other := r.onCopy(r.backUp())
	north.moveTo(other)

	waiting := map[string]*applicant{}
	for _, join := range [][2]string{{"address", shared}, {"sound", shared}, {"name", shared}, {"token", single}} {
		name, a := join[0], r.applicant(join[1])
		giveUp := background(t, func(ctx context.Context) { _, _ = a.join(ctx, name) })
		north.await("waited for", func() bool { return r.row(name).Joined })
		giveUp()
		waiting[name] = a
	}
	other.awaitSigning()
	_, err := r.applicantAt(other, single).join(t.Context(), "name")
	check(t, err)

	north.moveTo(r)
	r.awaitSigning()
	for name, a := range waiting {
		if _, err := a.join(t.Context(), name); name == "sound" {
			check(t, err)
		} else {
			wantError(t, err, "its "+name+" has gone to another host")
		}
	}
}

// After it has handed back, a ledger's position no longer tells whose rows it has.
func TestALedgerThatWasHandedBackElsewhereIsNotOverwritten(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	r.stop()
	r.serve().awaitSigning()
	north.stop()
	c, request := north.client()
	request.Ledger = new(int64)
	if update, err := c.Sync(t.Context(), request); err != nil || !update.WantLedger || update.Records != nil {
		t.Errorf("it is not asked for its ledger: %v", err)
	}
}

func TestATokenIsNotCalledWithdrawnWhileAnotherDatabaseMayGrant(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, _ := r.twoLighthouses()
	token := r.token()
	north.stop()
	r.stop()
	r.serve().refuses("not yet safe.*let north reach", "token", "withdraw", token)
}

// Their hosts carry each policy across, so each would sign the next.
func TestAnAuthorityKeepsAnothersPolicyThatSaysTheSame(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	pc, _ := r.joinByHand("pc")
	theirs, err := policy.Sign(r.policy().Policy, 7, r.fleetKey())
	check(t, err)
	if check(t, pc.Restore(t.Context(), protocol.Restore{Policy: theirs.Bytes})); r.policy().Header != theirs.Header {
		t.Errorf("it has signed policy %d", r.policy().Serial)
	}
}

// gossipFrom has a host hear of a policy from a peer, as its daemon would.
func (h *host) gossipFrom(p *policy.Signed) {
	peer, addr := gossip.New(p, gossip.Confirmed, nil, time.Now()), netip.MustParseAddr("10.42.9.9")
	var a *agent.Agent
	tell := func(out gossip.Output) {
		for _, m := range out.Send {
			a.Hear(addr, m.Body)
		}
	}
	a = agent.New(agent.Options{Gate: new(agent.Gate), Dir: statedir.Dir(h.file("state")), Log: h.rig.log, Daemon: gossiping{h, func(m gossip.Message) {
		tell(peer.Handle(m, time.Now()))
	}}})
	tell(peer.Met(addr))
	h.stop = background(h.rig.t, a.Run)
}

type gossiping struct {
	*host
	send func(gossip.Message)
}

func (g gossiping) Send(_ context.Context, messages []gossip.Message) {
	for _, m := range messages {
		g.send(m)
	}
}

func TestALighthouseBringsItsAuthorityWhatAnotherCopyHasRevoked(t *testing.T) {
	t.Parallel()
	for name, theirs := range map[string][]string{"the same serial": {"y"}, "a higher one": {"y", "z"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t).serve()
			north, x, y := r.lighthouse(), r.add("x"), r.add("y")
			r.add("z")
			p := r.policy()
			rival := p.Policy
			for _, name := range theirs {
				rival.Blocklist = append(rival.Blocklist, query(r, func(tx *store.Tx) ([]*store.Host, error) { return tx.HostsNamed(name) })[0].Current.Fingerprint)
			}
			slices.Sort(rival.Blocklist)
			signed, err := policy.Sign(rival, p.Serial+uint64(len(theirs)), r.fleetKey())
			check(t, err)
			r.run("revoke", "x")
			north.stop()
			north.gossipFrom(signed)
			north.await("given both revocations", func() bool {
				p := north.current.Load().state.Policy
				return p.Blocks(x.cert()) && p.Blocks(y.cert())
			})
		})
	}
}

func (r *rig) fleetKey() ed25519.PrivateKey {
	f, err := locate(r.command())
	check(r.t, err)
	keys, _, err := f.keys()
	check(r.t, err)
	return keys.Signing
}
