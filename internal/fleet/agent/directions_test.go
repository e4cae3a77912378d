package agent

import (
	"bytes"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/pki"
)

func TestDirectionsAreAnsweredButAdmitNobody(t *testing.T) {
	fleet, west := policytest.New(), south.Next()
	naming := func(by policytest.Fleet, changed int64, lighthouse netip.Addr) policy.Policy {
		p := by.Policy(1, 0).Policy
		p.Authorities = []config.HostPort{{Host: lighthouse.String(), Port: 4243}}
		p.Rules.Lighthouses = []policy.Lighthouse{{Addr: lighthouse, Remotes: []config.HostPort{{Host: "192.0.2.1", Port: 4242}}}}
		p.Rules.Changed = time.Unix(changed, 0)
		p.SignDirections(by.Key)
		return p
	}
	own, err := policy.Sign(naming(fleet, 2, north), 1, fleet.Key)
	if err != nil {
		t.Fatal(err)
	}
	later := naming(fleet, 3, west).Directions // west may have been revoked since
	for name, c := range map[string]struct {
		shown   []byte
		answers bool
	}{
		"later rules":     {later, true},
		"earlier rules":   {naming(fleet, 1, west).Directions, true},
		"its own":         {own.Directions, false},
		"another fleet's": {naming(policytest.New(), 3, west).Directions, false},
		"a forgery":       {bytes.Replace(naming(fleet, 3, south).Directions, []byte(south.String()), []byte(west.String()), 1), false},
		"a part":          {later[:40], false},
	} {
		a := New(Options{Daemon: &fakeDaemon{state: joinedUnder(t, own)}, Gate: new(Gate), Log: slog.New(slog.DiscardHandler)})
		node := gossip.New(own, gossip.Waiting, nil, time.Now())
		a.updateNode(node)
		answers := bytes.Equal(a.Direct(c.shown), own.Directions)
		a.updateNode(node)
		if admits := a.Gate.Admit(&pki.Peer{Addrs: []netip.Addr{west}}) == nil; answers != c.answers || admits {
			t.Errorf("shown %s, it answers: %t, and admits west: %t", name, answers, admits)
		}
	}
}
