package night

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/fabric"
	"laneway/internal/lab/night/plan"
)

// mostBytes bounds a phase on one trunk, and so the number of files that are drawn.
const mostBytes = 1e12

// Subject is the software that the hosts run.
type Subject struct {
	Name     string
	Binary   string // none means no tunnel
	Laneway  bool   // it runs untuned, and has a local API. Anything else is tuned
	Settings lab.Settings
}

// Burst is phases that begin at the same instant.
type Burst []plan.Phase

// ParseBurst reads phases that are joined by "+".
func ParseBurst(text string) (b Burst, err error) {
	for name := range strings.SplitSeq(text, "+") {
		phase := plan.Phase(strings.TrimSpace(name))
		if !slices.Contains(plan.Bursts(), phase) {
			return nil, fmt.Errorf("a phase is scenes, frames or caches, not %q", phase)
		}
		b = append(b, phase)
	}
	return b, nil
}

func (b Burst) String() string {
	names := make([]string, len(b))
	for i, phase := range b {
		names[i] = string(phase)
	}
	return strings.Join(names, "+")
}

// Options describes one night.
type Options struct {
	Farm    plan.Farm
	Subject Subject
	Bursts  []Burst // they follow plan.Start, one after another
	// Settle is the quiet time after the start.
	Settle time.Duration
	// Patience is how long a burst may take before its transfers count as failed, and how long other machines may take to appear.
	Patience time.Duration

	// NebulaShare of the render hosts run an untuned Nebula, from the path Nebula, if the subject has a tunnel.
	NebulaShare float64
	Nebula      string
	// NebulaIsLaneway says that the path leads to another build of Laneway instead.
	NebulaIsLaneway bool
	// DeadPaths of every trunk between sites die for good, at the peak: a quarter of Farm.Length into the first burst.
	DeadPaths int
	// Killed are the roles whose first host in the first site has its daemon killed at the peak, and started again.
	Killed []plan.Role
	// Plain is the number of endless transfers, outside the tunnel, from the first site to each other.
	Plain int
	// Rendering is the number of busy loops on each of the render hosts' cores.
	Rendering int
	// RealClients has a few render hosts also copy a file with rsync, rclone and smbclient, in the first burst.
	RealClients bool

	// Guests, if set, adds an artist and a rush. It is the jobs' class, or "none" for no classes at all.
	Guests string
	// SiteCap, if set, has the hosts join a fleet that caps each trunk at that share of its rate. The limit does not allow for it.
	SiteCap float64

	Trouble
	Span Span

	// Keep, if set, is a directory for some daemons' logs, and the first filer's status after each burst.
	Keep string
	// Profile also saves CPU profiles there, of the first filer and of many render hosts in each burst.
	Profile  bool
	Progress func(what string)
}

// Validate returns an error that names an option that cannot be.
func (o Options) Validate() error {
	if err := o.Farm.Validate(); err != nil {
		return err
	}
	switch {
	case len(o.Bursts) == 0:
		return errors.New("a night needs at least one phase")
	case o.DeadPaths < 0 || o.DeadPaths >= o.Farm.Paths:
		return fmt.Errorf("from 0 to %d of a trunk's %d paths can be dead, not %d", o.Farm.Paths-1, o.Farm.Paths, o.DeadPaths)
	case !(o.NebulaShare >= 0 && o.NebulaShare <= 1):
		return fmt.Errorf("the share of Nebulas is from 0 to 1, not %v", o.NebulaShare)
	case o.Plain < 0 || o.Rendering < 0 || o.Settle < 0 || o.Patience <= 0:
		return errors.New("counts and times cannot be negative, and the patience must be above 0")
	case !(o.SiteCap >= 0) || o.SiteCap > 0 && !o.layout().alone():
		return errors.New("a cap is a share above 0, and needs one machine")
	case o.Profile && o.Keep == "":
		return errors.New("profiles need a directory to be kept in")
	}
	if err := cmp.Or(o.checkSpan(), o.checkTrouble(), o.checkGuests()); err != nil {
		return err
	}
	return o.checkSize()
}

// peak returns how far into the first burst the faults come.
func (o Options) peak() time.Duration { return o.Farm.Length / 4 }

// checkSize refuses a night that the lab has no room for, or that needs more descriptors than this process may have.
func (o Options) checkSize() error {
	f := o.Farm
	switch {
	case f.Hosts > fabric.MaxPorts:
		return fmt.Errorf("a lab has at most %d hosts, not %d", fabric.MaxPorts, f.Hosts)
	case f.Paths > fabric.MaxPaths/fabric.Trunk(0, f.Sites):
		return fmt.Errorf("the trunks of %d sites have at most %d paths, not %d", f.Sites, fabric.MaxPaths/fabric.Trunk(0, f.Sites), f.Paths)
	case max(f.Rate, f.LocalRate)*float64(f.Paths)*f.Length.Seconds()/8 > mostBytes:
		return fmt.Errorf("a trunk carries at most %.0f GB in a phase: lower the rate or the length", mostBytes/1e9)
	}
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return err
	}
	files := func(h plan.Host, n int) int {
		if o.layout().ofHost(h) == o.Span.Index {
			return n
		}
		return 0
	}
	for _, b := range append([]Burst{{plan.Start}}, o.Bursts...) {
		need := 500 // the lab's own
		for _, h := range f.All() {
			need += files(h, 2) // its namespace and its process
		}
		for _, j := range o.jobs(b) {
			need += files(j.Client, o.connections(j)) + files(j.Filer, o.connections(j))
		}
		if uint64(need) > limit.Cur {
			return fmt.Errorf("%s needs %d open files, and the limit (ulimit -n) is %d", b, need, limit.Cur)
		}
	}
	return nil
}

// shared returns what all the machines must agree on.
func (o Options) shared() string {
	return fmt.Sprintf("%+v, %d machines, %s, phases %v, stock %v, dead %d, killed %v, plain %d",
		o.Farm, len(o.Span.Machines), o.Subject.Name, o.Bursts, o.NebulaShare, o.DeadPaths, o.Killed, o.Plain)
}

func (o Options) softwareOf(h plan.Host) software {
	switch {
	case o.Subject.Binary == "":
		return noTunnel
	case o.staysOnNebula(h) && o.NebulaIsLaneway, !o.staysOnNebula(h) && o.Subject.Laneway:
		return laneway
	}
	return nebula
}

// staysOnNebula spreads NebulaShare evenly over each site's render hosts.
func (o Options) staysOnNebula(h plan.Host) bool {
	return h.Role == plan.Render && int(float64(h.Rank+1)*o.NebulaShare) > int(float64(h.Rank)*o.NebulaShare)
}
