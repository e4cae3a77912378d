package shape

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
)

func TestAFloodLeavesRoomAndTurnsForOthers(t *testing.T) {
	const size = 1000
	flooded, other := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
	var one Flow[string]
	for name, c := range map[string]struct {
		flow    func() *Flow[string]
		lightTo netip.Addr
	}{
		"of one flow, for another flow":  {func() *Flow[string] { return &one }, flooded},
		"of new flows, for another peer": {func() *Flow[string] { return new(Flow[string]) }, other},
	} {
		q, now := newQueue[string](8e6, smooth), mono.Start
		pop := func() string { return q.pop(now, func(b string) (string, int) { return b, 0 }).first }
		for q.Push(flooded, c.flow(), qos.Normal, "flood", size, mono.Never, now) != mono.Never {
			if q.held > 3*minRoom {
				t.Fatalf("a flood %s is not bounded", name)
			}
		}
		var light Flow[string]
		for range 100 {
			now = now.Add(time.Millisecond)
			for range 2 {
				pop()
				q.Push(flooded, c.flow(), qos.Normal, "flood", size, mono.Never, now)
			}
			if q.Push(c.lightTo, &light, qos.Normal, "light", size/10, mono.Never, now) == mono.Never || pop() != "light" {
				t.Fatalf("a flood %s held up a light flow", name)
			}
		}
		if !q.Full(now) || q.Full(now.Add(2*time.Second)) {
			t.Errorf("a flood %s did not make the queue full for a while", name)
		}
	}
}
