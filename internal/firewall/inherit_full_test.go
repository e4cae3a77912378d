package firewall

import (
	"fmt"
	"testing"

	"laneway/internal/knownbug"
)

// The successor hashes with another seed, so other buckets fill up.
func TestATableThreeQuartersFullIsInheritedWhole(t *testing.T) {
	if err := inheritTable(t, 3); err != nil {
		t.Error(err)
	}
}

func TestAFullTableIsInheritedWhole(t *testing.T) {
	knownbug.Sometimes(t, "upgrade-evicts-firewall-flows", inheritTable(t, 4))
}

func inheritTable(t *testing.T, quarters int) error {
	const buckets = 128
	flows := shardCount * buckets * ways * quarters / 4
	r := newRig(t, plainHost, outboundOnly)
	r.flows.limit = buckets
	r.open(web, build(t, "udp 10.0.0.1:1 10.0.0.2:2"), 0, flows, true)
	saved := r.Save(r.now)
	for range 5 {
		next := newRig(t, plainHost, outboundOnly)
		next.flows.limit = buckets
		if next.Inherit(saved, r.now); next.flows.size() != len(saved) {
			return fmt.Errorf("%d of %d flows were inherited", next.flows.size(), len(saved))
		}
	}
	return nil
}
