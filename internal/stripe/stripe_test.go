package stripe

import (
	"testing"
	"time"

	"laneway/internal/mono"
)

const ms = time.Millisecond

// network has eight lanes, which are dealt in turn to some equal bottlenecks. Each of those carries all it can while a lane uses it.
type network struct {
	bottlenecks, transfers int
	policers               bool
	// alike makes probes take all the queues for one.
	alike bool
	// roomy makes the hosts the limit, and no path.
	roomy bool
	// stalls makes TCP send nothing for 150 ms, each time that lanes are left out.
	stalls bool
}

// run returns how many lanes were striped over for most of a minute, and the mean share of the bottlenecks that were used.
func (n network) run() (usual int, filled float64) {
	const lanes, steps = 8, 6000
	var p Policy
	var sent [1 + lanes]uint64
	var stalled time.Duration // until this step
	var seen [1 + lanes]int
	queue := func(a, b int) bool { return !n.policers && !n.roomy && (n.alike || a%n.bottlenecks == b%n.bottlenecks) }
	for step := range time.Duration(steps) {
		var all []Lane
		for i := 1; i <= lanes; i++ {
			all = append(all, Lane{Number: i, Transfers: min(1, n.transfers/i), Sent: 1 + sent[i], Policed: n.policers, Limited: !n.roomy, Idle: step < stalled})
		}
		plan := p.Choose(all, queue, 10*ms, mono.Start.Add(step*10*ms))
		if n.stalls && plan.Merges != nil {
			stalled = step + 15
		}
		users, striped := map[int][]int{}, 0
		for i := 1; i <= lanes; i++ {
			if plan.Striped[i] {
				striped++
			}
			if plan.Striped[i] || i <= n.transfers {
				users[i%n.bottlenecks] = append(users[i%n.bottlenecks], i)
			}
		}
		for _, sharing := range users {
			for _, i := range sharing {
				if step >= stalled {
					sent[i] += uint64(840 / len(sharing))
				}
			}
		}
		filled += float64(len(users)) / float64(n.bottlenecks) / steps
		if seen[striped]++; seen[striped] > steps*9/10 {
			usual = striped
		}
	}
	if seen[usual] <= steps*9/10 {
		return -1, filled
	}
	return usual, filled
}

func TestOneLaneIsKeptForEachBottleneck(t *testing.T) {
	for n, want := range map[network]int{
		{bottlenecks: 8, transfers: 1}:                 8,
		{bottlenecks: 8, transfers: 1, alike: true}:    8,
		{bottlenecks: 1, transfers: 1, roomy: true}:    0,
		{bottlenecks: 3, transfers: 2}:                 3,
		{bottlenecks: 3, transfers: 3}:                 0,
		{bottlenecks: 1, transfers: 1}:                 0,
		{bottlenecks: 1, transfers: 1, policers: true}: 0,
		{bottlenecks: 1, transfers: 3, policers: true}: 0,
		{bottlenecks: 8, transfers: 1, policers: true}: 8,
		{bottlenecks: 8, transfers: 3, policers: true}: 8,
	} {
		if got, filled := n.run(); got != want || filled < 0.98 {
			t.Errorf("%+v: %d lanes were striped over, want %d; they filled %.2f", n, got, want, filled)
		}
	}
}

func TestAStallIsNotTakenForASecondPolicer(t *testing.T) {
	if got, _ := (network{bottlenecks: 1, transfers: 1, policers: true, stalls: true}).run(); got != 0 {
		t.Errorf("%d lanes were striped over", got)
	}
}

func TestFloorNeverExceedsWhatBBRRemembersUntilItForgets(t *testing.T) {
	var f Floor
	transfer := Transfer{MinRTT: 3 * ms, RTT: ms, Needed: 24 * ms, Striped: true}
	for now := mono.Start; f.Lag != transfer.Needed; now = f.Due {
		f.Update(transfer, now)
		if age := now.Sub(mono.Start); age < 9*time.Second && f.Lag != 2*ms || age >= minRTTLife {
			t.Fatalf("after %v the floor is %v", age, f.Lag)
		}
	}
}

func TestFloorLastsOnlyWhileItGains(t *testing.T) {
	for transfer, want := range map[Transfer]time.Duration{
		{MinRTT: 30 * ms, Needed: 24 * ms, Striped: true, Gains: true}: 24 * ms,
		{MinRTT: 30 * ms, Needed: 24 * ms, Striped: true}:              0,
		{MinRTT: 30 * ms, Needed: 24 * ms}:                             0,
		{Needed: 24 * ms, Striped: true, Gains: true}:                  0,
	} {
		var f Floor
		for now := mono.Start; now < mono.Start.Add(3*time.Second); now = f.Due {
			f.Update(transfer, now)
		}
		if f.Lag != want {
			t.Errorf("%+v has a floor of %v, want %v", transfer, f.Lag, want)
		}
	}
}

func TestABlindVerdictEndsWhenGoodputCollapses(t *testing.T) {
	var p Policy
	sent, now := uint64(1), mono.Start
	run := func(length time.Duration, datagrams uint64) {
		for end := now.Add(length); now < end; now, sent = now.Add(10*ms), sent+datagrams {
			lanes := []Lane{{Number: 1, Transfers: 1, Sent: sent, Policed: true, Limited: true}, {Number: 2, Sent: 1, Policed: true}}
			if p.Choose(lanes, func(_, _ int) bool { return false }, 10*ms, now); datagrams < 10 && !p.Blind() {
				return
			}
		}
	}
	if run(40*time.Second, 84); !p.Blind() {
		t.Fatal("the lanes are not taken to share a policer")
	}
	if run(3*time.Second, 2); p.Blind() {
		t.Error("the verdict stands")
	}
}
