// Command simnight runs a render farm's night in the simulation, on several seeds at once.
// journal/trunks.md explains the columns.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/lab/night/plan"
	"laneway/internal/qos"
	"laneway/internal/sim/night"
	"laneway/internal/sim/tcp"
)

type options struct {
	night           night.Night
	seeds           int
	mbit, localMbit float64
	phases          []string
	verbose, bbr    bool
	jobs            string
	profile         string
}

func main() {
	debug.SetGCPercent(50) // a night's queues take more memory than its garbage takes time
	if command().Execute() != nil {
		os.Exit(1)
	}
}

func command() *cobra.Command {
	o := options{night: night.Night{Farm: plan.Default(1)}}
	cmd := &cobra.Command{
		Use: "simnight", Long: "By default, one trunk of the full night: 298 hosts, 20 ms from their filer.", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(cmd *cobra.Command, _ []string) error { return o.run(cmd.OutOrStdout()) },
	}
	f, n := cmd.Flags(), &o.night
	f.IntVar(&o.seeds, "seeds", 3, "how many seeds run, all at once")
	f.Uint64Var(&n.Seed, "first-seed", n.Seed, "the first of them")
	f.StringSliceVar(&o.phases, "phases", []string{string(plan.Scenes), string(plan.Frames)}, "scenes, frames or caches")
	f.IntVar(&n.Only, "only", 2, "run only this site's jobs with the filers of site 0; 0 runs all")
	f.IntVar(&n.Hosts, "hosts", n.Hosts, "hosts in all three sites")
	f.IntVar(&n.Filers, "filers", n.Filers, "filers in each site")
	f.IntVar(&n.Connections, "connections", n.Connections, "the most that one job uses")
	f.DurationVar(&n.Length, "length", n.Length, "the busiest trunk's time for the scenes; other phases take half")
	f.IntVar(&n.Paths, "paths", n.Paths, "paths in each trunk")
	f.Float64Var(&o.mbit, "mbit", n.Rate/1e6, "Mbit/s of the mean path")
	f.Float64Var(&n.Unequal, "unequal", n.Unequal, "the most by which the fastest path exceeds the slowest, as a factor")
	f.DurationVar(&n.Queue, "queue", n.Queue, "the longest wait on a path")
	f.DurationVar(&n.Jitter, "jitter", 0, "the most that a path adds to a datagram's delay, each way")
	f.Float64Var(&n.Loss, "loss", n.Loss, "the share of datagrams lost by chance")
	f.DurationSliceVar(&n.RoundTrips, "rtt", n.RoundTrips, "round trips between sites 0 and 1, 0 and 2, 1 and 2; one serves for all")
	f.Float64Var(&o.localMbit, "local-mbit", 0, "if set, hosts use their own site's filers too, over paths of this rate")
	f.BoolVar(&n.Bare, "bare", false, "no tunnel")
	f.BoolVar(&n.Stripe, "stripe", false, "lanes.stripe")
	f.BoolVar(&n.NoWindows, "no-windows", false, "turn lanes.windows off")
	f.BoolVar(&n.Nebulas, "nebulas", false, "every other render host plays Nebula")
	f.BoolVar(&n.Relayed, "relayed", false, "all goes through a relay in site 0")
	f.IntVar(&n.Rivals, "rivals", 0, "plain transfers on the busiest trunk")
	f.BoolVar(&o.bbr, "bbr", false, "they use BBR, and not CUBIC")
	f.DurationVar(&n.RivalsFrom, "rivals-from", 0, "when in each phase they begin (default a second before)")
	f.DurationVar(&n.RivalsUntil, "rivals-until", 0, "when they end (default with the phase)")
	f.IntVar(&n.Outage.Paths, "dead", 0, "paths of each trunk that die in the first phase")
	f.DurationVar(&n.Outage.After, "dead-after", 3*time.Second, "when they die")
	f.DurationVar(&n.Freeze, "freeze", 0, "each host stops for about this long at a time, a sixth of the time")
	f.DurationVar(&n.Wait, "wait", 0, "each render host's daemon waits about this long for a core, over and over")
	f.DurationVar(&n.Stagger, "stagger", 0, "jobs begin up to so far apart")
	f.DurationVar(&n.Skew, "skew", 0, "the last path is this much longer than the first, each way")
	f.IntVar(&n.Slow, "slow", 0, "paths of each trunk that have a tenth of their rate, which the limit ignores")
	f.Float64Var(&n.SiteCap, "cap", 0, "each site's hosts share a cap of this share of each trunk, which the limit ignores")
	f.BoolVar(&n.Guests.Artist, "artist", false, "an artist exchanges 4 Mbit/s of UDP with the first filer")
	f.BoolVar(&n.Guests.Rush, "rush", false, "one more connection runs from a second into each phase until half of the jobs are done")
	f.StringVar(&o.jobs, "class", "", "the jobs' class in the filers' rules, which make the artist interactive and the rush urgent")
	f.BoolVarP(&o.verbose, "verbose", "v", false, "run only the first seed, with a timeline")
	f.StringVar(&o.profile, "profile", "", "write a CPU profile to this file")
	return cmd
}

