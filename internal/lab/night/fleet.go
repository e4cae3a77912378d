package night

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"laneway/internal/fleet/protocol"
	"laneway/internal/lab"
	"laneway/internal/lab/night/plan"
	"laneway/internal/lab/traffic"
)

const (
	authorityPort = 4280
	// An overloaded host's daemon has overloadedShare of a core.
	overloadedShare = 0.01
	// summariesTime is how long hosts take to notice that they are quiet, and to say so after their next sync.
	summariesTime = 2*protocol.PollTime + 3*time.Second
)

// Trouble is the faults that a night's report should find, and where that goes.
type Trouble struct {
	// SlowPaths of the trunk between the first two sites are slow all night, both ways.
	SlowPaths int
	// Overloaded render hosts of the second site are short of CPU in every burst.
	Overloaded int
	// Report, if set, has the Laneway hosts join a fleet. It is a directory for that fleet's report in each form.
	Report string
}

func (o Options) checkTrouble() error {
	switch renderHosts := o.Farm.Hosts/o.Farm.Sites - 1 - o.Farm.Filers; {
	case o.SlowPaths < 0 || o.SlowPaths > o.Farm.Paths-o.DeadPaths:
		return fmt.Errorf("from 0 to %d of a trunk's paths can be slow, not %d", o.Farm.Paths-o.DeadPaths, o.SlowPaths)
	case o.Overloaded < 0 || o.Overloaded > renderHosts:
		return fmt.Errorf("from 0 to %d render hosts of a site can be overloaded, not %d", renderHosts, o.Overloaded)
	case o.Report != "" && !o.layout().alone():
		return errors.New("a fleet's report needs one machine")
	}
	return nil
}

// slowed returns the rate of a trunk's path. Those that die are the first, and the slow ones the last.
func (o Options) slowed(t plan.Trunk, path int, rate float64) float64 {
	if t.From+t.To == 1 && path >= o.Farm.Paths-o.SlowPaths {
		return plan.SlowShare * rate
	}
	return rate
}

// overload lasts until lift is called.
func (f *farm) overload() (lift func() error, err error) {
	var lifts []func() error
	for rank := range f.Overloaded {
		if n := f.nodes[f.Farm.Host(1, plan.Render, rank).Index]; n.daemon != nil {
			one, err := n.daemon.Throttle(overloadedShare)
			if err != nil {
				return nil, err
			}
			lifts = append(lifts, one)
		}
	}
	return func() (err error) {
		for _, one := range lifts {
			err = errors.Join(err, one())
		}
		return err
	}, nil
}

func (f *farm) hasFleet() bool { return (f.Report != "" || f.SiteCap > 0) && f.Subject.Laneway }

// groups returns those of a node's certificate.
func (f *farm) groups(n *node) []string {
	if !f.hasFleet() {
		return nil
	}
	return []string{fmt.Sprint("site-", n.Site), strings.Split(n.String(), "-")[0]}
}

func (f *farm) fleetDir() string { return filepath.Join(f.lab.Dir, "fleet") }

func (f *farm) runFleet(ctx context.Context, args ...string) (string, error) {
	return f.first(0, plan.Lighthouse).machine.Run(ctx, f.Subject.Binary, append([]string{"fleet", "--dir", f.fleetDir()}, args...)...)
}

// adopt follows the manual's steps for a network that exists. The authority runs beside the first lighthouse, and no daemon has started.
func (f *farm) adopt(ctx context.Context) error {
	if !f.hasFleet() {
		return nil
	}
	f.Progress("joining a fleet")
	dir, machine := f.fleetDir(), f.first(0, plan.Lighthouse).machine
	err := cmp.Or(os.Mkdir(dir, 0o700), f.lab.CA.Save(dir))
	for _, n := range f.nodes {
		err = cmp.Or(err, os.WriteFile(filepath.Join(dir, n.String()+".crt"), n.daemon.Identity.CertPEM, 0o600))
	}
	if err != nil {
		return err
	}
	serve := exec.Command(f.Subject.Binary, "fleet", "serve", "--dir", dir, "--listen", netip.AddrPortFrom(machine.Underlay(), authorityPort).String())
	if _, err := machine.Spawn(serve, lab.Limits{CPUs: f.cores[otherServers], Nicer: trafficPriority}); err != nil {
		return err
	}
	token, err := f.runFleet(ctx, "token", "--uses", fmt.Sprint(len(f.nodes)))
	if err != nil {
		return err
	}
	members := slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.software != laneway })
	return each(members, func(n *node) error { return f.join(ctx, n, strings.TrimSpace(token)) })
}

// join moves what the command writes into the daemon's one file.
func (f *farm) join(ctx context.Context, n *node, token string) error {
	if _, err := n.machine.Run(ctx, f.Subject.Binary, "join", token, "--dir", n.daemon.File("")); err != nil {
		return err
	}
	text, err := os.ReadFile(n.daemon.File("fleet.yml"))
	if err != nil {
		return err
	}
	var joined lab.Settings
	if err := yaml.Unmarshal(text, &joined); err != nil {
		return err
	}
	return n.daemon.Configure(joined)
}

func (f *farm) saveFleetReport(ctx context.Context) error {
	if !f.hasFleet() || f.Report == "" {
		return nil
	}
	f.Progress("waiting for the hosts' summaries")
	traffic.Sleep(ctx, summariesTime)
	dir, err := filepath.Abs(f.Report)
	if err = cmp.Or(err, os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	for name, flags := range map[string][]string{"report.txt": nil, "report.json": {"--json"}} {
		out, err := f.runFleet(ctx, append([]string{"report"}, flags...)...)
		if err = cmp.Or(err, os.WriteFile(filepath.Join(dir, name), []byte(out), 0o644)); err != nil {
			return err
		}
	}
	_, err = f.runFleet(ctx, "report", "--html", filepath.Join(dir, "report.html"))
	return err
}
