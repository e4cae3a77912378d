package shape_test

import (
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/shape"
)

// A fast flow can keep the thread that releases it behind, so that its backlog never empties by itself.
func TestAFlowSoonStopsQueueingAtACapThatIsGone(t *testing.T) {
	var waiting shape.Waiting[int]
	var backlog *shape.Backlog[int]
	old, now := shape.Caps[int]{}.Update([]config.RateCap{{Rate: 1e9}})[0], mono.Start
	shape.Join(&backlog, old, now)
	waiting.Push(backlog, netip.Addr{}, 0, 1000, now)
	if !shape.Join(&backlog, nil, now) || backlog.Cap() != old {
		t.Error("the flow does not stay behind its backlog")
	}
	if shape.Join(&backlog, nil, now.Add(shape.Grace)) {
		t.Error("the flow goes on filling the old queue")
	}
}
