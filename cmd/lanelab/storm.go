package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/netns"
	"laneway/internal/lab/storm"
)

type stormFlags struct {
	options  storm.Options
	events   []string
	open     string
	nat      string
	hubCores int
	mbit     float64
	pullMbit float64
	profiles string
	json     bool
}

func newStormCommand() *cobra.Command {
	var f stormFlags
	cmd := &cobra.Command{
		Use:   "storm",
		Short: "Send hundreds of daemons to one hub at once, and time them",
		Long: `Start a hub, two lighthouses and many peers, and have every peer ping the hub at the
same instant. Then go through --events:

  peers       kill and restart every peer, and send them all to the hub again
  hub         kill and restart the hub
  lighthouse  kill and restart a lighthouse, and send every peer there
  pause       stop the hub for --pause-for, while every peer pings it
  pull        have every peer pull a transfer from the hub, for 15 s
  idle        count the hub's packets and CPU while nobody speaks

A witness pings the hub and pulls a checked transfer from it during each storm. The exit
status is 0 only if no live tunnel was dropped, no lane was declared dead, both ends
agree on every tunnel and lane, and the hub keeps nothing of peers that have left.`,
		Example: `  lanelab storm --peers 900 --open always
  lanelab storm --peers 900 --open always --nat random
  lanelab storm --stock 0.5 --events peers --flood-sources 50
  lanelab storm --peers 300 --hub-quota 0.1 --silent 20 --events pause,pull
  lanelab storm --stock-hub --stock 1 --events idle`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	flags, o := cmd.Flags(), &f.options
	flags.IntVar(&o.Peers, "peers", 100, "how many peers there are")
	flags.Float64Var(&o.NebulaShare, "stock", 0, "`share` of the peers that run Nebula, from 0 to 1")
	flags.BoolVar(&o.NebulaHub, "stock-hub", false, "run Nebula on the hub, the lighthouses and the witness")
	flags.BoolVar(&o.OwnLighthouses, "laneway-lighthouses", false, "with --stock-hub, keep Laneway on the lighthouses")
	flags.StringSliceVar(&f.events, "events", []string{"peers", "hub", "lighthouse"}, "what follows the first arrival")
	flags.IntVar(&o.Lanes, "lanes", 8, "lanes.count; 0 turns lanes off")
	flags.StringVar(&f.open, "open", "on-demand", "lanes.open: on-demand or always")
	flags.StringVar(&f.nat, "nat", "none", "put all the peers behind one NAT: none, preserving (it keeps their ports where it can) or random")
	flags.IntVar(&f.hubCores, "hub-cores", 4, "how many processors the hub is held to")
	flags.Float64Var(&o.HubQuota, "hub-quota", 0, "hold the hub to this `share` of one core during each storm, and have no witness")
	flags.IntVar(&o.Silent, "silent", 0, "how many hosts that never answer each peer also calls")
	flags.DurationVar(&o.PauseFor, "pause-for", 3*time.Second, "how long the pause event stops the hub")
	flags.Float64Var(&f.pullMbit, "pull-mbit", 2000, "what the peers ask for together in the pull event; 0 is all they can get")
	flags.Float64Var(&f.mbit, "transfer-mbit", 0, "pace the witness's transfer (default as fast as it goes)")
	flags.DurationVar(&o.IdleFor, "idle-for", 20*time.Second, "how long the idle event watches")
	flags.IntVar(&o.FloodSources, "flood-sources", 0, "how many hosts of the lab send junk handshakes during each storm")
	flags.IntVar(&o.FloodRate, "flood-rate", 30000, "junk handshakes a second, from all sources together")
	flags.StringVar(&o.Laneway, "binary", "", "`path` of Laneway (default built from this tree)")
	flags.StringVar(&o.Nebula, "nebula", "", "`path` of the Nebula binary (default Nebula "+binaries.Latest+")")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the paths (default fresh)")
	flags.StringVar(&f.profiles, "profiles", "", "save the target's CPU and heap profiles in this `directory`")
	flags.BoolVar(&f.json, "json", false, "print the report as JSON")
	return cmd
}

func (f *stormFlags) run(cmd *cobra.Command, _ []string) error {
	o, err := f.resolve()
	if err != nil {
		return err
	}
	start := time.Now()
	o.Progress = func(what string) { fmt.Fprintf(cmd.ErrOrStderr(), "%7.1fs  %s\n", time.Since(start).Seconds(), what) }
	if err := netns.Confine(o.Cores.Lab); err != nil {
		return err
	}
	report, err := storm.Run(cmd.Context(), o)
	if err != nil {
		return err
	}
	broken := report.Violations()
	if f.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	} else {
		err = report.Print(cmd.OutOrStdout())
		for _, text := range broken[:min(len(broken), 20)] {
			fmt.Fprintln(cmd.OutOrStdout(), "BROKEN", text)
		}
	}
	if len(broken) > 0 {
		return fmt.Errorf("%d checks failed with --seed %d", len(broken), report.Seed)
	}
	return err
}

func (f *stormFlags) resolve() (o storm.Options, err error) {
	o = f.options
	if f.open != "always" && f.open != "on-demand" {
		return o, fmt.Errorf("--open must be on-demand or always, not %q", f.open)
	}
	var known bool
	if o.NAT, known = map[string]lab.NAT{"none": lab.NoNAT, "preserving": lab.PortPreserving, "random": lab.RandomPorts}[f.nat]; !known {
		return o, fmt.Errorf("--nat must be none, preserving or random, not %q", f.nat)
	}
	if f.hubCores < 1 {
		return o, fmt.Errorf("--hub-cores must be at least 1, not %d", f.hubCores)
	}
	o.Always, o.TransferRate, o.Cores = f.open == "always", lab.Rate(f.mbit)*lab.Mbit, storm.Divide(netns.CPUs(), f.hubCores)
	o.PullRate = lab.Rate(f.pullMbit) * lab.Mbit
	for _, e := range f.events {
		o.Events = append(o.Events, storm.Event(e))
	}
	if f.profiles != "" {
		if err := os.MkdirAll(f.profiles, 0o755); err != nil {
			return o, err
		}
		o.Profile = func(e storm.Event, kind string, profile []byte) error {
			return os.WriteFile(filepath.Join(f.profiles, fmt.Sprintf("%s-%s.pprof", e, kind)), profile, 0o644)
		}
	}
	if o.Nebula == "" && (o.NebulaHub || o.NebulaShare > 0) {
		if o.Nebula, err = binaries.Binary(binaries.Latest); err != nil {
			return o, err
		}
	}
	if o.Laneway == "" {
		o.Laneway, err = binaries.Laneway()
	}
	return o, err
}
