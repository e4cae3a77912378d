package gossip

import (
	"testing"
	"time"

	"laneway/internal/fleet/policy/policytest"
)

// loseBlocks is a path that carries only small datagrams.
func loseBlocks(_ int, body []byte) {
	if body[0] == kindBlock {
		body[0] = 0
	}
}

func TestAHostAdmitsNobodyWhileALighthouseOffersANewerPolicy(t *testing.T) {
	for _, freshness := range []Freshness{Starting, Confirmed} {
		fleet, n := policytest.New(), newNetwork(1)
		n.add(fleet.Policy(2, 600), Confirmed)
		host := n.add(fleet.Policy(1, 0), freshness, addr(0))
		n.alter = loseBlocks
		n.meet(0, 1)
		for i := range 2 * time.Minute / step {
			if n.run(step); !host.Holds() {
				t.Fatalf("after %v the host admits peers under the old policy", i*step)
			}
		}
		n.loss = 1
		if n.run(time.Minute); host.Holds() != (freshness == Starting) {
			t.Errorf("once the lighthouse has gone, a host that had freshness %d holds: %t", freshness, host.Holds())
		}
	}
}

func TestAHostThatGivesUpOnANewerPolicySaysSo(t *testing.T) {
	fleet, n := policytest.New(), newNetwork(1)
	n.add(fleet.Policy(2, 600), Confirmed)
	host := n.add(fleet.Policy(1, 0), Confirmed)
	n.alter = loseBlocks
	n.meet(0, 1)
	if n.run(2 * MaxHold); host.Holds() || host.Freshness() != Unconfirmed {
		t.Errorf("its freshness is %d", host.Freshness())
	}
	n.alter = nil
	n.meet(0, 1)
	if n.run(time.Second); host.Serial() != 2 || host.Freshness() != Confirmed {
		t.Errorf("it has policy %d, and freshness %d", host.Serial(), host.Freshness())
	}
}
