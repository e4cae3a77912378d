package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/lab"
	"laneway/internal/lab/bench"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/chaos"
)

type chaosFlags struct {
	options       chaos.Options
	faults, sets  []string
	mbit          float64
	clients, json bool
	record, check string
}

func newChaosCommand() *cobra.Command {
	var f chaosFlags
	cmd := &cobra.Command{
		Use:   "chaos",
		Short: "Break paths and hosts under load, and check every promise",
		Long: `Run a fleet, half of it Nebula, under uneven load while paths, links and hosts
fail and daemons upgrade at random. Record what clients sent and received, and check the
record against each of Laneway's promises. The exit status is 0 only if all were tested
and held. Pairs meet over IPv4 and IPv6. From five hosts up, two are behind NATs, and
reach each other through a relay.

No flow may stall for more than 3 s. Only after a host's outage does a wait count from
the fault's end. It is judged beside a second fleet of Nebulas alone.
With --binary and --nebula, the run needs no Go toolchain and no source.

A seed repeats the faults, the load and the hashing of paths, but not the timing.`,
		Example: `  lanelab chaos
  lanelab chaos --duration 30m --real-clients --record run.json
  lanelab chaos --faults paths --binary ./laneway --nebula ./nebula-1.9.5 --nebula ./nebula-1.11.1
  lanelab chaos --rented --hosts 4
  lanelab chaos --light --faults waves
  lanelab chaos --check run.json`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.Uint64Var(&f.options.Seed, "seed", 0, "seed of the faults, load and paths (default fresh)")
	flags.DurationVar(&f.options.Duration, "duration", 90*time.Second, "how long load and faults go on")
	flags.IntVar(&f.options.Hosts, "hosts", 7, "size of the fleet")
	flags.Float64Var(&f.mbit, "path-mbit", 50, "rate of each of the 8 paths, which also scales the load")
	flags.StringVar(&f.options.Binary, "binary", "", "`path` of the daemon to test (default built from this tree)")
	flags.StringArrayVar(&f.options.Nebula, "nebula", nil, "`path` of a Nebula binary; repeat it to mix releases (default the lab's four)")
	flags.StringArrayVar(&f.sets, "set", nil, "an override of the Laneway hosts' configs, as KEY=VALUE; repeatable")
	flags.StringSliceVar(&f.faults, "faults", []string{"paths", "hosts", "links", "upgrades"}, "`list` of what happens: paths or waves, hosts, links, upgrades")
	flags.BoolVar(&f.options.Rented, "rented", false, "add a host with no UDP, one with no TUN device, and one with neither")
	flags.BoolVar(&f.options.NoControl, "no-control", false, "save the CPU of the second fleet, and allow a wait after an outage a minute")
	flags.BoolVar(&f.options.Light, "light", false, "send only UDP that is light, one-way or mostly idle, through NATs that forget in 15 s")
	flags.DurationVar(&f.options.RoundTrip, "round-trip", 2*time.Millisecond, "of each plain link, before jitter; 0 makes the paths clean")
	flags.StringVar(&f.options.Logs, "logs", "", "keep the daemons' logs in this `directory`")
	flags.BoolVar(&f.clients, "real-clients", false, "also run those of curl, rsync and iperf3 that are installed")
	flags.StringVar(&f.record, "record", "", "save the record in this JSON `file`")
	flags.StringVar(&f.check, "check", "", "run nothing, and check the record in this `file`")
	flags.BoolVar(&f.json, "json", false, "print the verdicts as JSON")
	cmd.MarkFlagsMutuallyExclusive("record", "check")
	return cmd
}

func (f *chaosFlags) run(cmd *cobra.Command, _ []string) error {
	obtain := f.makeRecord
	if f.check != "" {
		obtain = f.readRecord
	}
	record, err := obtain(cmd)
	if err != nil {
		return err
	}
	verdicts := chaos.Check(record)
	if f.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(verdicts)
	} else {
		printVerdicts(cmd.OutOrStdout(), verdicts)
	}
	for _, v := range verdicts {
		if !v.Held() {
			return fmt.Errorf("not every promise held with --seed %d", record.Seed)
		}
	}
	return err
}

func (f *chaosFlags) readRecord(*cobra.Command) (*chaos.Record, error) {
	text, err := os.ReadFile(f.check)
	if err != nil {
		return nil, err
	}
	var record chaos.Record
	if err := json.Unmarshal(text, &record); err != nil {
		return nil, fmt.Errorf("%s is not a record: %w", f.check, err)
	}
	return &record, nil
}

func (f *chaosFlags) makeRecord(cmd *cobra.Command) (record *chaos.Record, err error) {
	o, progress := f.options, cmd.ErrOrStderr()
	o.PathRate = lab.Rate(f.mbit) * lab.Mbit
	for _, name := range f.faults {
		o.Faults = append(o.Faults, chaos.Group(name))
	}
	tested := make([]bench.Subject, 1)
	for _, text := range f.sets {
		if err := override(tested, text); err != nil {
			return nil, fmt.Errorf("--set %s: %w", text, err)
		}
	}
	o.Settings = tested[0].Settings
	o.Progress = func(at time.Duration, what string) { fmt.Fprintf(progress, "%7.1fs  %s\n", at.Seconds(), what) }
	if o.Binary == "" {
		if o.Binary, err = binaries.Laneway(); err != nil {
			return nil, err
		}
	}
	if f.clients {
		var missing []chaos.Client
		if o.Clients, missing = chaos.InstalledClients(); len(missing) > 0 {
			fmt.Fprintf(progress, "not installed, so left out: %v\n", missing)
		}
	}
	if f.record == "" {
		return chaos.Run(cmd.Context(), o)
	}
	file, err := os.Create(f.record) // before the run, which may be long
	if err != nil {
		return nil, err
	}
	if record, err = chaos.Run(cmd.Context(), o); record != nil {
		err = errors.Join(err, json.NewEncoder(file).Encode(record))
	}
	return record, errors.Join(err, file.Close())
}

func printVerdicts(w io.Writer, verdicts []chaos.Verdict) {
	for _, v := range verdicts {
		word := "held"
		if len(v.Violations) > 0 {
			word = "BROKEN"
		} else if !v.Held() {
			word = "UNTESTED"
		}
		fmt.Fprintf(w, "%-9s %s (%d %s)\n", word, v.Promise, v.Checked, v.Unit)
		printSome(w, v.Violations)
		printSome(w, v.Notes)
	}
}

func printSome(w io.Writer, lines []string) {
	const shown = 8
	for _, text := range lines[:min(shown, len(lines))] {
		fmt.Fprintf(w, "            %s\n", text)
	}
	if more := len(lines) - shown; more > 0 {
		fmt.Fprintf(w, "            and %d more, which --json lists\n", more)
	}
}
