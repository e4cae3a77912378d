package firewall

import (
	"testing"

	"laneway/internal/handover"
)

// 0.2.0 does not hand its seed over, so other buckets fill up.
func TestATableThreeQuartersFullIsInheritedWhole(t *testing.T) {
	inheritTable(t, 3, func(*Firewall) handover.ConnTable { return handover.ConnTable{} })
}

func TestAFullTableIsInheritedWhole(t *testing.T) {
	for _, quarters := range []int{4, 8} {
		inheritTable(t, quarters, (*Firewall).SaveTable)
	}
}

func inheritTable(t *testing.T, quarters int, shape func(*Firewall) handover.ConnTable) {
	const buckets = 128
	flows := shardCount * buckets * ways * quarters / 4
	r := newRig(t, plainHost, outboundOnly)
	r.flows.limit = buckets
	r.open(web, build(t, "udp 10.0.0.1:1 10.0.0.2:2"), 0, flows, true)
	saved := r.Save(r.now)
	for range 5 {
		next := newRig(t, plainHost, outboundOnly)
		next.flows.limit = buckets
		next.InheritTable(shape(r.Firewall))
		if next.Inherit(saved, r.now); next.flows.size() != len(saved) || len(next.Save(r.now)) != len(saved) {
			t.Fatalf("%d of %d flows were inherited", next.flows.size(), len(saved))
		}
	}
}
