package gossip

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
)

// The newcomer may have been revoked since, unknown to both.
func TestALighthouseThatListensTakesNoNewcomersWordForItself(t *testing.T) {
	fleet, n := policytest.New(), newNetwork(1)
	withVoters := func(serial uint64, voters ...netip.Addr) *policy.Signed {
		p := fleet.Policy(serial, 0).Policy
		p.Quorum = policy.Quorum{voters}
		signed, err := policy.Sign(p, serial, fleet.Key)
		if err != nil {
			t.Fatal(err)
		}
		return signed
	}
	shut := n.add(withVoters(1, addr(0), addr(8), addr(9)), Starting, addr(8), addr(9))
	shut.role.IsLighthouse, shut.role.Own = true, []netip.Addr{addr(0)}
	n.add(withVoters(2, addr(0), addr(1), addr(8), addr(9)), Confirmed, addr(0))
	n.run(2 * MaxHold)
	n.meet(0, 1)
	if n.run(time.Second); shut.Serial() != 2 {
		t.Fatal("it has not fetched the policy")
	}
	shut.role.Lighthouses = append(shut.role.Lighthouses, addr(1))
	if n.run(time.Minute); shut.Freshness() != Waiting || shut.Lacks() != 1 {
		t.Errorf("it has freshness %d, and lacks %d", shut.Freshness(), shut.Lacks())
	}
}
