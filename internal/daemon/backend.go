package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"laneway/internal/api"
	"laneway/internal/doctor"
	"laneway/internal/lanes"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki"
)

// backend answers the local API. It copies what it needs on the control
// goroutine, and does the rest on the request's own.
type backend struct {
	parts    *parts
	settings *settings
	version  string
	started  mono.Time
	meter    meter
	chosen   chosenMeter
	// snapshotting lets one request at a time ask the kernel, since each that waits there takes a thread.
	snapshotting sync.Mutex
}

func (b *backend) Status(ctx context.Context, q api.Query) (*api.Status, error) {
	if q.Collect {
		runtime.GC()
		runtime.GC() // a sync.Pool lets go only at the second
	}
	q.Peer = b.unqualify(ctx, q.Peer)
	var seen *rawSample
	if q.Sample > 0 {
		var err error
		if seen, err = b.takeSample(ctx, q.Sample); err != nil {
			return nil, err
		}
	}
	if q.NoPeers {
		status, err := b.snapshotOf(ctx, b.isLighthouse)
		if err == nil {
			status.Peers = []api.Peer{}
		}
		return status, err
	}
	status, err := b.meteredSnapshot(ctx, q.Peer)
	if err != nil {
		return nil, err
	}
	if q.Peer != "" {
		if status.Peers, err = match(status, q.Peer); err != nil {
			return nil, err
		}
	}
	if seen != nil {
		b.addSample(status, seen, q.Peer != "")
	}
	return status, nil
}

// meteredSnapshot is a status with all rates. Asked about one peer, a hub leaves the others unread, and so out of its health.
func (b *backend) meteredSnapshot(ctx context.Context, peer string) (*api.Status, error) {
	wanted, rates := everyPeer, &b.meter
	if peer != "" && b.parts.plane.Stats().Peers > manyPeers {
		called := calledBy(peer)
		wanted, rates = func(c *pki.Peer) bool { return called(c) || b.isLighthouse(c) }, b.chosen.meterOf(peer)
	}
	status, err := b.snapshotOf(ctx, wanted)
	if err == nil && !rates.rate(status.Peers, mono.Now()) {
		time.Sleep(shortestRate)
		if status, err = b.snapshotOf(ctx, wanted); err == nil {
			rates.rate(status.Peers, mono.Now())
		}
	}
	return status, err
}

// calledBy returns the test for the peers that an address or a name may stand for.
func calledBy(peer string) func(*pki.Peer) bool {
	addr, _ := netip.ParseAddr(peer) // or else it is a name
	return func(c *pki.Peer) bool { return slices.Contains(c.Addrs, addr) || strings.EqualFold(c.Name, peer) }
}

var errNoPeerNamed = errors.New("no tunnel to a peer")

// match returns the peers with an address or a name, and at least one.
func match(s *api.Status, peer string) ([]api.Peer, error) {
	addr, notAddr := netip.ParseAddr(peer)
	for _, is := range []func(api.Peer) bool{
		func(p api.Peer) bool { return slices.Contains(p.Addrs, addr) },
		func(p api.Peer) bool { return notAddr != nil && p.Name == peer },
		func(p api.Peer) bool { return notAddr != nil && strings.EqualFold(p.Name, peer) },
	} {
		if found := slices.DeleteFunc(slices.Clone(s.Peers), func(p api.Peer) bool { return !is(p) }); len(found) > 0 {
			return found, nil
		}
	}
	if notAddr != nil {
		return nil, fmt.Errorf("%w named %q: make one with 'laneway ping'", errNoPeerNamed, peer)
	}
	if i := slices.IndexFunc(s.Pending, func(p api.Pending) bool { return p.Addr == addr }); i >= 0 {
		return nil, fmt.Errorf("no tunnel yet: %s", doctor.Unanswered(s.Host.NAT, s.Pending[i]))
	}
	return nil, fmt.Errorf("no tunnel to %s", addr)
}

// resolve finds the one peer that an address or a name stands for.
func (b *backend) resolve(ctx context.Context, peer string) (api.Peer, error) {
	status, err := b.snapshotOf(ctx, calledBy(peer))
	if err != nil {
		return api.Peer{}, err
	}
	found, err := match(status, peer)
	if err != nil {
		return api.Peer{}, err
	}
	if len(found) > 1 {
		return api.Peer{}, fmt.Errorf("%d peers are named %q, so use an address, such as %s or %s", len(found), peer, found[0].Addrs[0], found[1].Addrs[0])
	}
	return found[0], nil
}

// unqualify replaces a peer's name that has a DNS suffix by its address, as only the lighthouses know the suffix. It returns anything else as it is.
func (b *backend) unqualify(ctx context.Context, peer string) string {
	if _, err := netip.ParseAddr(peer); err == nil || !strings.Contains(peer, ".") {
		return peer
	}
	if _, err := b.resolve(ctx, peer); !errors.Is(err, errNoPeerNamed) {
		return peer
	}
	waiting, cancel := context.WithTimeout(ctx, api.DefaultTimeout/3)
	defer cancel()
	addr, err := b.parts.lookUp(waiting, peer, b.settings.current.Load().cfg.Lighthouse.Hosts)
	if err != nil {
		return peer
	}
	return addr.String()
}