func (o *options) run(out io.Writer) error {
	o.night.Rate, o.night.LocalRate = o.mbit*1e6, o.localMbit*1e6
	for _, name := range o.phases {
		if !slices.Contains(plan.Bursts(), plan.Phase(name)) {
			return fmt.Errorf("the phases are %v, and %q is not one", plan.Bursts(), name)
		}
		o.night.Phases = append(o.night.Phases, plan.Phase(name))
	}
	if i := slices.IndexFunc(qos.Named(), func(c qos.Class) bool { return c.String() == o.jobs }); i >= 0 {
		o.night.Guests.Jobs = qos.Named()[i]
	} else if o.jobs != "" {
		return fmt.Errorf("the classes are %v, and %q is not one", qos.Named(), o.jobs)
	}
	if o.bbr {
		o.night.RivalsUse = tcp.BBR
	}
	if o.verbose {
		o.seeds, o.night.Timeline = 1, out
	}
	if o.seeds < 1 {
		return errors.New("--seeds must be at least 1")
	}
	if o.profile != "" {
		file, err := os.Create(o.profile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	outcomes, errs := make([][]night.Outcome, o.seeds), make([]error, o.seeds)
	var all sync.WaitGroup
	for i := range o.seeds {
		n := o.night
		n.Seed += uint64(i)
		all.Go(func() { outcomes[i], errs[i] = n.Run() })
	}
	all.Wait()
	o.report(out, outcomes)
	return errors.Join(errs...)
}

const heading = `                    times the limit   used  queue  drop resent  calls, ms stalls un-  un-   rivals  control  filers'
phase   seed limit  half   90%  last     %     ms     %      %   p50  p99        done even  Mbit/s  a second  sends moves lanes`

func (o *options) report(out io.Writer, outcomes [][]night.Outcome) {
	fmt.Fprintln(out, heading)
	ms := func(d time.Duration) float64 { return 1e3 * d.Seconds() }
	for phase := range o.phases {
		for i, run := range outcomes {
			if phase >= len(run) {
				continue
			}
			r := run[phase]
			over := func(d time.Duration) float64 { return d.Seconds() / r.Limit.Seconds() }
			fmt.Fprintf(out, "%-7s %4d %5.1f %5.2f %5.2f %5.2f %5.1f %6.1f %5.1f %6.1f %5.0f %4.0f %6d %4d %4.2f %7.0f %9.0f %6d %5d %5d\n",
				r.Phase, o.night.Seed+uint64(i), r.Limit.Seconds(), over(r.Half), over(r.Most), over(r.Last), 100*r.Used, ms(r.Queue), 100*r.Dropped, 100*r.Resent,
				ms(r.Call), ms(r.SlowCall), r.Stalls, r.Unfinished, r.Unevenness, r.RivalRate/1e6, r.Messages, r.Sends, r.Moves, r.Lanes)
			if g := o.night.Guests; g.Artist || g.Rush {
				fmt.Fprintf(out, "        the artist loses %.2f%%, and its slowest 1%% wait %.1f ms; the rush gets %.1f Mbit/s\n", 100*r.ArtistLoss, ms(r.ArtistWait), r.RushRate/1e6)
			}
		}
	}
}
