package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"laneway/internal/fleet/summary"
	"laneway/internal/units"
)

// The text and the page show the same tables. The first row of each is its heading, and no cell is escaped.

// Headline says what the report covers.
func (r *Report) Headline() string {
	const layout = "Mon Jan 2 15:04"
	return fmt.Sprintf("From %s to %s: %s, by the word of %d of %s.",
		r.Since.Format(layout), r.Until.Format(layout+" MST"), units.Bytes(r.Bytes()), r.Reporting, units.Count(r.Reporting+len(r.NotReporting), "host"))
}

var trafficColumns = []string{"BYTES", "PEAK", "LOSS", "QUEUE", "DEAD", "SLOW", "LIMITED BY"}

// PairTable has a row for each of some pairs.
func (r *Report) PairTable(pairs []Pair) [][]string {
	rows := [][]string{append([]string{"FROM", "TO"}, trafficColumns...)}
	for _, p := range pairs {
		rows = append(rows, append([]string{p.From, p.To}, r.trafficCells(p.Traffic, p.Steps)...))
	}
	return rows
}

// TimeTable divides a pair's time into no more than so many rows, and leaves out those with no transfer or fault.
func (r *Report) TimeTable(p Pair, most int) [][]string {
	rows := [][]string{append([]string{"FROM"}, trafficColumns...)}
	length := r.rowLength(most)
	for first, end := 0, 0; first < len(p.Steps); first = end {
		start := r.At(first).Truncate(length)
		for end < len(p.Steps) && r.At(end).Sub(start) < length {
			end++
		}
		if t := merge(p.Steps[first:end]); len(t.Limits) > 0 || t.DeadPaths > 0 {
			rows = append(rows, append([]string{r.Clock(r.At(first))}, r.trafficCells(t, p.Steps[first:end])...))
		}
	}
	return rows
}

func (r *Report) rowLength(most int) time.Duration {
	for _, length := range append(slices.Clip(stepLengths), 6*time.Hour, 12*time.Hour) {
		if length%r.Step() == 0 && r.Until.Sub(r.Since) <= time.Duration(most)*length+r.Step() {
			return length
		}
	}
	return 24 * time.Hour
}

// merge weighs each step by its bytes.
func merge(steps []Traffic) Traffic {
	all := Traffic{Limits: map[summary.Limit]float64{}}
	var bytes, held float64
	for _, t := range steps {
		bytes, all.DeadPaths = bytes+float64(t.Bytes), all.DeadPaths+t.DeadPaths
		if len(t.Limits) > 0 {
			held += float64(t.Bytes + 1)
		}
	}
	for _, t := range steps {
		weight := ratio(float64(t.Bytes), bytes)
		all.Loss, all.QueueMillis, all.SlowPaths = all.Loss+weight*t.Loss, all.QueueMillis+weight*t.QueueMillis, all.SlowPaths+weight*t.SlowPaths
		for limit, share := range t.Limits {
			all.Limits[limit] += share * float64(t.Bytes+1) / held
		}
	}
	all.Bytes = count(bytes)
	return all
}

// Rate returns the bits a second of one step.
func (r *Report) Rate(step Traffic) float64 { return 8 * float64(step.Bytes) / r.StepSeconds }

func (r *Report) trafficCells(t Traffic, steps []Traffic) []string {
	peak := slices.MaxFunc(steps, func(a, b Traffic) int { return cmp.Compare(a.Bytes, b.Bytes) })
	var queue, dead, slow string
	if t.QueueMillis > 0 {
		queue = units.Millis(t.QueueMillis)
	}
	if t.DeadPaths >= 0.5 {
		dead = fmt.Sprintf("%.0f", t.DeadPaths)
	}
	if t.SlowPaths > 0 {
		slow = Percent(t.SlowPaths)
	}
	return []string{units.Bytes(t.Bytes), units.Rate(r.Rate(peak)), Percent(t.Loss), queue, dead, slow, t.limitsText()}
}

// RankedLimits returns those of t, the largest share first.
func (t Traffic) RankedLimits() []summary.Limit {
	return slices.SortedFunc(maps.Keys(t.Limits), func(a, b summary.Limit) int { return cmp.Or(cmp.Compare(t.Limits[b], t.Limits[a]), cmp.Compare(a, b)) })
}

func (t Traffic) limitsText() string {
	const most, least = 2, 0.1
	var parts []string
	for i, limit := range t.RankedLimits() {
		if i == 0 || i < most && t.Limits[limit] >= least {
			parts = append(parts, fmt.Sprintf("%s %s", limit.Phrase(), Percent(t.Limits[limit])))
		}
	}
	return strings.Join(parts, ", ")
}

// BurstLine says when a burst's hosts went quiet.
func (r *Report) BurstLine(b Burst) string {
	line := fmt.Sprintf("From %s, %s had transfers, with a median of %s.", r.Clock(b.Start), units.Count(b.Hosts, "host"), units.Bytes(b.MedianBytes))
	var marks []string
	for _, mark := range []struct {
		who string
		at  time.Time
	}{{"half", b.Half}, {"90%", b.Ninety}, {"the last", b.Last}} {
		if !mark.at.IsZero() {
			marks = append(marks, fmt.Sprintf("%s at %s (after %s)", mark.who, r.Clock(mark.at), span(mark.at.Sub(b.Start))))
		}
	}
	if len(marks) > 0 {
		line += " Quiet: " + strings.Join(marks, ", ") + "."
	}
	if b.StillBusy > 0 {
		line += fmt.Sprintf(" Still busy: %d.", b.StillBusy)
	}
	return line
}

// span is finer than units.Span, as the marks of a burst may be minutes apart after hours.
func span(d time.Duration) string {
	if d < 2*time.Hour {
		return units.Span(d)
	}
	return fmt.Sprintf("%d h %02d min", d/time.Hour, d%time.Hour/time.Minute)
}

// StragglerTable has a burst's last hosts.
func (r *Report) StragglerTable(b Burst) [][]string {
	rows := [][]string{{"LAST HOSTS", "SITE", "QUIET", "BYTES", "WHY"}}
	for _, s := range b.LastHosts {
		quiet := "not yet"
		if !s.Quiet.IsZero() {
			quiet = r.Clock(s.Quiet)
		}
		rows = append(rows, []string{s.Name, s.Site, quiet, units.Bytes(s.Bytes), s.Why})
	}
	return rows
}

// Notable returns no more than so many pairs: those with dead or slow paths, and then the busiest that had a transfer.
func (r *Report) Notable(most int) []Pair {
	var faulty, others []Pair
	for _, p := range r.Pairs {
		if p.Dead != nil || p.Slow != nil {
			faulty = append(faulty, p)
		} else if len(p.Limits) > 0 {
			others = append(others, p)
		}
	}
	return append(faulty, others...)[:min(len(faulty)+len(others), most)]
}
