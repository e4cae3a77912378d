package drill

import (
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	"laneway/internal/lab/chaos"
	"laneway/internal/lab/traffic"
)

// Summary is a drill's figures, beside its verdicts.
type Summary struct {
	Hosts    int   `json:"hosts"`
	Machines int   `json:"machines"`
	Files    int   `json:"files"`
	Bytes    int64 `json:"bytes"`
	// Waits holds the times to meet at each stage, and the longest silence of each UDP flow in each fault.
	Waits []Wait `json:"waits"`
	// Unaided is the waits that no Laneway host could have shortened, which are not judged.
	Unaided traffic.Percentiles `json:"unaided"`
	// Largest is the Laneway host with the most lanes.
	Largest Cost `json:"largest"`
}

// Wait summarises one kind of delay, among the pairs with so many Laneway ends.
type Wait struct {
	What        string `json:"what"`
	LanewayEnds int    `json:"laneway_ends"`
	traffic.Percentiles
	Never int `json:"never"`
}

func summarise(plan *Plan, all *Record) Summary {
	s := Summary{Hosts: len(plan.Hosts), Machines: len(plan.Machines), Files: len(all.Transfers)}
	for _, t := range all.Transfers {
		s.Bytes += t.Received
	}
	for _, c := range all.Costs {
		if c.Lanes > s.Largest.Lanes {
			s.Largest = c
		}
	}
	ours := map[string]int{}
	for _, h := range plan.Hosts {
		if h.Laneway {
			ours[h.Name] = 1
		}
	}
	var samples [3][]time.Duration
	sample := func(p chaos.Pair, d time.Duration) {
		ends := ours[p.From] + ours[p.To]
		samples[ends] = append(samples[ends], d)
	}
	flush := func(what string, zeroIsNever bool) {
		for ends, times := range slices.Backward(samples[:]) {
			answered := slices.DeleteFunc(slices.Clone(times), func(d time.Duration) bool { return zeroIsNever && d == 0 })
			if len(times) > 0 {
				s.Waits = append(s.Waits, Wait{What: what, LanewayEnds: ends, Percentiles: traffic.Summarise(answered), Never: len(times) - len(answered)})
			}
		}
		clear(samples[:])
	}
	for _, stage := range []Stage{AtStart, AfterRestart, AtEnd} {
		for _, m := range all.Meetings {
			if m.Stage == stage {
				sample(m.Pair, m.Took)
			}
		}
		flush("first answer "+string(stage), true)
	}
	for _, f := range plan.Faults {
		// A dead lighthouse overlaps other faults, whose silences would be counted as its own.
		if f.Kind != Lighthouse {
			for _, d := range all.Datagrams {
				sample(d.Pair, longestGap(d, plan.WarmUp+f.At, f.For))
			}
			flush("UDP silence in "+f.String(), false)
		}
	}
	return s
}

// longestGap returns the longest listed silence that overlaps a time, or 0.
func longestGap(d chaos.Datagrams, at, length time.Duration) (longest time.Duration) {
	for _, g := range d.Long {
		if from := d.At + g.At; from < at+length && from+g.Length > at {
			longest = max(longest, g.Length)
		}
	}
	return longest
}

// Print writes the summary as a table.
func (s Summary) Print(w io.Writer) error {
	fmt.Fprintf(w, "%d hosts on %d machines pulled %d files, %.1f GB in all\n", s.Hosts, s.Machines, s.Files, float64(s.Bytes)/1e9)
	if c := s.Largest; c.Lanes > 0 {
		fmt.Fprintf(w, "%s ended with %d peers and %d lanes, in %.0f MB\n", c.Host, c.Peers, c.Lanes, float64(c.RSS)/1e6)
	}
	if u := s.Unaided; u.Count > 0 {
		fmt.Fprintf(w, "not judged: %d connections that Nebula opened during a blackhole waited up to %.1f s\n", u.Count, u.Max.Seconds())
	}
	table := tabwriter.NewWriter(w, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "\nseconds; a silence under 0.2 counts as 0\tpairs\tcount\tmedian\tp99\tworst\tnever")
	for _, wait := range s.Waits {
		fmt.Fprintf(table, "%s\t%s\t%d\t%.2f\t%.2f\t%.2f\t%d\n", wait.What, [...]string{"Nebula", "mixed", "Laneway"}[wait.LanewayEnds],
			wait.Count, wait.P50.Seconds(), wait.P99.Seconds(), wait.Max.Seconds(), wait.Never)
	}
	fmt.Fprintln(table)
	return table.Flush()
}
