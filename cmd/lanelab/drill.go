package main

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/lab"
	"laneway/internal/lab/drill"
)

func newDrillCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drill",
		Short: "Break a mixed fleet on real machines, and check every promise",
		Long: `Make a plan, copy it to every machine, and run it on all with the same start time.
Then gather their records and check them. The machines' clocks must agree within
0.2 s. They need no contact with each other beyond the hosts' own UDP.`,
		Example: `  lanelab drill plan drill.plan east=192.0.2.1,192.0.2.2 west=192.0.2.3 north=192.0.2.4
  lanelab drill run drill.plan --addr 192.0.2.1 --start 2027-01-05T12:00:00Z \
      --laneway ./laneway --nebula ./nebula --record 1.record
  lanelab drill check drill.plan *.record`,
	}
	cmd.AddCommand(newDrillPlanCommand(), newDrillRunCommand(), newDrillCheckCommand())
	return cmd
}

func newDrillPlanCommand() *cobra.Command {
	var o drill.Options
	var faults []string
	cmd := &cobra.Command{
		Use:   "plan PLAN SITE=ADDR[,ADDR...]...",
		Short: "Deal out roles, make certificates, and schedule the faults",
		Long: `Write a plan for the machines at the given IPv4 addresses. Each site gets a lighthouse.
Every other host pulls checked files from the servers, by Zipf popularity, and sends
numbered UDP to one host.

A fault is KIND:TARGET@START+LENGTH, timed from the start of the load:

  blackhole:3@10s+10s      drop path 3 of the 8 that 5-tuples are hashed onto
  lighthouse:east@30s+1m   kill a site's lighthouse
  cut:west@50s+15s         part a site from the others
  restart:north@100s+5s    kill every daemon of a site
  revoke:east@85s+5s       blocklist one host, which must be shut out 5 s later

By default there are two blackholes and one of each of the others.`,
		Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if o.Machines, err = parseMachines(args[1:]); err != nil {
				return err
			}
			for _, text := range faults {
				f, err := drill.ParseFault(text)
				if err != nil {
					return err
				}
				o.Faults = append(o.Faults, f)
			}
			if len(faults) == 0 {
				o.Faults = drill.StandardFaults(o.Machines, o.Load)
			}
			o.Seed, o.Servers = cmp.Or(o.Seed, lab.FreshSeed()), cmp.Or(o.Servers, max(2, len(o.Machines)*o.HostsPerMachine/30))
			plan, err := drill.NewPlan(o)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "seed %d: %d hosts, %d servers, faults %v\n", o.Seed, len(plan.Hosts), o.Servers, o.Faults)
			return save(args[0], func() (*drill.Plan, error) { return plan, nil })
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&o.HostsPerMachine, "hosts-per-machine", 10, "each has a namespace, and 256 of the machine's UDP ports")
	flags.IntVar(&o.FirstPort, "first-port", 5000, "the lowest of those ports")
	flags.Float64Var(&o.NebulaShare, "stock", 0.5, "`share` of the hosts that run Nebula, from 0 to 1")
	flags.IntVar(&o.Servers, "servers", 0, "how many hosts serve files (default 1 in 30)")
	flags.BoolVar(&o.Always, "lanes-always", false, "set lanes.open: always")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the roles and the load (default fresh)")
	flags.DurationVar(&o.WarmUp, "warm-up", 20*time.Second, "time for the hosts to meet")
	flags.DurationVar(&o.Load, "load", 150*time.Second, "how long load and faults go on")
	flags.DurationVar(&o.Settle, "settle", 30*time.Second, "time for transfers to finish")
	flags.StringArrayVar(&faults, "fault", nil, "a `fault`, in place of the default ones; may be repeated")
	flags.DurationVar(&o.Think, "think", 3*time.Second, "a host's mean pause between files")
	flags.Int64Var(&o.MaxFile, "max-file", 16<<20, "size of the largest file, in bytes")
	flags.Float64Var(&o.UDPRate, "udp-rate", 50, "datagrams a second from each host")
	return cmd
}

