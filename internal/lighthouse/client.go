package lighthouse

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/wire"
)

// Query asks every lighthouse where host is, and the DNS if static_host_map names it. The caller paces its queries.
func (d *Discovery) Query(host netip.Addr) Output {
	var out Output
	for _, remote := range d.static[host] {
		if _, isName := d.names[remote.Host]; isName {
			out.Resolve = append(out.Resolve, remote.Host)
		}
	}
	// A host that a fleet has made a lighthouse is not at its new port until it restarts.
	if !d.cfg.Lighthouse.IsClient() || d.IsLighthouse(host) && d.cfg.Fleet.Policy == "" {
		return out
	}
	for _, lighthouse := range d.cfg.Lighthouse.Hosts {
		if d.IsLighthouse(host) && (lighthouse == host || d.tunnels[lighthouse] == nil) { // or the calls to two dead ones would keep each other going
			continue
		}
		if form := d.formFor(lighthouse); form == wire.NewForm || host.Is4() {
			d.send(&out, lighthouse, &wire.Meta{Type: wire.MetaQuery, Form: form, Host: host})
		}
	}
	return out
}

// formFor follows this host's own certificate on the tunnel to lighthouse, or the
// one that a handshake would use.
func (d *Discovery) formFor(lighthouse netip.Addr) wire.AddrForm {
	if t := d.tunnels[lighthouse]; t != nil {
		return formOf(t.ownVersion)
	}
	if lighthouse.Is6() {
		return wire.NewForm
	}
	return formOf(d.id.InitiatingVersion())
}

// reports says whether this host sends updates at all.
func (d *Discovery) reports() bool {
	c := &d.cfg.Lighthouse
	return c.IsClient() && c.Interval > 0 && len(c.Hosts) > 0
}

// UpdateSoon makes an update due, but no sooner than a second after the last, so that many callers share one.
func (d *Discovery) UpdateSoon(now mono.Time) {
	d.nextUpdate = min(d.nextUpdate, max(now, d.updated.Add(time.Second)))
}

// Scatter moves the next regular update to a share of the interval from now. It is for a host that a lighthouse has kept waiting:
// a crowd that started together would otherwise send all its updates together, in every interval.
func (d *Discovery) Scatter(share float64, now mono.Time) {
	if interval := d.cfg.Lighthouse.Interval; d.nextUpdate == d.updated.Add(interval) {
		d.nextUpdate = now.Add(time.Duration(share * float64(interval)))
	}
}

// UpdateWith sends every lighthouse an update now, with some more addresses. They come first, as Nebula keeps only ten.
func (d *Discovery) UpdateWith(more []netip.AddrPort) (out Output) {
	for _, lighthouse := range d.cfg.Lighthouse.Hosts {
		if d.reports() {
			d.update(&out, lighthouse, more...)
		}
	}
	return out
}

func (d *Discovery) update(out *Output, lighthouse netip.Addr, more ...netip.AddrPort) {
	m := wire.Meta{Type: wire.MetaUpdate, Form: d.formFor(lighthouse), Addrs: slices.Concat(more, d.Advertised()), Relays: d.cfg.Relay.Relays}
	if m.Form == wire.OldForm {
		m.Host = d.id.Initiating().Cert.Networks()[0].Addr()
	}
	d.send(out, lighthouse, &m)
}

// Advertised returns the addresses that updates list: advertise_addrs, then the
// interfaces'. The slice is the caller's.
func (d *Discovery) Advertised() []netip.AddrPort {
	all := d.appendResolved(nil, d.cfg.Lighthouse.AdvertiseAddrs)
	for _, a := range d.local {
		all = append(all, netip.AddrPortFrom(a, 0))
	}
	var addrs []netip.AddrPort
	for _, a := range all {
		if a.Port() == 0 {
			a = netip.AddrPortFrom(a.Addr(), d.port)
		}
		if !d.id.InOverlay(a.Addr()) && !slices.Contains(addrs, a) {
			addrs = append(addrs, a)
		}
	}
	return addrs
}

