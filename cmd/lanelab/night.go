package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/night"
	"laneway/internal/lab/night/plan"
)

type nightFlags struct {
	options         night.Options
	binaries, sets  []string
	phases, killed  []string
	mbit, localMbit float64
	seed            uint64
	seeds           int
	small, json     bool
	svg             string
}

func newNightCommand() *cobra.Command {
	f := nightFlags{options: night.Options{Farm: plan.Default(0)}}
	cmd := &cobra.Command{
		Use:   "night",
		Short: "Run a render farm's night, and say where the time went",
		Long: `Run a farm of real daemons in several sites. Each site has a lighthouse, filers and render
hosts, and each pair of sites a trunk of hashed paths. Every render host starts at once. Then:

  scenes   each pulls files from a filer in each other site
  frames   each writes two frames to those filers
  caches   each filer pulls eight large files from the others

Small calls go on throughout, and every byte is checked. The limit is the busiest trunk's
bytes over its rate. The default night needs 32 cores, and --small needs four.
docs/lab.md explains the table. The exit status is 0 only if every promise was kept.`,
		Example: `  lanelab night --small
  lanelab night -b laneway -b old=./laneway-old -b bare --seeds 3 --svg night.svg
  lanelab night --set lanes.stripe=true --connections 1 --unequal 4
  lanelab night --stock 0.5 --dead 1 --kill filer
  lanelab night --filers 3 --local-mbit 100 --phases scenes+frames,caches
  lanelab night --keep-logs logs --profile`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	flags, o, farm := cmd.Flags(), &f.options, &f.options.Farm
	flags.SortFlags = false
	flags.StringArrayVarP(&f.binaries, "binary", "b", []string{"laneway"}, "what the hosts run: NAME=PATH, laneway (built from this tree), stock, a Nebula version or bare (no tunnel); repeatable")
	flags.StringArrayVar(&f.sets, "set", nil, "a config override, as [NAME:]KEY=VALUE; repeatable")
	flags.Uint64Var(&f.seed, "seed", 0, "the first seed, which the others follow (default fresh)")
	flags.IntVar(&f.seeds, "seeds", 1, "how many seeds to try")
	small := plan.Small(0)
	flags.BoolVar(&f.small, "small", false, fmt.Sprintf("change the defaults to --hosts %d --mbit %v --length %v", small.Hosts, small.Rate/1e6, small.Length))
	flags.IntVar(&farm.Hosts, "hosts", farm.Hosts, "hosts in all")
	flags.IntVar(&farm.Sites, "sites", farm.Sites, "sites, which share the hosts equally")
	flags.IntVar(&farm.Filers, "filers", farm.Filers, "filers in each site")
	flags.IntVar(&farm.Paths, "paths", farm.Paths, "paths in each trunk")
	flags.Float64Var(&f.mbit, "mbit", farm.Rate/1e6, "each path's rate, each way")
	flags.DurationVar(&farm.Queue, "queue", farm.Queue, "each path's queue")
	flags.DurationVar(&farm.Jitter, "jitter", 0, "the most that each path adds to a datagram's delay, at random and in order")
	flags.Float64Var(&farm.Loss, "loss", 0, "`share` of datagrams that each path loses")
	flags.Float64Var(&farm.Unequal, "unequal", farm.Unequal, "a trunk's paths differ in rate by up to this `factor`")
	flags.DurationSliceVar(&farm.RoundTrips, "rtt", farm.RoundTrips, "round trips, dealt in turn to the pairs of sites")
	flags.Float64Var(&f.localMbit, "local-mbit", 0, "also pull scenes from the own site's filers, over paths of this rate")
	flags.DurationVar(&farm.LocalQueue, "local-queue", farm.LocalQueue, "the queue of each of those paths")
	flags.DurationVar(&farm.Length, "length", farm.Length, "size the files so that the limit of the scenes is about this, and of the others half")
	flags.IntVar(&farm.Connections, "connections", farm.Connections, "the most from a host to each filer")
	flags.StringSliceVar(&f.phases, "phases", []string{"scenes", "frames", "caches"}, "what follows the start; phases joined by + begin together")
	flags.DurationVar(&o.Settle, "settle", 6*time.Second, "the quiet time after the start")
	flags.DurationVar(&o.Patience, "patience", 3*time.Minute, "how long a phase may take before its transfers count as failed")
	flags.Float64Var(&o.NebulaShare, "stock", 0, "`share` of the render hosts that run Nebula, from 0 to 1")
	flags.StringVar(&o.Nebula, "nebula", "", "`path` of their binary, which may be another Laneway (default Nebula "+binaries.Latest+")")
	flags.IntVar(&o.DeadPaths, "dead", 0, "paths of each trunk that die for good, a quarter of --length into the first phase")
	flags.IntVar(&o.SlowPaths, "slow", 0, "paths between the first two sites that have a tenth of their rate, which the limit ignores")
	flags.IntVar(&o.Overloaded, "overload", 0, "render hosts of the second site whose daemons get 1% of a core")
	flags.StringSliceVar(&f.killed, "kill", nil, "at that moment kill the first site's `filer` or lighthouse, and start it again after 1 s")
	flags.IntVar(&o.Plain, "plain", 0, "endless transfers outside the tunnel, from the first site to each other")
	flags.StringVar(&o.Guests, "guests", "", "add an interactive artist and an urgent connection, beside jobs of this `class`: normal, bulk, or none for no classes")
	flags.Float64Var(&o.SiteCap, "cap", 0, "join the hosts to a fleet that caps each trunk at this `share` of its rate, which the limit ignores")
	flags.IntVar(&o.Rendering, "rendering", 0, "busy loops on each of the render hosts' cores")
	flags.BoolVar(&o.RealClients, "real-clients", false, "in the first phase, also copy files with rsync, rclone and smbclient")
	flags.StringSliceVar(&o.Span.Machines, "machines", nil, "span several machines, which listen for each other at these `HOST:PORT`s; give all the same flags and --seed")
	flags.IntVar(&o.Span.Index, "index", 0, "this machine's place in --machines, from 0")
	flags.BoolVar(&f.json, "json", false, "print each night as a line of JSON")
	flags.StringVar(&f.svg, "svg", "", "draw the trunks' use and the finishing times in this `file`")
	flags.StringVar(&o.Report, "report", "", "join the hosts to a fleet, and save the last night's 'laneway fleet report' in this `directory`")
	flags.StringVar(&o.Keep, "keep-logs", "", "save logs and the first filer's status under this `directory`")
	flags.BoolVar(&o.Profile, "profile", false, "with --keep-logs, also save CPU profiles of that filer and of many render hosts")
	return cmd
}

func (f *nightFlags) run(cmd *cobra.Command, _ []string) error {
	o, subjects, err := f.resolve(cmd)
	if err != nil {
		return err
	}
	// A night takes minutes, so find out now if what it leaves cannot be written.
	if f.svg != "" {
		if err := os.WriteFile(f.svg, nil, 0o644); err != nil {
			return err
		}
	}
	if o.Keep != "" {
		if err := os.MkdirAll(o.Keep, 0o755); err != nil {
			return err
		}
	}
	began := time.Now()
	o.Progress = func(what string) { fmt.Fprintf(cmd.ErrOrStderr(), "%7.1fs  %s\n", time.Since(began).Seconds(), what) }
	var reports []*night.Report
	var failed error
	for i := range f.seeds * len(subjects) {
		one := o
		one.Farm.Seed, one.Subject = o.Farm.Seed+uint64(i/len(subjects)), subjects[i%len(subjects)]
		if o.Keep != "" {
			one.Keep = filepath.Join(o.Keep, fmt.Sprint(one.Subject.Name, "-", one.Farm.Seed))
		}
		report, err := night.Run(cmd.Context(), one)
		if err != nil {
			return err
		}
		reports = append(reports, report)
		if err := f.write(cmd, reports); err != nil {
			return err
		}
		if n := len(report.Failures); n > 0 {
			failed = errors.Join(failed, fmt.Errorf("%d checks of %s failed with --seed %d", n, report.Subject, report.Farm.Seed))
		}
	}
	return failed
}

// write prints the latest report, and draws all so far.
func (f *nightFlags) write(cmd *cobra.Command, reports []*night.Report) (err error) {
	if latest := reports[len(reports)-1]; f.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(latest)
	} else {
		err = latest.WriteTable(cmd.OutOrStdout())
	}
	if err != nil || f.svg == "" {
		return err
	}
	file, err := os.Create(f.svg)
	if err != nil {
		return err
	}
	return errors.Join(night.WriteChart(file, reports), file.Close())
}

