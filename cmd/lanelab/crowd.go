package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"laneway/internal/lab/crowd"
	"laneway/internal/lab/netns"
	"laneway/internal/lab/storm"
)

type crowdFlags struct {
	options      crowd.Options
	binary, role string
	events, sets []string
	hubCores     int
	json         bool
}

func newCrowdCommand() *cobra.Command {
	var f crowdFlags
	cmd := &cobra.Command{
		Use:   "crowd",
		Short: "Play thousands of peers against one real daemon",
		Long: `Start one daemon, the hub, and play its peers in this process, each with its own
certificate and address. They all start at once, and ping once a second. Then go
through --events, by default all that the hub's binary can do:

  pinged   watch the hub's CPU and memory
  idle     the same once the pings have stopped
  status   run laneway status on the hub
  peer     the same for one peer
  top      run laneway top on the hub
  scrape   fetch its metrics
  route    give it a route that concerns no peer
  reload   have it read its config again
  path     kill one path of the eight
  upgrade  have it hand over to a new process
  crash    kill and restart it
  join     start a tenth more peers, each of which pulls 240 kB
  churn    replace a tenth of the peers each minute; the old ones vanish
  leave    close every tunnel

The exit status is 1 if a packet came twice, out of order, damaged or to the wrong peer,
a peer was never answered, a running flow was silent for over 3 s, or the hub kept
anything of a closed tunnel. A large "crowd lag" means that this process was the limit.`,
		Example: `  lanelab crowd --peers 10000
  lanelab crowd --peers 10000 --role relay --events pinged,path
  lanelab crowd --peers 10000 --binary stock --stock-peers --events pinged,idle,crash
  lanelab crowd --peers 10000 --events churn --churn-for 1h --json`,
		Args: cobra.NoArgs,
		RunE: f.run,
	}
	flags, o := cmd.Flags(), &f.options
	flags.IntVar(&o.Peers, "peers", 1000, "how many peers there are, rounded up to an even number")
	flags.StringVar(&f.role, "role", string(crowd.Server), "what the hub is: server, lighthouse, relay or gateway")
	flags.StringSliceVar(&f.events, "events", nil, "what follows the arrival (default all)")
	flags.StringVarP(&f.binary, "binary", "b", "laneway", "the hub: NAME=PATH, laneway (built from this tree), stock or a Nebula version")
	flags.StringArrayVar(&f.sets, "set", nil, "an override of the hub's config, as KEY=VALUE; repeatable")
	flags.BoolVar(&o.NebulaPeers, "stock-peers", false, "have the peers keep to Nebula's protocol, and to one port")
	flags.IntVar(&f.hubCores, "hub-cores", 2, "how many processors the hub is held to; the peers get the others")
	flags.DurationVar(&o.Watch, "watch", 10*time.Second, "how long a steady state or a dead path is watched")
	flags.DurationVar(&o.ChurnFor, "churn-for", time.Minute, "how long the churn lasts")
	flags.DurationVar(&o.Patience, "patience", time.Minute, "the longest wait for all peers to be answered")
	flags.Uint64Var(&o.Seed, "seed", 0, "seed of the paths and the peers (default fresh)")
	flags.StringVar(&o.Profiles, "profiles", "", "save the hub's CPU and heap profiles in this `directory`")
	flags.BoolVar(&f.json, "json", false, "print the report as JSON")
	return cmd
}

func (f *crowdFlags) run(cmd *cobra.Command, _ []string) error {
	o, err := f.resolve()
	if err != nil {
		return err
	}
	cores, progress := storm.Divide(netns.CPUs(), f.hubCores), cmd.OutOrStdout()
	if f.json {
		progress = cmd.ErrOrStderr()
	}
	o.HubCPUs, o.Progress = cores.Hub, func(r crowd.Result) { fmt.Fprintln(progress, &r) }
	if err := netns.Confine(slices.Concat(cores.Witness, cores.Lighthouses, cores.Lab, cores.Peers)); err != nil {
		return err
	}
	report, err := crowd.Run(cmd.Context(), o)
	if err != nil {
		return err
	}
	if f.json {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(report)
	}
	if n := report.Violations(); n > 0 {
		return fmt.Errorf("%d checks failed with --seed %d", n, report.Seed)
	}
	fmt.Fprintln(progress, "Every check passed with --seed", report.Seed)
	return err
}

func (f *crowdFlags) resolve() (o crowd.Options, err error) {
	o = f.options
	if f.hubCores < 1 {
		return o, fmt.Errorf("--hub-cores must be at least 1, not %d", f.hubCores)
	}
	hubs, err := parseSubjects([]string{f.binary}, f.sets)
	if err != nil {
		return o, err
	}
	o.Binary, o.Laneway, o.Settings, o.Role = hubs[0].Binary, hubs[0].Laneway, hubs[0].Settings, crowd.Role(f.role)
	if o.Binary == "" {
		return o, fmt.Errorf("--binary must name a daemon, not %q", f.binary)
	}
	for _, e := range f.events {
		o.Events = append(o.Events, crowd.Event(e))
	}
	if f.events == nil {
		o.Events = slices.DeleteFunc(crowd.Events(), func(e crowd.Event) bool { return e.NeedsLaneway() && !o.Laneway })
	}
	return o, nil
}
