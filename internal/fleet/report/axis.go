package report

import (
	"math"
	"slices"
	"time"
)

// maxSteps bounds every list by time.
const maxSteps = 180

var stepLengths = []time.Duration{
	time.Second, 2 * time.Second, 5 * time.Second, 10 * time.Second, 20 * time.Second, 30 * time.Second,
	time.Minute, 2 * time.Minute, 5 * time.Minute, 10 * time.Minute, 20 * time.Minute, 30 * time.Minute, time.Hour, 2 * time.Hour,
}

// axis is the report's time, in equal steps. Times on it are seconds from start.
type axis struct {
	start time.Time
	step  float64
	steps int
	// Only what is from since to until counts.
	since, until float64
}

func newAxis(since, until time.Time) axis {
	span := until.Sub(since)
	step := (span/maxSteps + time.Hour).Truncate(time.Hour)
	if i := slices.IndexFunc(stepLengths, func(step time.Duration) bool { return span <= (maxSteps-1)*step }); i >= 0 {
		step = stepLengths[i]
	}
	a := axis{start: since.Truncate(step), step: step.Seconds()}
	a.since, a.until = a.seconds(since), a.seconds(until)
	a.steps = max(1, int(math.Ceil(a.until/a.step)))
	return a
}

func (a *axis) seconds(t time.Time) float64 { return t.Sub(a.start).Seconds() }

func (a *axis) time(seconds float64) time.Time {
	return a.start.Add(time.Duration(seconds * float64(time.Second))).Round(time.Second)
}

// slice is the part of a summary that lies in one step.
type slice struct {
	step     int
	from, to float64
	share    float64
}

// cut appends the slices of a summary, which is taken to be even over its time.
func (a *axis) cut(all []slice, end time.Time, span time.Duration) []slice {
	const least = 0.001
	length, to := max(span.Seconds(), least), a.seconds(end)
	from := max(to-length, a.since)
	to = min(to, a.until)
	for step := int(from / a.step); step < a.steps && from < to; step++ {
		next := min(float64(step+1)*a.step, to)
		all, from = append(all, slice{step, from, next, (next - from) / length}), next
	}
	return all
}
