package gossip

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/fleet/policy/policytest"
)

// silence makes some hosts send no gossip, as one that has not joined.
func silence(hosts ...int) func(int, []byte) {
	return func(from int, body []byte) {
		if slices.Contains(hosts, from) {
			body[0] = 0
		}
	}
}

func TestAHostThatNobodyAnswersWaitsAndSaysForWhom(t *testing.T) {
	p, n := policytest.New().Policy(1, 0), newNetwork(1)
	n.add(p, Confirmed)
	host := n.add(p, Starting, addr(0))
	if n.run(time.Hour); !host.Holds() || host.Freshness() != Waiting || !slices.Equal(host.Awaited(), []netip.Addr{addr(0)}) {
		t.Errorf("it has freshness %d, and waits for %v", host.Freshness(), host.Awaited())
	}
	n.meet(0, 1)
	if n.run(time.Second); host.Holds() || host.Freshness() != Confirmed || host.Awaited() != nil {
		t.Error("a late answer does not count")
	}
}

// restartedSite has two lighthouses, of which the second has the newer policy and is out of reach, and a host.
func restartedSite() (n *network, lighthouse, host *Node) {
	fleet, n := policytest.New(), newNetwork(1)
	lighthouse = n.add(fleet.Policy(1, 0), Starting, addr(1))
	lighthouse.role.IsLighthouse = true
	n.add(fleet.Policy(2, 600), Starting, addr(0)).role.IsLighthouse = true
	host = n.add(fleet.Policy(1, 0), Starting, addr(0), addr(1))
	n.meet(2, 0)
	return n, lighthouse, host
}

func TestALighthouseConfirmsOnlyOnceItHasEveryOthersPolicy(t *testing.T) {
	n, lighthouse, host := restartedSite()
	if n.run(time.Minute); !lighthouse.Holds() || !host.Holds() {
		t.Fatal("the site admits peers under the old policy")
	}
	n.alter = loseBlocks
	n.meet(0, 1)
	n.run(time.Second)
	n.loss = 1
	if n.run(time.Minute); !lighthouse.Holds() || !host.Holds() {
		t.Fatal("a policy that was never fetched counts as compared")
	}
	n.alter, n.loss = nil, 0
	if n.run(4 * time.Second); host.Holds() || host.Serial() != 2 || host.Freshness() != Confirmed {
		t.Errorf("the host has policy %d, and freshness %d", host.Serial(), host.Freshness())
	}
}

func TestALighthouseThatIsToldToGoOnReleasesItsHostsUnconfirmed(t *testing.T) {
	n, lighthouse, host := restartedSite()
	n.run(time.Minute)
	lighthouse.role.AdmitUnconfirmed = true
	if n.run(3 * time.Second); host.Holds() || host.Freshness() != Unconfirmed || lighthouse.Freshness() != Unconfirmed {
		t.Errorf("the lighthouse has freshness %d, and the host %d", lighthouse.Freshness(), host.Freshness())
	}
}

func TestTheOnlyLighthouseGivesTheAuthorityTimeAndThenConfirms(t *testing.T) {
	p, n := policytest.New().Policy(1, 0), newNetwork(1)
	n.add(p, Starting).role.IsLighthouse = true
	host := n.add(p, Starting, addr(0))
	n.meet(0, 1)
	if n.run(MaxHold); !host.Holds() {
		t.Error("the authority had no time to start")
	}
	if n.run(2 * time.Second); host.Freshness() != Confirmed {
		t.Errorf("the host has freshness %d", host.Freshness())
	}
}

func TestALighthouseThatFollowsNoFleetIsNotWaitedForAndConfirmsNobody(t *testing.T) {
	p, n := policytest.New().Policy(1, 0), newNetwork(1)
	n.add(p, Confirmed)
	n.alter = silence(0)
	n.add(p, Starting, addr(0)).role.IsLighthouse = true
	n.add(p, Starting, addr(0))          // which has no other
	n.add(p, Starting, addr(0), addr(1)) // which does not reach the one that has joined
	for i := range 3 {
		n.meet(0, i+1)
	}
	n.run(MaxHold + step)
	for i, want := range []Freshness{Confirmed, Waiting, Waiting} {
		if got := n.nodes[i+1].Freshness(); got != want {
			t.Errorf("host %d has freshness %d, want %d", i+1, got, want)
		}
	}
}

func TestAPausedLighthouseDoesNotPassForOneThatFollowsNoFleet(t *testing.T) {
	n := newNetwork(1)
	host := n.add(policytest.New().Policy(1, 0), Waiting, addr(1))
	host.role.IsLighthouse = true
	for range 2 * outsiderPings {
		host.Pinged(addr(1), n.now)
	}
	if n.run(time.Minute); !host.Holds() {
		t.Error("one burst of answers has opened the gate")
	}
}

func TestALighthouseThatKnowsThatItIsBehindConfirmsNobody(t *testing.T) {
	for name, fallBehind := range map[string]func(*Node){
		"revoked":            func(n *Node) { n.role.ShutOut = true },
		"refused the newest": func(n *Node) { n.Refuse(2) },
	} {
		n, lighthouse, host := restartedSite()
		n.run(time.Second)
		lighthouse.Confirm()
		fallBehind(lighthouse)
		if n.run(time.Minute); !host.Holds() {
			t.Errorf("%s: its word counts", name)
		}
	}
}

func TestALighthouseOfTheFirstReleaseIsComparedButNotBelieved(t *testing.T) {
	p, n := policytest.New().Policy(1, 0), newNetwork(1)
	host := n.add(p, Starting, addr(1), addr(2))
	for i, want := range []Freshness{Waiting, Confirmed} {
		host.Handle(Message{Peer: addr(i + 1), Body: encode(kindAnnounce, announce{Header: p.Header})}, n.now)
		if n.run(time.Minute); host.Freshness() != want {
			t.Errorf("with %d of two answers, the host has freshness %d", i+1, host.Freshness())
		}
	}
}

func TestLighthousesWithEmptyDisksNeedOneThatRemembers(t *testing.T) {
	for _, blanks := range [][]bool{{true}, {true, true}, {true, false}} {
		p, n := policytest.New().Policy(1, 0), newNetwork(1)
		for i, blank := range blanks {
			node := n.add(p, Starting, []netip.Addr{addr(1 - i)}[:len(blanks)-1]...)
			node.role.IsLighthouse, node.role.Blank = true, blank
		}
		if len(blanks) == 2 {
			n.meet(0, 1)
		}
		n.run(time.Minute)
		for i, node := range n.nodes {
			if node.Holds() == slices.Contains(blanks, false) {
				t.Errorf("of the empty disks %v, lighthouse %d has freshness %d", blanks, i, node.Freshness())
			}
		}
	}
}