func (f *nightFlags) resolve(cmd *cobra.Command) (o night.Options, subjects []night.Subject, err error) {
	o = f.options
	o.Farm.Seed, o.Farm.Rate, o.Farm.LocalRate = cmp.Or(f.seed, lab.FreshSeed()), f.mbit*1e6, f.localMbit*1e6
	small, given := plan.Small(0), cmd.Flags().Changed
	if f.small && !given("hosts") {
		o.Farm.Hosts = small.Hosts
	}
	if f.small && !given("mbit") {
		o.Farm.Rate = small.Rate
	}
	if f.small && !given("length") {
		o.Farm.Length = small.Length
	}
	for _, text := range f.phases {
		burst, err := night.ParseBurst(text)
		if err != nil {
			return o, nil, err
		}
		o.Bursts = append(o.Bursts, burst)
	}
	for _, name := range f.killed {
		role, known := map[string]plan.Role{"filer": plan.Filer, "lighthouse": plan.Lighthouse}[name]
		if !known {
			return o, nil, fmt.Errorf("--kill takes filer or lighthouse, not %q", name)
		}
		o.Killed = append(o.Killed, role)
	}
	if len(o.Span.Machines) > 1 && f.seed == 0 {
		return o, nil, errors.New("--machines needs a --seed, which is the same on all")
	}
	if f.seeds < 1 || f.seeds > 10_000 {
		return o, nil, errors.New("--seeds must be from 1 to 10000")
	}
	if err := o.Validate(); err != nil {
		return o, nil, err
	}
	if o.NebulaShare > 0 {
		nebula := "stock"
		if o.Nebula != "" {
			nebula += "=" + o.Nebula
		}
		found, err := parseSubjects([]string{nebula}, nil)
		if err != nil {
			return o, nil, err
		}
		o.Nebula, o.NebulaIsLaneway = found[0].Binary, found[0].Laneway
	}
	parsed, err := parseSubjects(f.binaries, f.sets)
	for _, s := range parsed {
		if s.Ideal {
			return o, nil, errors.New("a night has no ideal: its limit takes that place")
		}
		if s.MPTCP {
			return o, nil, errors.New("only bench has mptcp")
		}
		subjects = append(subjects, night.Subject{Name: s.Name, Binary: s.Binary, Laneway: s.Laneway, Settings: s.Settings})
	}
	return o, subjects, err
}
