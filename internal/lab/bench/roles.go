package bench

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// roleCases measure the first host as a lighthouse, a relay or a gateway. With
// Nebula ends only that host differs between subjects, though the ends may be the limit.
func roleCases() []Case {
	const short, newPeers = 5 * time.Second, 15
	hosts := func(n int) lab.Options { return lab.Options{Hosts: n} }
	framed := relayMTU()
	return append([]Case{
		{Name: "lighthouse", About: "16 hosts each keep 16 queries outstanding", duration: short, role: asLighthouse, oldPeer: binaries.Latest, workload: tunnelsOnly(queries(16, 16))},
		{Name: "lighthouse-wide", About: "256 hosts each keep one query outstanding", duration: short, role: asLighthouse, oldPeer: binaries.Latest, workload: tunnelsOnly(queries(256, 1))},
		{Name: "relay", About: "8 transfers between one pair through a relay, all three the subject", duration: short, lab: hosts(3), settings: framed, role: asRelay, workload: tunnelsOnly(relayed)},
		{Name: "relay-stock", About: "the same between 8 pairs of tuned Nebula hosts", duration: short, lab: hosts(17), settings: framed, role: asRelay, oldPeer: binaries.Latest, workload: tunnelsOnly(relayed)},
		{Name: "gateway", About: "8 transfers to and from a machine behind a gateway, both hosts the subject", duration: short, role: asGateway, workload: tunnelsOnly(forwarded)},
		{Name: "gateway-stock", About: "the same from 8 tuned Nebula hosts", duration: short, lab: hosts(9), role: asGateway, oldPeer: binaries.Latest, workload: tunnelsOnly(forwarded)},
		{
			Name: "gateway-flows", About: "two gateways on a core each carry 50,000 UDP flows and 10,000 new TCP connections a second", duration: 20 * time.Second,
			cores: 1, apart: true, prepare: betweenSites, workload: tunnelsOnly(manyFlows{held: 50_000, opened: 10_000}.run),
		},
		{Name: "first-static", About: "delay of the first packet to each of 15 peers in static_host_map", lab: hosts(2 + newPeers), strangers: true, workload: tunnelsOnly(firstPackets)},
		{Name: "first-lighthouse", About: "the same, found through a lighthouse", lab: hosts(2 + newPeers), role: asLighthouse, workload: tunnelsOnly(firstPackets)},
	}, lightCases()...)
}

// A role changes every host's options so that one host, usually the first, plays it.
type role func(first, h *lab.Host, o *lab.DaemonOptions)

func asLighthouse(first, _ *lab.Host, o *lab.DaemonOptions) { o.Lighthouses = []*lab.Host{first} }

func asRelay(first, _ *lab.Host, o *lab.DaemonOptions) {
	o.Lighthouses, o.Relays = []*lab.Host{first}, []*lab.Host{first}
}

func asGateway(first, h *lab.Host, o *lab.DaemonOptions) {
	settings := lab.Settings{"tun.unsafe_routes": []map[string]string{{"route": first.LAN().String(), "via": first.Overlay.String()}}}
	if h == first {
		o.Cert.UnsafeNetworks = []netip.Prefix{first.LAN()}
		settings = lab.Settings{"firewall.default_local_cidr_any": true}
	}
	o.Settings = o.Settings.With(settings)
}

// tunnelsOnly leaves the bare network's row empty.
func tunnelsOnly(w workload) workload {
	return func(ctx context.Context, t *trial) error {
		if t.subject.Binary == "" {
			return nil
		}
		return w(ctx, t)
	}
}

func relayed(ctx context.Context, t *trial) error {
	n := len(t.net.Hosts) / 2
	left, right := t.net.Hosts[1:1+n], t.net.Hosts[1+n:]
	if err := t.net.Partition(left, right); err != nil {
		return err
	}
	var pairs [][2]traffic.Endpoint
	for i := range n {
		pairs = append(pairs, [2]traffic.Endpoint{left[i].Tunnelled(), right[i].Tunnelled()})
	}
	return t.carry(ctx, "", pairs, t.duration, false)
}

func forwarded(ctx context.Context, t *trial) error {
	behind, err := t.net.Hosts[0].AddLANHost()
	if err != nil {
		return err
	}
	var pairs [][2]traffic.Endpoint
	for _, h := range t.net.Hosts[1:] {
		pairs = append(pairs, [2]traffic.Endpoint{h.Tunnelled(), behind.At(behind.Addr)})
	}
	if err := t.carry(ctx, " in", pairs, t.duration/2, false); err != nil {
		return err
	}
	return t.carry(ctx, " out", pairs, t.duration/2, true)
}

// carry shares 8 transfers among the pairs, and records their sum and what it cost the first host.
func (t *trial) carry(ctx context.Context, label string, pairs [][2]traffic.Endpoint, d time.Duration, reverse bool) error {
	for _, pair := range pairs {
		if err := reach(ctx, pair[0], pair[1]); err != nil {
			return err
		}
	}
	o := t.bulkOptions(8 / len(pairs))
	o.Duration, o.Reverse = d, reverse
	var g errgroup.Group
	results, spent := make([]*traffic.BulkResult, len(pairs)), t.meterRole()
	for i, pair := range pairs {
		g.Go(func() (err error) {
			results[i], err = traffic.Bulk(ctx, pair[0], pair[1], o)
			return err
		})
	}
	if err := g.Wait(); err != nil {
		return err
	}
	var sum float64
	for _, r := range results {
		sum += r.Gbit
	}
	t.record("Gbit/s"+label, sum)
	t.record("Gbit/CPU-s"+label, gbit(t.review(results...), spent().Seconds()))
	return nil
}

// meterRole returns a function that gives the first daemon's CPU time from now on.
func (t *trial) meterRole() func() time.Duration {
	read := func() time.Duration {
		used, err := t.daemons[0].Process().CPUTime()
		t.check(err)
		return used
	}
	start := read()
	return func() time.Duration { return max(read()-start, ms) }
}

// firstPackets sends one datagram from the second host to each later one, in turn.
func firstPackets(ctx context.Context, t *trial) error {
	time.Sleep(settleTime) // for every host's first report to the lighthouse
	from, err := t.net.Hosts[1].ListenUDP(0)
	if err != nil {
		return err
	}
	defer from.Close()
	var delays []time.Duration
	for _, h := range t.net.Hosts[2:] {
		delay, err := firstPacket(from, h)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		delays = append(delays, delay)
		time.Sleep(20 * ms) // so that each finds the daemons idle
	}
	t.recordDelays(delays)
	return nil
}

func (t *trial) recordDelays(delays []time.Duration) {
	all := traffic.Summarise(delays)
	t.recordTime("p50 ms", all.P50)
	t.recordTime("worst ms", all.Max)
}

func firstPacket(from *net.UDPConn, h *lab.Host) (time.Duration, error) {
	const port = 9
	to, err := h.ListenUDP(port)
	if err != nil {
		return 0, err
	}
	defer to.Close()
	b, start := make([]byte, 64), time.Now()
	if _, err := from.WriteToUDPAddrPort(b, netip.AddrPortFrom(h.Overlay, port)); err != nil {
		return 0, err
	}
	if err = to.SetReadDeadline(start.Add(10 * time.Second)); err == nil {
		_, err = to.Read(b)
	}
	return time.Since(start), err
}
