package nic

import (
	"context"
	"testing"
	"time"

	"laneway/internal/nstest"
)

func neverStale(ctx context.Context) { <-ctx.Done() }

// Each look causes the next event, so the flood never ends.
func TestAFloodOfChangesEarnsFewLooks(t *testing.T) {
	nstest.Enter(t)
	const span = time.Second
	ctx, cancel := context.WithTimeout(t.Context(), span)
	defer cancel()
	looks := 0
	Watch(ctx, 0, func(int) bool { return true }, neverStale, func() {
		nstest.Run(t, "ip route "+[]string{"add", "delete"}[looks%2]+" blackhole 192.0.2.0/24")
		looks++
	})
	if most := int((span+maxRest)/minRest) + 1; looks > most {
		t.Errorf("%d looks in %v, want at most %d", looks, span, most)
	}
}