// Observe takes what Watch has found. A change in what this host advertises
// makes an update due at once.
func (d *Discovery) Observe(now mono.Time, s Surroundings) Output {
	before := d.Advertised()
	d.local = s.Local
	changed := map[string]bool{}
	for name, addrs := range s.Names {
		if old, wanted := d.names[name]; wanted && !slices.Equal(old, addrs) {
			d.names[name], changed[name] = addrs, true
		}
	}
	if !slices.Equal(before, d.Advertised()) {
		d.nextUpdate = now
	}

	var out Output
	for _, host := range d.cfg.StaticHosts {
		for _, remote := range host.Remotes {
			if changed[remote.Host] {
				out.Learned = append(out.Learned, host.Addr)
				// A lighthouse whose name resolves late should not wait out the interval.
				if d.IsLighthouse(host.Addr) {
					d.nextUpdate = now
				}
				break
			}
		}
	}
	return out
}

// learn takes a reply or a punch notification. Both say where m.Host is.
func (d *Discovery) learn(out *Output, now mono.Time, from *pki.Peer, m *wire.Meta) error {
	if !slices.ContainsFunc(from.Addrs, d.IsLighthouse) {
		return fmt.Errorf("%s gave directions, but is not in lighthouse.hosts", from.Addrs[0])
	}
	if !m.Host.IsValid() {
		return errors.New("directions name no host")
	}
	addrs := d.appendUsable(nil, m.Host, m)
	d.touch(now, m.Host).set(from.Addrs[0], addrs, slices.Clone(m.Relays))
	if m.Type == wire.MetaReply {
		out.Learned, out.Callers = append(out.Learned, m.Host), m.Callers
		return nil
	}

	out.Seekers = append(out.Seekers, m.Host)
	punchy := &d.cfg.Punchy
	d.punches.push(delayed{due: now.Add(punchy.Delay), host: m.Host, addrs: addrs})
	if punchy.Respond {
		d.responds.push(delayed{due: now.Add(punchy.RespondDelay), host: m.Host})
	}
	if len(d.cfg.Relay.Relays) > 0 {
		d.expected.push(delayed{due: now.Add(d.Patience()), host: m.Host})
	}
	return nil
}

const (
	// maxDelayed bounds each queue of work that punch notifications have asked for.
	maxDelayed = 8192
	// maxDelayedPerHost keeps one asker from filling a queue, or from aiming a stream
	// of punches at addresses of its choice. Each of its queries makes a notification.
	maxDelayedPerHost = 8
)

type delayed struct {
	due   mono.Time
	host  netip.Addr
	addrs []netip.AddrPort
}

// delayQueue is first in, first out. Its entries share one delay, so that is also
// the order in which they fall due, but for a moment after a reload shortens it.
type delayQueue struct {
	entries   []delayed
	byHost    map[netip.Addr]int
	overflows *bound.Counts
}

func (q *delayQueue) push(e delayed) {
	if q.byHost[e.host] == maxDelayedPerHost || q.overflows.Full(bound.Punches, len(q.entries), maxDelayed) {
		return
	}
	if q.byHost == nil {
		q.byHost = map[netip.Addr]int{}
	}
	q.entries = append(q.entries, e)
	q.byHost[e.host]++
}

func (q *delayQueue) pop() delayed {
	e := q.entries[0]
	if q.byHost[e.host]--; q.byHost[e.host] == 0 {
		delete(q.byHost, e.host)
	}
	if q.entries = q.entries[1:]; len(q.entries) == 0 {
		q.entries, q.byHost = nil, nil
	}
	return e
}

func (q *delayQueue) deadline() mono.Time {
	if len(q.entries) == 0 {
		return mono.Never
	}
	return q.entries[0].due
}

// Until a lighthouse has an update, it cannot name this host's relays, and the next may be a whole lighthouse.interval away.
// So the first on each tunnel is repeated, but only a few times, as an old Nebula acknowledges none.
const (
	maxRepeats = 3
	repeatGap  = 1500 * time.Millisecond
)

func (d *Discovery) repeatUpdates(out *Output, now mono.Time) {
	if d.nextRepeat == 0 || now < d.nextRepeat {
		return
	}
	d.nextRepeat = 0
	for _, lighthouse := range d.cfg.Lighthouse.Hosts {
		if t := d.tunnels[lighthouse]; t != nil && t.repeats > 0 && d.reports() {
			d.update(out, lighthouse)
			t.repeats, d.nextRepeat = t.repeats-1, now.Add(repeatGap)
		}
	}
}
