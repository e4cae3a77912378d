package night

import (
	"testing"
	"time"

	"laneway/internal/lab/night/plan"
)

// Each filer has 20 callers that wait for their cores, and has just taken their uploads. That is no crowd for the transfers between filers.
func TestFilersAreNotHeldBackByLateCallers(t *testing.T) {
	t.Parallel()
	n := &Night{Farm: plan.Small(1), Phases: []plan.Phase{plan.Frames, plan.Caches}, Stripe: true, Wait: 100 * time.Millisecond}
	n.Rate, n.Length = 50e6, 4*time.Second
	caches := run(t, n)[1]
	t.Logf("%v for a limit of %v", caches.Last, caches.Limit)
	if caches.Last > caches.Limit*3/2 {
		t.Errorf("the caches took %v, for a limit of %v", caches.Last, caches.Limit)
	}
}
