package report

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"laneway/internal/fleet/summary"
	"laneway/internal/units"
)

const (
	// maxOfKind bounds the findings of one check. The tables have the rest.
	maxOfKind = 6
	// notableLoss is as in the verdict. A pair's loss counts only if it has notableShare of all the bytes.
	notableLoss, notableShare = 0.02, 0.01
	// leastTail is about how well a host knows when it went quiet.
	leastTail = 5 * time.Second
	maxNamed  = 5
)

func (r *Report) findings() []Finding {
	var dead, slow []Finding
	for _, p := range r.Pairs {
		const trace = "find the link that carries those ports, as with a UDP traceroute from and to them"
		if f := p.Dead; f != nil {
			dead = append(dead, Finding{"dead_paths", fmt.Sprintf("%s, %s: traffic left a dead path %s, %s.",
				p.Name(), r.between(f.From, f.Until), times(p.DeadPaths), f.example()), trace})
		}
		if f := p.Slow; f != nil {
			slow = append(slow, Finding{"slow_paths", fmt.Sprintf("%s, %s: slow paths carried %s where the others carried %s. They had %s of the port pairs in use, %s.",
				p.Name(), r.between(f.From, f.Until), units.Rate(f.Rate), units.Rate(f.UsualRate), Percent(f.Share), f.example()), trace})
		}
	}
	return append([]Finding{}, slices.Concat(first(dead), first(slow), r.overload(), r.loss(), r.tail(), r.silence())...)
}

func first(all []Finding) []Finding { return all[:min(len(all), maxOfKind)] }

func times(n float64) string {
	if n < 1.5 {
		return "once"
	}
	return fmt.Sprintf("%.0f times", n)
}

func (f *Fault) example() string {
	last := f.Examples[len(f.Examples)-1]
	return fmt.Sprintf("such as %s at %s", last.Ports, last.Host)
}

func (r *Report) overload() []Finding {
	if len(r.Overloaded) == 0 {
		return nil
	}
	return []Finding{{
		"overloaded", "Short of CPU during transfers: " + some(r.Overloaded, func(o Overloaded) string {
			return fmt.Sprintf("%s (%s of %s, running %s late)", o.Name, Percent(o.ShortOfCPUSeconds/o.BusySeconds), units.Seconds(o.BusySeconds), units.Millis(o.LagMillis))
		}) + ".",
		"give the daemon there more cores or a higher priority (CPUWeight= in its unit), and run 'laneway doctor' to see that the offloads are on",
	}}
}

func (r *Report) loss() []Finding {
	least := notableShare * float64(r.Bytes())
	lossy := slices.DeleteFunc(slices.Clone(r.Pairs), func(p Pair) bool { return p.Loss < notableLoss || float64(p.Bytes) < least })
	if len(lossy) == 0 {
		return nil
	}
	slices.SortStableFunc(lossy, func(a, b Pair) int { return cmp.Compare(b.Loss, a.Loss) })
	return []Finding{{
		"loss", "Packets lost: " + some(lossy, func(p Pair) string { return Percent(p.Loss) + " from " + p.Name() }) + ".",
		"look for a faulty cable or port, a policer, or a short queue; 'laneway status PEER' during a transfer tells more",
	}}
}

// tail tells of the largest burst, if its last tenth of the hosts took a quarter of its time.
func (r *Report) tail() []Finding {
	var b Burst
	for _, burst := range r.Bursts {
		if burst.bytes > b.bytes {
			b = burst
		}
	}
	if b.Ninety.IsZero() {
		return nil
	}
	end, when := b.Last, units.Span(b.Last.Sub(b.Ninety))+" later"
	if b.StillBusy > 0 {
		end = b.end
		when = "was still busy " + units.Span(end.Sub(b.Ninety)) + " later"
	}
	if tail := end.Sub(b.Ninety); tail < leastTail || 4*tail < end.Sub(b.Start) {
		return nil
	}
	// A server is busy for as long as its last client is.
	together := slices.DeleteFunc(slices.Clone(b.LastHosts), func(s Straggler) bool { return !s.Quiet.IsZero() && end.Sub(s.Quiet) > leastTail })
	last := slices.MinFunc(together, func(a, b Straggler) int { return cmp.Compare(a.Bytes, b.Bytes) })
	return []Finding{{Check: "long_tail", Message: fmt.Sprintf("90%% of the hosts were quiet by %s, and the last %s. That was %s: %s.", r.Clock(b.Ninety), when, last.Name, last.Why)}}
}

func (r *Report) silence() (found []Finding) {
	for _, kind := range []struct {
		state State
		fix   string
	}{
		{Online, "upgrade those that run an older Laneway; with several authorities, pass the others' summaries with --with"},
		{Offline, ""},
		{NotJoined, ""},
	} {
		hosts := slices.DeleteFunc(slices.Clone(r.NotReporting), func(s Silent) bool { return s.State != kind.state })
		if len(hosts) > 0 {
			found = append(found, Finding{"not_reporting", fmt.Sprintf("Not reporting, and %s: %s.", kind.state, some(hosts, func(s Silent) string { return s.Name })), kind.fix})
		}
	}
	return found
}

func some[T any](all []T, name func(T) string) string {
	var names []string
	for _, one := range all[:min(len(all), maxNamed)] {
		names = append(names, name(one))
	}
	if more := len(all) - len(names); more > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), more)
	}
	return strings.Join(names, ", ")
}

// Bytes returns those of all pairs.
func (r *Report) Bytes() (sum uint64) {
	var all float64
	for _, p := range r.Pairs {
		all += float64(p.Bytes)
	}
	return count(all)
}

// Name is for people.
func (p Pair) Name() string { return p.From + " to " + p.To }

// MainLimit returns the one with the largest share, which is 0 if there was no transfer.
func (t Traffic) MainLimit() (main summary.Limit, share float64) {
	for limit := range summary.Limit(summary.NumLimits) {
		if t.Limits[limit] > share {
			main, share = limit, t.Limits[limit]
		}
	}
	return main, share
}

// Clock writes a time as finely as the report's length calls for.
func (r *Report) Clock(t time.Time) string {
	switch span := r.Until.Sub(r.Since); {
	case span > 25*time.Hour:
		return t.Format("Jan 2 15:04")
	case span > 2*time.Hour:
		return t.Format("15:04")
	}
	return t.Format(time.TimeOnly)
}

func (r *Report) between(from, until time.Time) string {
	return r.Clock(from) + " to " + r.Clock(until)
}

// Percent writes a share.
func Percent(share float64) string {
	switch {
	case share == 0 || share >= 0.0995:
		return fmt.Sprintf("%.0f%%", 100*share)
	case share >= 0.00995:
		return fmt.Sprintf("%.1f%%", 100*share)
	}
	return fmt.Sprintf("%.2f%%", 100*share)
}
