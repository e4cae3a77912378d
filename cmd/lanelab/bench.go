package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"laneway/internal/lab"
	"laneway/internal/lab/bench"
)

type benchFlags struct {
	binaries, sets []string
	seeds          int
	seed           uint64
	seconds        float64
	json, merge    bool
	options        bench.Options
}

func newBenchCommand() *cobra.Command {
	var f benchFlags
	var cases strings.Builder
	for _, c := range bench.Cases() {
		fmt.Fprintf(&cases, "\n  %-18s %s", c.Name, c.About)
	}
	cmd := &cobra.Command{
		Use:   "bench [CASE...]",
		Short: "Measure binaries side by side",
		Long: `Measure binaries in turn on the same seeds, checking every byte, and print medians
with ranges. Laneway runs untuned. Any other binary gets 8 routines, 16 MiB socket
buffers and a long TUN queue. The case is "main" unless you name others, or "all":
` + cases.String() + `

These families are not part of "all". A * matches any part of a name:

  conns/N/NETWORK            1, 2 or 3 transfers, against one link of the paths' total rate: 1ms, 10ms,
                             40ms, 80ms, jitter, unequal, cross, loss, policers, flow-cap, spread or main
  share/QUEUE/MIX            one bottleneck: 100ms, 20ms, 2ms or policer. 1v1, 4v4 or 8v1 transfers
                             against plain CUBIC, or late for a second tunnel that joins
  busy/CLIENTS/NETWORK       16, 100, 300 or 1000 clients of a server on two cores: open, shaped or starved
  flood/VERSION/N/TCP/RTT    1 or 8 transfers to an untuned Nebula, with cubic or bbr, at 0ms or 20ms
  nics/ENDS/ROUTING/FAMILY   two links at the sender, the receiver or both, over IP version 4 or 6

A case of your own is named by its terms, as in net/paths=4,rtt=80ms,loss=0.01. Its paths are plain links:

` + bench.CustomTerms(),
		Example: `  lanelab bench
  lanelab bench main single --binary laneway --binary other=/path/to/nebula --seeds 10
  lanelab bench random -b laneway -b bare -b ideal --seed 1000 --seeds 20 --json > a.json
  lanelab bench --merge a.json b.json
  lanelab bench --binary on=./laneway --binary off=./laneway --set off:lanes.count=0`,
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringArrayVarP(&f.binaries, "binary", "b", []string{"laneway", "stock", "bare", "ideal"},
		"what to measure: NAME=PATH, laneway (built from this tree), stock, a Nebula version, bare (no tunnel), ideal (no tunnel, on the best paths) or mptcp (no tunnel, 8 subflows); repeatable")
	flags.StringArrayVar(&f.sets, "set", nil, "a config override, as [NAME:]KEY=VALUE; repeatable")
	flags.IntVar(&f.seeds, "seeds", 5, "how many seeds to try")
	flags.Uint64Var(&f.seed, "seed", 0, "the first seed, which the others follow (default fresh)")
	flags.Float64Var(&f.seconds, "seconds", 0, "length of each trial (default the case's own)")
	flags.StringVar(&f.options.Congestion, "tcp", "", "TCP's congestion control in every case: cubic or bbr (default the case's own)")
	flags.StringVar(&f.options.Nebula, "nebula", "", "the `binary` of the peer in cases that need a Nebula (default the release that the case names)")
	flags.BoolVar(&f.merge, "merge", false, "measure nothing, and report on the files named, which --json wrote")
	flags.BoolVar(&f.json, "json", false, "print JSON, with every trial's figures")
	flags.BoolVarP(&f.options.Verbose, "verbose", "v", false, "show each trial's rates by 100 ms, stream and path, and its drops")
	flags.StringVar(&f.options.KeepLogs, "keep-logs", "", "save each trial's configs, logs and status under this `directory`")
	flags.BoolVar(&f.options.Profile, "profile", false, "with --keep-logs, also save Laneway's CPU profiles")
	return cmd
}

func (f *benchFlags) run(cmd *cobra.Command, names []string) error {
	produce := f.measure
	if f.merge {
		produce = mergeReports
	}
	report, err := produce(cmd, names)
	if report == nil {
		return err
	}
	if f.json {
		encoder := json.NewEncoder(cmd.OutOrStdout())
		encoder.SetIndent("", "  ")
		err = cmp.Or(err, encoder.Encode(report))
	} else {
		err = cmp.Or(err, report.WriteTable(cmd.OutOrStdout()))
	}
	if n := report.Failures(); err == nil && n > 0 {
		return fmt.Errorf("the traffic's checks failed in %d trials", n)
	}
	return err
}

func (f *benchFlags) measure(cmd *cobra.Command, names []string) (*bench.Report, error) {
	o, err := f.resolve(names)
	if err != nil {
		return nil, err
	}
	o.Progress = cmd.ErrOrStderr()
	return bench.Run(cmd.Context(), o)
}

func mergeReports(_ *cobra.Command, files []string) (*bench.Report, error) {
	if len(files) == 0 {
		return nil, errors.New("--merge needs the files to merge")
	}
	all := new(bench.Report)
	for _, name := range files {
		text, err := os.ReadFile(name)
		if err != nil {
			return nil, err
		}
		var one bench.Report
		if err := cmp.Or(json.Unmarshal(text, &one), all.Merge(&one)); err != nil {
			return nil, fmt.Errorf("merge %s: %w", name, err)
		}
	}
	return all, nil
}

func (f *benchFlags) resolve(names []string) (o bench.Options, err error) {
	o = f.options
	switch {
	case f.seeds < 1 || f.seeds > 10_000:
		return o, errors.New("--seeds must be from 1 to 10000")
	case f.seconds != 0 && !(f.seconds >= 0.5 && f.seconds <= 3600):
		return o, errors.New("--seconds must be from 0.5 to 3600")
	case !slices.Contains([]string{"", "cubic", "bbr"}, o.Congestion):
		return o, fmt.Errorf("--tcp must be cubic or bbr, not %q", o.Congestion)
	case o.Profile && o.KeepLogs == "":
		return o, errors.New("--profile needs --keep-logs, to say where the profiles go")
	case len(names) == 0:
		names = []string{"main"}
	}
	if o.Cases, err = bench.Select(names); err != nil {
		return o, err
	}
	o.Duration = time.Duration(f.seconds * float64(time.Second))
	first := cmp.Or(f.seed, lab.FreshSeed())
	for i := range uint64(f.seeds) {
		o.Seeds = append(o.Seeds, first+i)
	}
	o.Subjects, err = parseSubjects(f.binaries, f.sets)
	return o, err
}

func parseSubjects(binaries, sets []string) (subjects []bench.Subject, _ error) {
	for _, text := range binaries {
		s, err := bench.ParseSubject(text)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(subjects, func(other bench.Subject) bool { return other.Name == s.Name }) {
			return nil, fmt.Errorf("two binaries are named %q", s.Name)
		}
		subjects = append(subjects, s)
	}
	for _, text := range sets {
		if err := override(subjects, text); err != nil {
			return nil, fmt.Errorf("--set %s: %w", text, err)
		}
	}
	return subjects, nil
}

// override applies [NAME:]KEY=VALUE to the named subject, or to all.
func override(subjects []bench.Subject, text string) error {
	key, valueText, ok := strings.Cut(text, "=")
	if !ok {
		return errors.New("want [NAME:]KEY=VALUE")
	}
	var value any
	if err := yaml.Unmarshal([]byte(valueText), &value); err != nil {
		return err
	}
	if name, rest, named := strings.Cut(key, ":"); named {
		i := slices.IndexFunc(subjects, func(s bench.Subject) bool { return s.Name == name })
		if i < 0 {
			return fmt.Errorf("no binary is named %q", name)
		}
		subjects, key = subjects[i:i+1], rest
	}
	for i, s := range subjects {
		subjects[i].Settings = s.Settings.With(lab.Settings{key: value})
	}
	return nil
}
