package lanes

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/candidates"
	"laneway/internal/mono"
	"laneway/internal/plane"
)

func TestLateStepsLengthenTimeoutsOnlyAtAHostWithManyPeers(t *testing.T) {
	const late = 400 * time.Millisecond
	tunnel, err := plane.New(plane.Config{NewIO: func() plane.IO { return sink{} }}).AddTunnel(
		plane.TunnelSpec{LocalIndex: 1, Addrs: []netip.Addr{netip.IPv6Loopback()}}, mono.Start)
	if err != nil {
		t.Fatal(err)
	}
	lagAfter := func(peers int) (lag time.Duration) {
		h := new(host)
		for range peers {
			en := env{paths: new(candidates.Set), host: &shard{host: h}, tunnel: tunnel.Lanes(), nextTick: mono.Start}
			en.reviewDelay(mono.Start.Add(late))
			lag = en.delay.lag
		}
		return lag
	}
	if few, many := lagAfter(4), lagAfter(200); few != 0 || many < late {
		t.Errorf("timeouts grow by %v with 4 peers, and by %v with 200", few, many)
	}
}