// addressOf asks the lighthouses, until the deadline, for a name that no peer has.
func (b *backend) addressOf(ctx context.Context, peer string, deadline time.Time) (netip.Addr, error) {
	if addr, err := netip.ParseAddr(peer); err == nil {
		return addr, nil
	}
	known, err := b.resolve(ctx, peer)
	if errors.Is(err, errNoPeerNamed) {
		waiting, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		addr, whyNot := b.parts.lookUp(waiting, peer, b.settings.current.Load().cfg.Lighthouse.Hosts)
		if whyNot == nil {
			return addr, nil
		}
		// The peer may have got its tunnel meanwhile, as a Nebula lighthouse does just after this host starts.
		if known, err = b.resolve(ctx, peer); errors.Is(err, errNoPeerNamed) {
			err = fmt.Errorf("no tunnel to a peer named %q, and %w", peer, whyNot)
		}
	}
	if err != nil {
		return netip.Addr{}, err
	}
	return known.Addrs[0], nil
}

func (b *backend) Ping(ctx context.Context, peer string) (*api.Ping, error) {
	deadline := time.Now().Add(api.PingWait)
	addr, err := b.addressOf(ctx, peer, deadline)
	if err != nil {
		return nil, err
	}

	type outcome struct {
		reply *api.Ping
		err   error
	}
	done, m := make(chan outcome, 1), b.parts.mesh
	if err := b.parts.control.call(ctx, func(now mono.Time) {
		m.Ping(addr.Unmap(), now, func(results []lanes.PingResult, err error) {
			done <- outcome{pingReply(addr, results), err}
		})
	}); err != nil {
		return nil, err
	}
	var result outcome
	select {
	case result = <-done:
	case <-time.After(time.Until(deadline)):
		result.err = errors.New("no answer")
	case <-ctx.Done():
		return nil, ctx.Err()
	}

	var state mesh.PeerStatus
	var pending []mesh.PendingStatus
	var nat mesh.NATStatus
	if err := b.parts.control.call(ctx, func(now mono.Time) {
		state, _ = m.Peer(addr.Unmap(), now)
		if result.err != nil {
			pending, nat = m.Pending(), m.NAT(now)
		}
	}); err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(pending, func(p mesh.PendingStatus) bool { return p.Addr == addr }); i >= 0 {
		why := doctor.Unanswered(describeNAT(nat, b.settings.current.Load().cfg), describePending(pending[i], mono.Now()))
		if id := b.settings.current.Load().id; !id.InOverlay(addr.Unmap()) {
			why += fmt.Sprintf(". It is outside the overlay %v: use the peer's overlay address", id.Networks())
		}
		return nil, errors.New(why)
	}
	if result.err != nil {
		return nil, fmt.Errorf("%s: %w", addr, result.err)
	}
	if state.Peer != nil {
		result.reply.Name, result.reply.Software, result.reply.Relay = state.Peer.Name, software(state), state.Relay
	}
	return result.reply, nil
}

func pingReply(addr netip.Addr, results []lanes.PingResult) *api.Ping {
	reply := &api.Ping{Addr: addr, Lanes: []api.LanePing{}}
	for _, r := range results {
		reply.Lanes = append(reply.Lanes, api.LanePing{Number: r.Lane, RTTMillis: api.Millis(r.RTT), Lost: r.Lost})
	}
	slices.SortFunc(reply.Lanes, func(a, b api.LanePing) int { return a.Number - b.Number })
	return reply
}

func (b *backend) ClosePeer(ctx context.Context, peer string) (*api.Closed, error) {
	known, err := b.resolve(ctx, b.unqualify(ctx, peer))
	if err != nil {
		return nil, err
	}
	var failure error
	err = b.parts.control.call(ctx, func(now mono.Time) { failure = b.parts.mesh.ClosePeer(known.Addrs[0], now) })
	if err = errors.Join(err, failure); err != nil {
		return nil, err
	}
	return &api.Closed{Name: known.Name, Addr: known.Addrs[0]}, nil
}

func (b *backend) Reload(ctx context.Context) (*api.Reload, error) { return b.settings.request(ctx) }

func (b *backend) Doctor(ctx context.Context) ([]api.Finding, error) {
	status, err := b.snapshot(ctx)
	if err != nil {
		return nil, err
	}
	cfg := b.settings.current.Load().cfg
	mark := cfg.Listen.SoMark
	nics, err := doctor.FindNICs(status, mark)
	if err != nil {
		return nil, err
	}
	findings := append(doctor.Examine(status, nics), doctor.Kernel(status.Host))
	findings = append(findings, doctor.Arrivals(status, mark)...)
	if status.Host.Device != "" {
		links := b.parts.edge.findLinks(cfg)
		findings = append(findings, doctor.Routes(status, mark, func(to netip.AddrPort) bool { return len(links.Routes(to)) > 0 }))
	}
	return findings, nil
}
