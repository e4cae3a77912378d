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
	// Nebula is the binary for hosts that a case runs Nebula on; empty is the release that it names.
	Nebula string

	Progress io.Writer // gets a line for each trial
	Verbose  bool      // and its rates by tick, stream and path
	KeepLogs string    // a directory for each trial's configs, logs and status
	Profile  bool      // also keep Laneway's CPU profiles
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
		report.Cases = append(report.Cases, CaseReport{Name: c.Name, About: c.About, Departures: c.Departures(), Networks: map[uint64]string{}, Rows: rows})
		for round := range o.Seeds {
			if err := report.Cases[len(report.Cases)-1].runRound(ctx, o, c, round); err != nil {
				return report, err
			}
		}
	}
	return report, nil
}

// runRound gives each subject its turn with one seed.
func (r *CaseReport) runRound(ctx context.Context, o Options, c Case, round int) error {
	seed := o.Seeds[round]
	if c.draw != nil {
		r.Networks[seed] = c.draw(&c, seed)
		fmt.Fprintf(o.Progress, "%s, seed %d: %s\n", c.Name, seed, r.Networks[seed])
	}
	measured := map[string]*trial{}
	for turn := range o.Subjects {
		i := (round + turn) % len(o.Subjects)
		if o.Subjects[i].Ideal && c.noIdeal {
			continue
		}
		t := &trial{options: o, Case: c, subject: o.Subjects[i], seed: seed}
		if err := t.run(ctx); err != nil {
			return fmt.Errorf("%s: %w", t, err)
		}
		if err := t.compareWithYardstick(ctx, measured); err != nil {
			return fmt.Errorf("the yardstick of %s: %w", t, err)
		}
		t.print()
		r.Rows[i].add(t)
	}
	r.compare(o.Subjects, seed)
	return nil
}
