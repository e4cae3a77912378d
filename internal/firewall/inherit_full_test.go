package firewall

import "testing"

// The successor hashes with another seed, so other buckets fill up.
func TestATableThreeQuartersFullIsInheritedWhole(t *testing.T) {
	const buckets, flows = 128, shardCount * 128 * ways * 3 / 4
	r := newRig(t, plainHost, outboundOnly)
	r.flows.limit = buckets
	r.open(web, build(t, "udp 10.0.0.1:1 10.0.0.2:2"), 0, flows, true)
	saved := r.Save(r.now)
	for range 5 {
		next := newRig(t, plainHost, outboundOnly)
		next.flows.limit = buckets
		if next.Inherit(saved, r.now); next.flows.size() != len(saved) {
			t.Errorf("%d of %d flows were inherited", next.flows.size(), len(saved))
		}
	}
}
