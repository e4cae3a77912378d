package pump

import (
	"testing"
	"time"

	"laneway/internal/mono"
)

func TestNothingSpinsUnderAQuotaOrOnCrowdedCores(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		rationed     bool
		stall, every time.Duration
		spins        bool
		workers      int
	}{
		"spare cores":              {false, ms, 2 * ms, true, 4},
		"a rare stall":             {false, 4 * ms, 100 * ms, true, 4},
		"a busy loop on each core": {false, 4 * ms, 8 * ms, false, 8},
		"a quota":                  {true, 0, ms, false, 4},
		"a quota that throttles":   {true, 50 * ms, 100 * ms, false, 4},
		"a parent's quota":         {false, 50 * ms, 100 * ms, false, 8},
	} {
		r, now := cpuBudget{allowance: allowance{4, c.rationed}}, mono.Now()
		for at := now.Add(-time.Second); at <= now; at = at.Add(c.every) {
			r.note(c.stall, at)
		}
		if workers := r.workers(now); workers != c.workers || r.workers(now.Add(maxDebt)) != 4 {
			t.Errorf("with %s there may be %d workers", name, workers)
		}
		if spins := r.spare(now); spins != c.spins {
			t.Errorf("with %s, spinning is %v", name, spins)
		}
	}
	if r := new(cpuBudget); r.spin(mono.Now().Add(-2 * maxSpin)) {
		t.Error("a spin does not end")
	}
}
