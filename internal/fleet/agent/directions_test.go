package agent

import (
	"bytes"
	"log/slog"
	"net"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/pki"
	"laneway/internal/wire"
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
		"0.2.0's policy":  {fleet.Policy(1, 0).Query(north), true},
		"a forged header": {append(own.Key[:], policytest.New().Policy(1, 0).Append(nil)...), false},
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

func TestAHostAsksEachLighthouseForItsOwnGrantUnderAnyPolicy(t *testing.T) {
	fleet := policytest.New()
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	own := netip.MustParseAddr("10.0.0.1") // that of a fakeDaemon
	p := fleet.Policy(1, 0).Policy
	p.Rules.Lighthouses = []policy.Lighthouse{{Addr: own, Remotes: []config.HostPort{{Host: "127.0.0.1", Port: socket.LocalAddr().(*net.UDPAddr).AddrPort().Port()}}}}
	next := func(serial uint64) *policy.Signed {
		signed, err := policy.Sign(p, serial, fleet.Key)
		if err != nil {
			t.Fatal(err)
		}
		p.Grants = policy.Grants{own: {{Name: "north", At: int64(serial)}}}
		p.SignDirections(fleet.Key)
		return signed
	}
	released, earlier, newest := next(1), next(2), next(3) // the first has no directions

	lighthouse := New(Options{Daemon: &fakeDaemon{state: joinedUnder(t, newest)}, Gate: new(Gate), Log: slog.New(slog.DiscardHandler)})
	lighthouse.updateNode(gossip.New(newest, gossip.Waiting, nil, time.Now()))
	if lighthouse.Direct(newest.Query(own)) != nil {
		t.Error("a host with the same policy is answered")
	}
	go func() {
		for b := make([]byte, 2*wire.MaxDirections); ; {
			n, from, err := socket.ReadFrom(b)
			if err != nil {
				return
			}
			_, _ = socket.WriteTo(wire.DirectionsAnswer(lighthouse.Direct(wire.ParseDirectionsQuery(b[:n]))), from) // the test fails without it
		}
	}()
	for _, held := range []*policy.Signed{released, earlier} {
		var found policy.Directions
		for try := 0; try < 10 && len(found.Grants) == 0; try++ {
			found = joinedUnder(t, held).ask(t.Context(), config.Default(), nil, func(netip.Addr) bool { return false })
		}
		if !reflect.DeepEqual(found.Grants, newest.Grants) {
			t.Errorf("under policy %d a host is told %+v", held.Serial, found)
		}
	}
}
