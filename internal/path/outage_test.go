package path_test

import (
	"testing"

	"laneway/internal/mono"
	"laneway/internal/path"
)

// A NAT keeps out all probes on a path until the peer opens it.
func TestProbesLostBeforeAnythingAnsweredDoNotMakeASpareLossy(t *testing.T) {
	probes := path.Probes{Record: new(path.Record)}
	spare, now := &path.Path{}, mono.Start
	spare.RTT.Sample(roundTrip)
	var last uint32
	for range 6 {
		last, now = probes.NextID(), now.Add(200*ms)
		probes.Add(path.Probe{Path: spare, Sent: now, Left: now})
	}
	now = now.Add(roundTrip)
	probes.Answer(last, 0, now, now)
	if probes.Expire(now); spare.State(now) != path.Active {
		t.Errorf("the only path that has answered is %v", spare.State(now))
	}
}
