package lighthouse

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"laneway/internal/config"
	"laneway/internal/nldump"
)

const (
	// retryGap is how soon a failed lookup or listing is tried again.
	retryGap = 5 * time.Second
	// localSettle is the wait between a prompt and the look at the local addresses, so that one that is removed and put back is not lost.
	localSettle = 2 * time.Second
	// maxNameAddrs bounds the addresses kept for one name.
	maxNameAddrs = 32
	// parallelLookups bounds the lookups in flight.
	parallelLookups = 64
	// lookupGap spaces the lookups of one name that handshakes ask for.
	lookupGap = time.Second
)

// Surroundings is what Discovery needs from the operating system. Nobody changes
// one once it is published.
type Surroundings struct {
	// Local holds the interface addresses that may be advertised.
	Local []netip.Addr
	// Names holds the names that have a new answer. For one that is absent, Discovery
	// keeps the addresses that it has.
	Names map[string][]netip.Addr
}

// Resolver looks up names. net.DefaultResolver is one.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Watch publishes the surroundings at once, then whenever they change, until ctx ends. Hand each to
// Discovery.Observe, and send wanted the names in Output.Resolve. Prompt it by readdressed whenever
// the host's addresses or interfaces may have changed. After a reload, stop it and start another.
func Watch(ctx context.Context, cfg *config.Config, resolver Resolver, wanted <-chan string, readdressed <-chan struct{}, log *slog.Logger, publish func(Surroundings)) {
	r := resolving{cfg: cfg.StaticMap, resolver: resolver, log: log, slots: semaphore.NewWeighted(parallelLookups), answers: make(chan answer)}
	var followers sync.WaitGroup
	defer followers.Wait()
	wake := map[string]chan struct{}{}
	for _, l := range lookups(cfg) {
		woken := make(chan struct{}, 1)
		wake[l.name] = woken
		followers.Go(func() { r.follow(ctx, l, woken) })
	}

	var s Surroundings
	var look <-chan time.Time // nil unless one is due
	listLocal := func(first bool) {
		look = nil
		if local, err := LocalAddrs(cfg.Lighthouse.LocalAllow); err != nil {
			log.Warn("Cannot list the addresses to advertise", "error", err)
			look = time.After(retryGap)
		} else if first || !slices.Equal(local, s.Local) {
			s.Local = local
			publish(s)
		}
	}
	listLocal(true)
	for {
		select {
		case <-ctx.Done():
			return
		case <-readdressed:
			if look == nil {
				look = time.After(localSettle)
			}
		case <-look:
			listLocal(false)
		case name := <-wanted:
			select {
			case wake[name] <- struct{}{}:
			default:
			}
		case a := <-r.answers:
			publish(Surroundings{Local: s.Local, Names: map[string][]netip.Addr{a.name: a.addrs}})
		}
	}
}

// lookup is one name of the configuration.
type lookup struct {
	name, network string
	// An advertised name has no timeout but the resolver's own, as in Nebula.
	advertised bool
}

type answer struct {
	name  string
	addrs []netip.Addr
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

// resolving is what the lookups of one Watch share. Each name has a goroutine, so that a slow one holds up no other.
type resolving struct {
	cfg      config.StaticMap
	resolver Resolver
	log      *slog.Logger
	slots    *semaphore.Weighted
	answers  chan answer
}

// follow looks a name up on its cadence and when woken, and sends each answer that differs from the last.
func (r *resolving) follow(ctx context.Context, l *lookup, woken <-chan struct{}) {
	var (
		known   []netip.Addr
		lastErr error
	)
	for pace := rate.NewLimiter(rate.Every(min(lookupGap, r.cfg.Cadence)), 1); pace.Wait(ctx) == nil; {
		addrs, err := r.ask(ctx, l)
		wait := r.cfg.Cadence
		if err != nil {
			wait = min(wait, retryGap)
			if lastErr == nil && ctx.Err() == nil {
				r.log.Warn("Cannot resolve a name, and will keep trying", "name", l.name, "error", err)
			}
		} else if !slices.Equal(addrs, known) {
			select {
			case r.answers <- answer{l.name, addrs}:
				known = addrs
			case <-ctx.Done():
			}
		}
		lastErr = err
		select {
		case <-time.After(wait):
		case <-woken:
		case <-ctx.Done():
		}
	}
}

func (r *resolving) ask(ctx context.Context, l *lookup) ([]netip.Addr, error) {
	if err := r.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.slots.Release(1)
	if !l.advertised {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.cfg.LookupTimeout)
		defer cancel()
	}
	found, err := r.resolver.LookupNetIP(ctx, l.network, l.name)
	addrs := make([]netip.Addr, len(found))
	for i, a := range found {
		addrs[i] = a.Unmap()
	}
	// Sorted, so that round-robin DNS does not look like a change.
	slices.SortFunc(addrs, netip.Addr.Compare)
	return addrs[:min(len(addrs), maxNameAddrs)], err
}

// LocalAddrs lists the interface addresses that allow admits, leaving out loopback
// and link-local ones.
func LocalAddrs(allow config.LocalAllowList) ([]netip.Addr, error) {
	// A host may have hundreds of veths, and thousands of addresses on one interface. So a name is asked for only if it matters, and once.
	addrs, err := nldump.Addrs(nil)
	if err != nil {
		return nil, err
	}
	var local []netip.Addr
	refused := map[int]bool{}
	for _, a := range addrs {
		addr, _ := netip.AddrFromSlice(a.IP)
		if addr = addr.Unmap(); !addr.IsGlobalUnicast() || !allow.Allow(addr) {
			continue
		}
		if _, known := refused[a.LinkIndex]; !known && allow.NamesInterfaces() {
			link, err := netlink.LinkByIndex(a.LinkIndex)
			if err != nil {
				return nil, fmt.Errorf("the interface of %s: %w", addr, err)
			}
			refused[a.LinkIndex] = !allow.AllowInterface(link.Attrs().Name)
		}
		if !refused[a.LinkIndex] {
			local = append(local, addr)
		}
	}
	return local, nil
}
