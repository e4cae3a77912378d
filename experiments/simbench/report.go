package main

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"laneway/internal/sim/bench"
)

var subjects = []bench.Subject{bench.Laneway, bench.Bare, bench.Ideal}

// result is one seed of a case. Its outcomes are there once done is.
type result struct {
	seed                 uint64
	scenario             *bench.Scenario
	laneway, bare, ideal *bench.Outcome
	done                 sync.WaitGroup
}

func (r *result) share() float64 { return 100 * r.laneway.Goodput / r.ideal.Goodput }

func (r *result) bareShare() float64 { return 100 * r.bare.Goodput / r.ideal.Goodput }

// start runs every trial in the background, in the order of the cases.
func (o *options) start(cases []bench.Case) (results [][]*result) {
	trials := make(chan func(), len(cases)*o.seeds*len(subjects))
	for _, c := range cases {
		var seeds []*result
		for seed := o.firstSeed; len(seeds) < o.seeds; seed++ {
			r := &result{seed: seed, scenario: o.scenario(&c, seed)}
			for i, outcome := range []**bench.Outcome{&r.laneway, &r.bare, &r.ideal} {
				r.done.Add(1)
				trials <- func() {
					defer r.done.Done()
					*outcome = r.scenario.Run(subjects[i], seed, nil)
				}
			}
			seeds = append(seeds, r)
		}
		results = append(results, seeds)
	}
	close(trials)
	for range o.jobs {
		go func() {
			for trial := range trials {
				trial()
			}
		}()
	}
	return results
}

const heading = `            % of the ideal     worst    no   ideal  medians                     worst, %
case       median    p5 worst   seed tunnel Mbit/s  moves  late  hops lanes  probes control  <bare`

func (o *options) report(out io.Writer, cases []bench.Case) (err error) {
	fmt.Fprintln(out, heading)
	for i, results := range o.start(cases) {
		c := &cases[i]
		for _, r := range results {
			if r.done.Wait(); r.laneway.Err != nil {
				err = errors.Join(err, fmt.Errorf("%s, seed %d: %w", c.Name, r.seed, r.laneway.Err))
			}
			if o.each {
				about, _, _ := strings.Cut(r.scenario.String(), "\n")
				p := r.scenario.Paths[0]
				fmt.Fprintf(out, "%s  [%s; path 0: delay %v, jitter %v, queue %v, policer %t]\n",
					row("", c.Figure, []*result{r}), about, p.Delay.Round(1e4), p.Jitter.Round(1e4), p.Queue.Round(1e5), p.Policer)
			}
		}
		fmt.Fprintln(out, row(c.Name, c.Figure, results))
	}
	return err
}

func row(name string, figure bench.Figure, results []*result) string {
	quantile := func(q float64, of func(*result) float64) float64 {
		values := make([]float64, len(results))
		for i, r := range results {
			values[i] = of(r)
		}
		return bench.Quantile(values, q)
	}
	median := func(of func(*result) float64) float64 { return quantile(0.5, of) }
	worst, behind := quantile(0, (*result).share), 0
	for _, r := range results {
		if r.laneway.Goodput < 0.95*r.bare.Goodput {
			behind++
		}
	}
	line := fmt.Sprintf("%-10s %6.1f %5.1f %5.1f %6d %6.1f %6.0f  %5.0f %5.0f %5.0f %5.0f  %6.2f %7.2f  %5d",
		name, median((*result).share), quantile(0.05, (*result).share), worst,
		results[max(0, slices.IndexFunc(results, func(r *result) bool { return r.share() == worst }))].seed,
		median((*result).bareShare),
		median(func(r *result) float64 { return r.ideal.Goodput / 1e6 }),
		median(func(r *result) float64 { return float64(r.laneway.Moves) }),
		median(func(r *result) float64 { return float64(r.laneway.LateMoves) }),
		median(func(r *result) float64 { return float64(r.laneway.Hops) }),
		median(func(r *result) float64 { return float64(r.laneway.Lanes) }),
		quantile(1, func(r *result) float64 { return 100 * r.laneway.Probes }),
		quantile(1, func(r *result) float64 { return 100 * r.laneway.Control }), behind)
	if figure.Name == "" {
		return line
	}
	laneway := func(r *result) float64 { return figure.Of(r.laneway, r.ideal) }
	return fmt.Sprintf("%s  %s: %.4g, worst %.4g (no tunnel %.4g, ideal %.4g)", line, figure.Name, median(laneway), quantile(1, laneway),
		median(func(r *result) float64 { return figure.Of(r.bare, r.ideal) }),
		median(func(r *result) float64 { return figure.Of(r.ideal, r.ideal) }))
}