func parseMachines(args []string) (machines []drill.Machine, err error) {
	for _, arg := range args {
		site, list, _ := strings.Cut(arg, "=")
		for text := range strings.SplitSeq(list, ",") {
			addr, err := netip.ParseAddr(text)
			if err != nil {
				return nil, fmt.Errorf("%q is not SITE=ADDR[,ADDR...]: %w", arg, err)
			}
			machines = append(machines, drill.Machine{Addr: addr, Site: site})
		}
	}
	return machines, nil
}

func newDrillRunCommand() *cobra.Command {
	var part drill.Part
	var addr, start, record string
	cmd := &cobra.Command{
		Use:   "run PLAN",
		Short: "Do this machine's part of a plan, and write its record",
		Long: `Run this machine's hosts, each in a namespace of its own. Unlike the rest of lanelab,
this changes the machine while it runs: it turns IPv4 forwarding on, and adds a veth
for each host and the nftables table lanelab_drill. It undoes all that as it ends.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			plan, err := loadPlan(args[0])
			if err != nil {
				return err
			}
			if part.Addr, err = netip.ParseAddr(addr); err != nil {
				return fmt.Errorf("--addr: %w", err)
			}
			if part.Start, err = time.Parse(time.RFC3339, start); err != nil {
				return fmt.Errorf("--start: %w", err)
			}
			if part.Logs != "" {
				if err := os.MkdirAll(part.Logs, 0o755); err != nil {
					return err
				}
			}
			part.Progress = func(at time.Duration, what string) {
				fmt.Fprintf(cmd.ErrOrStderr(), "%7.1fs  %s\n", at.Seconds(), what)
			}
			return save(record, func() (*drill.Record, error) { return drill.Run(cmd.Context(), plan, part) })
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&addr, "addr", "", "this machine's `address` in the plan")
	flags.StringVar(&start, "start", "", "`time` of the start, as 2027-01-05T12:00:00Z; allow 20 s to get ready")
	flags.StringVar(&record, "record", "", "`file` for the record")
	flags.StringVar(&part.Laneway, "laneway", "laneway", "`path` of Laneway")
	flags.StringArrayVar(&part.Nebula, "nebula", []string{"nebula"}, "`path` of a Nebula binary; repeat it to mix releases")
	flags.StringVar(&part.Logs, "logs", "", "keep the daemons' logs in this `directory`")
	for _, name := range []string{"addr", "start", "record"} {
		_ = cmd.MarkFlagRequired(name) // fails only for an unknown flag
	}
	return cmd
}

func newDrillCheckCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "check PLAN RECORD...",
		Short: "Check the records of all machines against every promise",
		Long:  "The exit status is 0 only if all five promises were tested and held.",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			plan, err := loadPlan(args[0])
			if err != nil {
				return err
			}
			records := make([]*drill.Record, len(args)-1)
			for i, path := range args[1:] {
				if records[i], err = load[drill.Record](path); err != nil {
					return err
				}
			}
			result, err := drill.Check(plan, records)
			if err != nil {
				return err
			}
			if asJSON {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(result)
			} else {
				err = result.Summary.Print(cmd.OutOrStdout())
				printVerdicts(cmd.OutOrStdout(), result.Verdicts)
			}
			for _, v := range result.Verdicts {
				if !v.Held() {
					return errors.New("not every promise held")
				}
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print the result as JSON")
	return cmd
}

// save writes gzipped JSON. It opens the file first, since making the value may take long.
func save[T any](path string, produce func() (*T, error)) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	v, err := produce()
	if err == nil {
		z := gzip.NewWriter(file)
		err = cmp.Or(json.NewEncoder(z).Encode(v), z.Close())
	}
	return errors.Join(err, file.Close())
}

func load[T any](path string) (*T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	v := new(T)
	z, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(z).Decode(v)
	}
	if err != nil {
		return nil, fmt.Errorf("%s was not written by a drill that finished: %w", path, err)
	}
	return v, nil
}

func loadPlan(path string) (*drill.Plan, error) {
	plan, err := load[drill.Plan](path)
	if err != nil {
		return nil, err
	}
	if err := plan.Validate(); err != nil {
		return nil, fmt.Errorf("%s is not a usable plan: %w", path, err)
	}
	return plan, nil
}
