package drill

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// paths is how many equal paths the 5-tuples between hosts are hashed onto, for Blackhole.
const paths = 8

// Kind is a kind of fault.
type Kind string

// The faults. All but Blackhole name a site.
const (
	Blackhole  Kind = "blackhole"  // one path of eight drops everything, fleet-wide
	Lighthouse Kind = "lighthouse" // a site's lighthouse is killed, and later started
	Cut        Kind = "cut"        // a site can reach no other
	Restart    Kind = "restart"    // every daemon of a site is killed, and later started
	Revoke     Kind = "revoke"     // one host of a site is blocklisted for good, and must be shut out by the fault's end
)

// Fault is one thing that goes wrong for a while.
type Fault struct {
	Kind   Kind          `json:"kind"`
	Target string        `json:"target"` // a site, or the number of a path
	At     time.Duration `json:"at_ns"`
	For    time.Duration `json:"for_ns"`
}

func (f Fault) String() string { return fmt.Sprintf("%s:%s@%v+%v", f.Kind, f.Target, f.At, f.For) }

// ParseFault reads what String writes, such as "cut:west@40s+15s".
func ParseFault(text string) (Fault, error) {
	kind, rest, _ := strings.Cut(text, ":")
	target, rest, _ := strings.Cut(rest, "@")
	atText, forText, _ := strings.Cut(rest, "+")
	at, atErr := time.ParseDuration(atText)
	length, forErr := time.ParseDuration(forText)
	if atErr != nil || forErr != nil {
		return Fault{}, fmt.Errorf("a fault is KIND:TARGET@START+LENGTH, such as cut:west@40s+15s, not %q", text)
	}
	return Fault{Kind: Kind(kind), Target: target, At: at, For: length}, nil
}

// StandardFaults spreads one fault of each kind over a load. Paths die first,
// while every pair has a tunnel, since a Nebula host's first handshake has only one
// path. A lighthouse stays dead through the cut and the restart.
func StandardFaults(machines []Machine, load time.Duration) []Fault {
	sites := Options{Machines: machines}.sites()
	if len(sites) == 0 {
		return nil
	}
	site := func(n int) string { return sites[n%len(sites)] }
	part := load / 30
	return []Fault{
		{Blackhole, "0", 2 * part, 2 * part},
		{Blackhole, "1", 5 * part, 2 * part},
		{Lighthouse, site(0), 8 * part, 20 * part},
		{Cut, site(1), 10 * part, 3 * part},
		{Revoke, site(0), 17 * part, part},
		{Restart, site(2), 20 * part, part},
	}
}

func (f Fault) validate(o Options) error {
	switch f.Kind {
	case Blackhole:
		if path, err := strconv.Atoi(f.Target); err != nil || path < 0 || path >= paths {
			return fmt.Errorf("fault %v: the path must be from 0 to %d", f, paths-1)
		}
	case Lighthouse, Cut, Restart, Revoke:
		if !slices.Contains(o.sites(), f.Target) {
			return fmt.Errorf("fault %v: the site must be one of %v", f, o.sites())
		}
	default:
		return fmt.Errorf("fault %v: the kind must be %s, %s, %s, %s or %s", f, Blackhole, Lighthouse, Cut, Restart, Revoke)
	}
	if f.At < 0 || f.For <= 0 || f.At+f.For > o.Load {
		return fmt.Errorf("fault %v: it must lie within the load's %v", f, o.Load)
	}
	for _, other := range o.Faults {
		sameDaemon := f.Target == other.Target && f.kills() && other.kills()
		if other != f && sameDaemon && f.At <= other.At+other.For && other.At <= f.At+f.For {
			return fmt.Errorf("faults %v and %v kill one daemon at the same time", f, other)
		}
	}
	return nil
}

func (f Fault) kills() bool { return f.Kind == Restart || f.Kind == Lighthouse }

// inflict does this machine's part of a fault, and undoes it.
func (r *run) inflict(ctx context.Context, f Fault) error {
	if !r.until(ctx, r.plan.WarmUp+f.At) {
		return nil
	}
	r.Say(f.String())
	if f.Kind == Revoke {
		return r.revoke(ctx, f)
	}
	end := r.plan.WarmUp + f.At + f.For
	if f.kills() {
		var group errgroup.Group
		for _, h := range r.hosts {
			if h.Site == f.Target && (h.Role == Finder || h.Role == Worker && f.Kind == Restart) {
				group.Go(func() error { return r.restart(ctx, h, end) })
			}
		}
		return group.Wait()
	}
	heal, err := r.gateway.drop(r.dropRules(f))
	if err != nil {
		return fmt.Errorf("fault %v: %w", f, err)
	}
	r.until(ctx, end)
	return heal()
}

func (r *run) dropRules(f Fault) []rule {
	if f.Kind == Blackhole {
		path, _ := strconv.Atoi(f.Target) // validated
		return []rule{onPath(uint32(path), uint32(r.plan.Seed))}
	}
	var across []netip.Addr
	for _, m := range r.plan.Machines {
		if (m.Site == f.Target) != (r.hosts[0].Site == f.Target) {
			across = append(across, m.Addr)
		}
	}
	return toAny(across)
}

// restart kills a daemon, starts it at a given time, and times its return.
func (r *run) restart(ctx context.Context, h *host, at time.Duration) error {
	outage := Outage{Host: h.Name, At: r.Now()}
	h.restarting.Add(1)
	h.changing.Lock()
	h.process.Kill()
	h.changing.Unlock()
	var err error
	if r.until(ctx, at) {
		err = h.start(ctx)
	}
	if h.restarting.Done(); err != nil || ctx.Err() != nil {
		return err
	}
	outage.For = r.Now() - outage.At
	r.Locked(func() { r.record.Outages = append(r.record.Outages, outage) })
	return r.meet(ctx, h, AfterRestart, r.plan.WarmUp+r.plan.Load)
}
