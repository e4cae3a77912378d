// Command simbench measures path control in the simulation, as a share of what
// the same flows get when each is placed by hand. journal/simulated-tcp.md
// explains the model and the columns.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"laneway/internal/sim/bench"
	"laneway/internal/sim/tcp"
)

type options struct {
	seeds, jobs   int
	firstSeed     uint64
	algorithm     string
	verbose, each bool
	pinned        bool
	windows       bool
	subject       string
	profile       string
}

func main() {
	debug.SetGCPercent(400)
	if command().Execute() != nil {
		os.Exit(1)
	}
}

func command() *cobra.Command {
	var o options
	var help strings.Builder
	help.WriteString("Cases, or all:\n")
	for _, c := range bench.Cases {
		fmt.Fprintf(&help, "  %-10s %s\n", c.Name, c.About)
	}
	cmd := &cobra.Command{
		Use: "simbench CASE...", Long: help.String(), Args: cobra.MinimumNArgs(1), SilenceUsage: true,
		RunE: func(cmd *cobra.Command, names []string) error { return o.run(cmd.OutOrStdout(), names) },
	}
	f := cmd.Flags()
	f.IntVar(&o.seeds, "seeds", 8, "how many seeds each case runs")
	f.Uint64Var(&o.firstSeed, "first-seed", 1, "the first of them")
	f.IntVarP(&o.jobs, "jobs", "j", 8, "how many run at once")
	f.StringVar(&o.algorithm, "tcp", "", "cubic or bbr (default cubic, but random draws one)")
	f.BoolVar(&o.windows, "windows", true, "lanes.windows, on every host")
	f.BoolVar(&o.pinned, "pinned", false, "leave lanes.stripe off in the cases that set it")
	f.BoolVar(&o.each, "each", false, "print a row for each seed too")
	f.BoolVarP(&o.verbose, "verbose", "v", false, "run only the first seed, with a timeline and the daemons' logs")
	f.StringVar(&o.subject, "subject", string(bench.Laneway), "whose timeline -v prints: laneway, bare or ideal")
	f.StringVar(&o.profile, "profile", "", "write a CPU profile to this file")
	return cmd
}

func (o *options) scenario(c *bench.Case, seed uint64) *bench.Scenario {
	s := c.Scenario(seed, tcp.Algorithm(o.algorithm))
	s.NoWindows = !o.windows
	s.Stripe = s.Stripe && !o.pinned
	return s
}

func (o *options) check() error {
	switch {
	case o.seeds < 1 || o.jobs < 1:
		return errors.New("--seeds and --jobs must be at least 1")
	case !slices.Contains([]tcp.Algorithm{"", tcp.CUBIC, tcp.BBR}, tcp.Algorithm(o.algorithm)):
		return fmt.Errorf("--tcp must be cubic or bbr, not %q", o.algorithm)
	case !slices.Contains(subjects, bench.Subject(o.subject)):
		return fmt.Errorf("--subject must be laneway, bare or ideal, not %q", o.subject)
	}
	return nil
}

func findCases(names []string) (cases []bench.Case, err error) {
	for _, name := range names {
		before := len(cases)
		for _, c := range bench.Cases {
			if name == c.Name || name == "all" {
				cases = append(cases, c)
			}
		}
		if len(cases) == before {
			return nil, fmt.Errorf("there is no case %q; --help lists them", name)
		}
	}
	return cases, nil
}

func (o *options) run(out io.Writer, names []string) error {
	cases, err := findCases(names)
	if err = errors.Join(err, o.check()); err != nil {
		return err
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
	if o.verbose {
		o.seeds = 1
		for _, c := range cases {
			s := o.scenario(&c, o.firstSeed)
			fmt.Fprintf(out, "%s, seed %d: %v\n", c.Name, o.firstSeed, s)
			s.Run(bench.Subject(o.subject), o.firstSeed, out)
		}
	}
	return o.report(out, cases)
}
