package agent

import (
	"bytes"
	"encoding/hex"
	"log/slog"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
)

func TestAPolicyFromAnOldDatabaseOnlyRevokesUntilTheAuthorityHasSeenTheHosts(t *testing.T) {
	fleet, retired, now := policytest.New(), policytest.New().CA.Cert, time.Now()
	sign := func(serial uint64, edit func(*policy.Policy)) *policy.Signed {
		p := policy.Policy{
			CAs: pki.EncodeCerts(fleet.CA.Cert), Lineage: []string{pki.Fingerprint(retired), pki.Fingerprint(fleet.CA.Cert)},
			Rules: policy.Rules{Changed: now}, Blocklist: []string{"b", "c"}, Authorities: []config.HostPort{{Host: "moved", Port: uint16(serial)}},
			Expelled: []policy.Expulsion{{Key: "0a", At: now.Unix()}}, Dropped: policy.Drops{"theirs": now},
		}
		p.Added = map[string]time.Time{"back": now.Add(time.Second)}
		edit(&p)
		signed, err := policy.Sign(p, serial, fleet.Key)
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
	own := sign(5, func(p *policy.Policy) {
		p.Blocklist = []string{"a", "b"}
		p.Expelled = append(p.Expelled, policy.Expulsion{Key: "0b", At: fleet.CA.Cert.NotBefore().Unix() - 1})
		p.Dropped["back"] = now
		p.Revocations.AddLapse(now)
		p.Revocations.AddLapse(now.Add(time.Hour))
	})
	for name, edit := range map[string]func(*policy.Policy){
		"":                  func(*policy.Policy) {},
		"older rules":       func(p *policy.Policy) { p.Rules.Changed = now.Add(-time.Second) },
		"a retired CA":      func(p *policy.Policy) { p.CAs += pki.EncodeCerts(retired) },
		"a forgotten CA":    func(p *policy.Policy) { p.Lineage = p.Lineage[:1] },
		"a lost expulsion":  func(p *policy.Policy) { p.Expelled = nil },
		"a lost drop":       func(p *policy.Policy) { p.Dropped = nil },
		"a lost revocation": func(p *policy.Policy) { p.Blocklist = []string{"c"} },
	} {
		d, next := &fakeDaemon{state: joinedUnder(t, own)}, sign(6, edit)
		a, update := New(Options{Daemon: d, Gate: new(Gate), Log: slog.New(slog.DiscardHandler)}), &protocol.Update{Policy: next.Bytes}
		_, err := a.take(t.Context(), update, nil)
		if got := slices.Sorted(slices.Values(d.state.Revoked())); (d.state.Policy.Serial == 6) != (name == "") || !slices.Equal(got, []string{"a", "b", "c"}) {
			t.Errorf("after gossip with %q, the host has policy %d and refuses %v: %v", name, d.state.Policy.Serial, got, err)
		}
		if !slices.Contains(a.authorities(), next.Authorities[0]) {
			t.Errorf("after gossip with %q, the host calls only %v", name, a.authorities())
		}
		if _, err := a.take(t.Context(), update, d.state.Policy); err != nil || d.state.Policy.Serial != 6 {
			t.Errorf("the authority's own answer with %q is refused: %v", name, err)
		}
	}
}

func TestAPolicyThatStillRevokesAKeyNeedNotExpelItsMachine(t *testing.T) {
	fleet, key := policytest.New(), bytes.Repeat([]byte{7}, 32)
	inForce, next := fleet.Policy(1, 0), fleet.Policy(2, 0)
	inForce.Expelled = []policy.Expulsion{{Key: hex.EncodeToString(key), At: time.Now().Unix()}}
	next.Lineage = []string{pki.Fingerprint(fleet.CA.Cert)}
	for _, revoked := range [][]byte{key, make([]byte, 32)} {
		next.Revocations.Keys = revoked[:policy.KeyPrefixLen]
		if err := checkFollows(inForce, next, time.Now()); (err == nil) != bytes.Equal(revoked, key) {
			t.Errorf("a policy that revokes %x gives %v", revoked, err)
		}
	}
}

func TestGossipUndoesNoDemotion(t *testing.T) {
	fleet, c := policytest.New(), pkitest.NewCA("ca").Peer(pkitest.Host{Name: "web", Networks: []string{"10.0.0.2/24"}, Groups: []string{"admin"}}).Cert
	grant := func(after int64, groups ...string) policy.Grants {
		return policy.Grants{c.Networks()[0].Addr(): {{Name: "web", Groups: groups, At: c.NotBefore().Unix() + after}}}
	}
	sign := func(serial uint64, p policy.Policy) *policy.Signed {
		p.CAs, p.Lineage = pki.EncodeCerts(fleet.CA.Cert), []string{c.Issuer()}
		signed, err := policy.Sign(p, serial, fleet.Key)
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
	for name, last := range map[string]struct {
		policy.Policy
		refused bool
	}{
		"no grant":       {policy.Policy{}, true},
		"an earlier one": {policy.Policy{Grants: grant(1, "admin")}, true},
		"a later one":    {policy.Policy{Grants: grant(3, "admin")}, false},
		"a sound key":    {policy.Policy{Successors: []string{hex.EncodeToString(c.PublicKey())}}, false},
	} {
		joined := joinedUnder(t, sign(1, policy.Policy{}))
		d := &fakeDaemon{state: joined}
		a := New(Options{Daemon: d, Gate: new(Gate), Log: slog.New(slog.DiscardHandler)})
		for i, p := range []policy.Policy{{Grants: grant(2)}, {}, last.Policy} {
			if _, err := a.take(t.Context(), &protocol.Update{Policy: sign(uint64(2+i), p).Bytes}, nil); err != nil {
				t.Fatal(err)
			}
		}
		stored, err := Decode(d.state.Encode())
		if err != nil || d.state.Expels(c) != last.refused || joined.Keep(stored).Expels(c) != last.refused {
			t.Fatalf("after a policy with %s, the certificate is refused: %t, or that is not stored: %v", name, d.state.Expels(c), err)
		}
		if a.dropKeptGrants(t.Context()); d.state.Expels(c) {
			t.Errorf("with %s, the refusal outlasts the authority's word", name)
		}
	}
}
