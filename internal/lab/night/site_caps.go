package night

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"laneway/internal/lab/night/plan"
)

// CapUse is how a burst's busiest trunk kept to its cap, in shares of that.
type CapUse struct {
	// Early is of the third second, Late of the third after the peak's faults, and Most of the fullest 5 s on any trunk.
	Late  float64 `json:"late"`
	Early float64 `json:"early"`
	Most  float64 `json:"most"`
}

// setSiteCaps publishes rules with a cap between each two sites.
func (f *farm) setSiteCaps(ctx context.Context) error {
	if f.SiteCap == 0 {
		return nil
	}
	rules := "lighthouses:\n"
	for site := range f.Farm.Sites {
		l := f.first(site, plan.Lighthouse)
		rules += fmt.Sprintf("  %s: %q\n", l, l.machine.Endpoint())
	}
	rules += "relays: []\ntrunks:\n"
	for _, t := range f.Farm.Trunks() {
		if t.From != t.To {
			rules += fmt.Sprintf("  - {from: site-%d, to: site-%d, rate: %.0f kbit/s}\n", t.From, t.To, f.SiteCap*f.Farm.Capacity(t)/1e3)
		}
	}
	path := filepath.Join(f.lab.Dir, "rules.yml")
	if err := os.WriteFile(path, []byte(rules), 0o600); err != nil {
		return err
	}
	_, err := f.runFleet(ctx, "policy", path)
	return err
}

func (f *farm) capUse(uses map[plan.Trunk]Series) *CapUse {
	if f.SiteCap == 0 {
		return nil
	}
	use := new(CapUse)
	for _, s := range uses {
		use.Early = max(use.Early, s.mean(2*time.Second, 3*time.Second)/f.SiteCap)
		use.Late = max(use.Late, s.mean(f.peak()+2*time.Second, f.peak()+3*time.Second)/f.SiteCap)
		for _, at := range s.At {
			end := time.Duration(at * float64(time.Second))
			use.Most = max(use.Most, s.mean(end-5*time.Second, end)/f.SiteCap)
		}
	}
	return use
}

func capRow() row {
	return row{"Of the cap: early/late/most, %", false, func(p Phase) string {
		return fmt.Sprintf("%.0f/%.0f/%.0f", 100*p.Cap.Early, 100*p.Cap.Late, 100*p.Cap.Most)
	}}
}
