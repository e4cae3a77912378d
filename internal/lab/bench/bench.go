// Package bench measures daemons side by side in the lab.
//
// Every trial gets a fresh lab. For each seed the subjects take turns on the same
// paths, and the first turn rotates, so that drift in the machine favours none.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"
)

// Options says what to measure.
type Options struct {
	Cases    []Case
	Subjects []Subject
	Seeds    []uint64
	Duration time.Duration // of each trial; 0 is the case's own
	// Congestion is TCP's algorithm in every case; empty is each case's own.
	Congestion string

	Progress io.Writer // gets a line for each trial
	Verbose  bool      // and its rates by tick, stream and path
	KeepLogs string    // a directory for each trial's configs, logs and status
	Profile  bool      // also keep Laneway's CPU profiles
}

// Report is the outcome of a run.
type Report struct {
	CPUs     int          `json:"cpus"`
	Subjects []Subject    `json:"subjects"`
	Seeds    []uint64     `json:"seeds"`
	Cases    []CaseReport `json:"cases"`
}

// CaseReport has a row for each subject.
type CaseReport struct {
	Name  string `json:"name"`
	About string `json:"about"`
	// Departures lists the settings that are not the defaults.
	Departures []string `json:"departures,omitempty"`
	Rows       []Row    `json:"rows"`
}

// Row is one subject's results in one case.
type Row struct {
	Subject string   `json:"subject"`
	Metrics []Metric `json:"metrics"`
	// Failures lists the trials whose traffic did not arrive exactly.
	Failures []string `json:"failures,omitempty"`
}

// Metric is one figure over the seeds.
type Metric struct {
	Name   string    `json:"name"`
	Median float64   `json:"median"`
	Min    float64   `json:"min"`
	Max    float64   `json:"max"`
	Values []float64 `json:"values"` // in the order of the seeds
}

// Run measures everything. After an error, the report has the trials that ended.
func Run(ctx context.Context, o Options) (*Report, error) {
	report := &Report{CPUs: runtime.NumCPU(), Subjects: o.Subjects, Seeds: o.Seeds}
	for _, c := range o.Cases {
		c.lab.Congestion = cmp.Or(o.Congestion, c.lab.Congestion)
		rows := make([]Row, len(o.Subjects))
		for i, s := range o.Subjects {
			rows[i].Subject = s.Name
		}
		report.Cases = append(report.Cases, CaseReport{Name: c.Name, About: c.About, Departures: c.Departures(), Rows: rows})
		for round, seed := range o.Seeds {
			for turn := range o.Subjects {
				i := (round + turn) % len(o.Subjects)
				t := &trial{options: o, Case: c, subject: o.Subjects[i], seed: seed}
				if err := t.run(ctx); err != nil {
					return report, fmt.Errorf("%s: %w", t, err)
				}
				t.print()
				rows[i].add(t)
			}
		}
	}
	return report, nil
}

func (r *Row) add(t *trial) {
	if t.failure != nil {
		r.Failures = append(r.Failures, fmt.Sprintf("seed %d: %v", t.seed, t.failure))
	}
	for _, f := range t.figures {
		i := r.find(f.name)
		if i < 0 {
			i, r.Metrics = len(r.Metrics), append(r.Metrics, Metric{Name: f.name})
		}
		r.Metrics[i].add(f.value)
	}
}

func (r *Row) find(metric string) int {
	return slices.IndexFunc(r.Metrics, func(m Metric) bool { return m.Name == metric })
}

func (m *Metric) add(value float64) {
	m.Values = append(m.Values, value)
	sorted, n := slices.Sorted(slices.Values(m.Values)), len(m.Values)
	m.Min, m.Median, m.Max = sorted[0], (sorted[(n-1)/2]+sorted[n/2])/2, sorted[n-1]
}

// Failures counts the trials whose traffic did not arrive exactly.
func (r *Report) Failures() (n int) {
	for _, c := range r.Cases {
		for _, row := range c.Rows {
			n += len(row.Failures)
		}
	}
	return n
}
