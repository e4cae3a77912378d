package lighthouse

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/errgroup"

	"laneway/internal/config"
)

const (
	// watchPeriod is how soon a new local address is noticed, and a failed lookup retried.
	watchPeriod = 5 * time.Second
	// maxNameAddrs bounds the addresses kept for one name.
	maxNameAddrs = 32
	// parallelLookups bounds the lookups in flight.
	parallelLookups = 16
)

// Surroundings is what Discovery needs from the operating system. Nobody changes
// one once it is published.
type Surroundings struct {
	// Local holds the interface addresses that may be advertised.
	Local []netip.Addr
	// Names holds the names that have resolved. For one that is absent, Discovery
	// keeps the addresses that it has.
	Names map[string][]netip.Addr
}

// Resolver looks up names. net.DefaultResolver is one.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Watch publishes the surroundings at once, then whenever they change, until ctx
// ends. Hand each to Discovery.Observe. After a reload, stop it and start another.
func Watch(ctx context.Context, cfg *config.Config, resolver Resolver, log *slog.Logger, publish func(Surroundings)) {
	var s Surroundings
	names := lookups(cfg)
	ticker := time.NewTicker(min(watchPeriod, cmp.Or(cfg.StaticMap.Cadence, watchPeriod)))
	defer ticker.Stop()
	// Each round is timed by its tick, so that a cadence of whole periods is exact.
	for now, first := time.Now(), true; ; first = false {
		local, err := LocalAddrs(cfg.Lighthouse.LocalAllow)
		if err != nil {
			log.Warn("Cannot list the addresses to advertise", "error", err)
		} else if first || !slices.Equal(local, s.Local) {
			s.Local = local
			publish(s)
		}
		if found := resolve(ctx, now, names, cfg.StaticMap, resolver, log); !maps.EqualFunc(found, s.Names, slices.Equal) {
			s.Names = found
			publish(s)
		}
		select {
		case <-ctx.Done():
			return
		case now = <-ticker.C:
		}
	}
}

// lookup is one name and its last good answer.
type lookup struct {
	name, network string
	addrs         []netip.Addr
	due           time.Time
	failing       bool
	// An advertised name has no timeout but the resolver's own, as in Nebula.
	advertised bool
	// pending brings the answer to a question that is under way.
	pending chan answer
}

var errPending = errors.New("no answer yet")

type answer struct {
	addrs []netip.Addr
	err   error
}

// lookups lists each name in cfg once.
func lookups(cfg *config.Config) []*lookup {
	var all []*lookup
	listed := map[string]*lookup{}
	add := func(remotes []config.HostPort, network string, advertised bool) {
		for _, remote := range remotes {
			if l := listed[remote.Host]; l != nil {
				l.advertised = l.advertised || advertised
			} else if _, isAddr := remote.AddrPort(); !isAddr {
				l = &lookup{name: remote.Host, network: network, advertised: advertised}
				listed[remote.Host], all = l, append(all, l)
			}
		}
	}
	for _, host := range cfg.StaticHosts {
		add(host.Remotes, cfg.StaticMap.Network, false)
	}
	add(cfg.Lighthouse.AdvertiseAddrs, "ip", true)
	return all
}

// resolve refreshes the lookups that are due, and returns every known answer.
func resolve(ctx context.Context, now time.Time, all []*lookup, c config.StaticMap, resolver Resolver, log *slog.Logger) map[string][]netip.Addr {
	var group errgroup.Group
	group.SetLimit(parallelLookups)
	for _, l := range all {
		if now.Before(l.due) {
			continue
		}
		group.Go(func() error {
			err := l.refresh(ctx, now, c, resolver)
			if errors.Is(err, errPending) {
				return nil
			}
			if err != nil && !l.failing && ctx.Err() == nil {
				log.Warn("Cannot resolve a name, and will keep trying", "name", l.name, "error", err)
			}
			l.failing = err != nil
			return nil
		})
	}
	_ = group.Wait() // Each failure has been logged.

	found := map[string][]netip.Addr{}
	for _, l := range all {
		if len(l.addrs) > 0 {
			found[l.name] = l.addrs
		}
	}
	return found
}

// ask returns the resolver's answer. A question with no timeout is left to a later call after wait, so that it holds up nothing else.
func (l *lookup) ask(ctx context.Context, wait time.Duration, resolver Resolver) answer {
	question := func(ctx context.Context) answer {
		addrs, err := resolver.LookupNetIP(ctx, l.network, l.name)
		return answer{addrs, err}
	}
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if !l.advertised {
		return question(waiting)
	}
	if l.pending == nil {
		l.pending = make(chan answer, 1)
		go func() { l.pending <- question(ctx) }()
	}
	select {
	case got := <-l.pending:
		l.pending = nil
		return got
	case <-waiting.Done():
		return answer{err: errPending}
	}
}

func (l *lookup) refresh(ctx context.Context, now time.Time, c config.StaticMap, resolver Resolver) error {
	got := l.ask(ctx, c.LookupTimeout, resolver)
	if got.err != nil {
		return got.err
	}
	addrs := make([]netip.Addr, len(got.addrs))
	for i, a := range got.addrs {
		addrs[i] = a.Unmap()
	}
	// Sorted, so that round-robin DNS does not look like a change.
	slices.SortFunc(addrs, netip.Addr.Compare)
	l.addrs, l.due = addrs[:min(len(addrs), maxNameAddrs)], now.Add(c.Cadence)
	return nil
}

// LocalAddrs lists the interface addresses that allow admits, leaving out loopback
// and link-local ones.
func LocalAddrs(allow config.LocalAllowList) ([]netip.Addr, error) {
	// A host may have hundreds of veths, so only interfaces with such addresses are asked for. A listing that a change interrupts is soon repeated.
	addrs, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil && !errors.Is(err, netlink.ErrDumpInterrupted) {
		return nil, err
	}
	var local []netip.Addr
	for _, a := range addrs {
		addr, _ := netip.AddrFromSlice(a.IP)
		if addr = addr.Unmap(); !addr.IsGlobalUnicast() || !allow.Allow(addr) {
			continue
		}
		link, err := netlink.LinkByIndex(a.LinkIndex)
		if err != nil {
			return nil, fmt.Errorf("the interface of %s: %w", addr, err)
		}
		if allow.AllowInterface(link.Attrs().Name) {
			local = append(local, addr)
		}
	}
	return local, nil
}
