package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// natCases have a server, a client that downloads from it, and a lighthouse, in that order.
func natCases() []Case {
	const none, keeps, random = lab.NoNAT, lab.PortPreserving, lab.RandomPorts
	behind := func(server, client lab.NAT, c Case) Case {
		c.hosts, c.role, c.roleHost, c.pulled = []lab.HostOptions{{NAT: server}, {NAT: client}, {}}, asRelay, 2, true
		if client != none {
			c.workload, c.noIdeal = tunnelsOnly(c.workload), true
		}
		return c
	}
	viaRelay := func(name, about string, roundTrip time.Duration, w workload) Case {
		c := behind(none, none, steady(name, about, sites(roundTrip/2), w))
		c.prepare, c.settings = onlyByRelay, relayMTU()
		return c
	}
	hardNATs := func(name, about string, server lab.NAT) Case {
		c := behind(server, random, steady(name, about, sites(ms), ifReachable(bulk(8))))
		c.strangers, c.settings = true, relayMTU()
		return c
	}
	fromInit := hardNATs("nats-init", "nats-random, with the relay and punchy settings that the subject's init writes", random)
	fromInit.prepare = useInit
	download := behind(none, keeps, steady("nat-download", "the first 10 s of 8 downloads into a NAT, on 8 × 100 Mbit/s, round trip 40 ms", sites(40*ms), bulk(8)))
	download.duration, download.warmUp = 10*time.Second, 0
	gateway := behind(none, keeps, steady("nat-gateway", "12 downloads through a gateway into a NAT, beside 1,000 light connections, round trip 60 ms", sites(60*ms), fromBehindGateway(12, 1000)))
	gateway.prepare = firstAsGateway
	dead := viaRelay("relay-dead", "longest stall in relay2 when seven paths die", 2*ms, stall(allPathsButOne))
	dead.duration, dead.noIdeal = 32*time.Second, true
	return []Case{
		viaRelay("relay2", "8 transfers through a relay on 8 × 100 Mbit/s, round trip 2 ms from end to end", 2*ms, bulk(8)),
		viaRelay("relay60", "relay2, with a round trip of 60 ms", 60*ms, bulk(8)),
		viaRelay("relay-pings", "what a relayed ping each second costs in other datagrams", 2*ms, tunnelsOnly(relayedPings)),
		dead,
		hardNATs("nats-mixed", "8 downloads from behind a NAT that keeps ports into one with random ports, with a relay at hand", keeps),
		hardNATs("nats-random", "the same with random ports at both", random),
		fromInit,
		download.against("no NAT", false, func(c *Case) { c.hosts = make([]lab.HostOptions, 3) }),
		gateway,
		behind(none, random, steady("nat-sessions", "the NAT sessions of a host that pulls on 4 connections", sites(10*ms), countingSessions(bulk(4)))),
		behind(none, random, steady("nat-sessions-light", "the same with only a ping each second", sites(10*ms), countingSessions(func(ctx context.Context, t *trial) error {
			_, err := t.pingServer(ctx, t.duration)
			return err
		}))),
		behind(none, keeps, steady("nat-start", "from the start of a daemon behind a NAT until it answers a call, for 5 in turn", sites(2*ms), startsBehindNATs)),
	}
}

// relayMTU leaves room for the 32 bytes that a relay's frame adds.
func relayMTU() lab.Settings { return lab.Settings{"tun.mtu": 1400} }

// onlyByRelay cuts the direct paths. With no tunnel it makes them as long as the two hops.
func onlyByRelay(_ context.Context, t *trial) error {
	if t.subject.Binary == "" {
		return t.net.SetPaths(edited(t.lab, func(p *lab.Path) { p.Delay *= 2 }).Path)
	}
	return t.net.Partition(t.net.Hosts[:1], t.net.Hosts[1:2])
}

// ifReachable counts a pair that gets no tunnel as carrying nothing.
func ifReachable(w workload) workload {
	return func(ctx context.Context, t *trial) error {
		time.Sleep(settleTime) // for both hosts' first reports to the lighthouse
		if err := reach(ctx, t.end(1), t.end(0)); errors.Is(err, errNoTunnel) {
			t.recordGoodput(0, t.capacity(), 0)
			return nil
		} else if err != nil {
			return err
		}
		return w(ctx, t)
	}
}

// useInit replaces the settings that get through NATs by those that a Laneway's init writes. The lab keeps its own addresses and keys.
func useInit(ctx context.Context, t *trial) error {
	if !t.subject.Laneway {
		return nil
	}
	lighthouse, dir := t.net.Hosts[t.roleHost], filepath.Join(t.net.Dir, "init")
	if _, err := lighthouse.Run(ctx, t.subject.Binary, "init", "--dir", dir, "--network", "10.42.0.0/16", "--lighthouse", lighthouse.Endpoint().String(),
		lighthouse.Name, t.net.Hosts[0].Name, t.net.Hosts[1].Name); err != nil {
		return err
	}
	written := map[*lab.Host]lab.Settings{}
	for _, h := range t.net.Hosts {
		text, err := os.ReadFile(filepath.Join(dir, h.Name+".yml"))
		var file lab.Settings
		if err := cmp.Or(err, yaml.Unmarshal([]byte(strings.ReplaceAll(string(text), "10.42.0.1", lighthouse.Overlay.String())), &file)); err != nil {
			return fmt.Errorf("read what init wrote: %w", err)
		}
		written[h] = lab.Settings{"relay": file["relay"], "punchy": file["punchy"]}
	}
	t.role = func(lighthouse, h *lab.Host, o *lab.DaemonOptions) {
		asLighthouse(lighthouse, h, o)
		o.Settings = written[h].With(o.Settings)
	}
	return nil
}

// pingServer has the client ping the server once a second, and returns how often it did.
func (t *trial) pingServer(ctx context.Context, d time.Duration) (int, error) {
	end := time.Now().Add(d)
	r, err := traffic.Ping(ctx, t.end(1), t.end(0).Addr, traffic.PingOptions{Count: max(int(d.Seconds()), 1), Interval: time.Second})
	if err != nil {
		return 0, err
	}
	if r.Received != r.Sent || r.Duplicates+r.Corrupt > 0 {
		t.check(fmt.Errorf("of %d pings, %d were answered, %d twice and %d wrongly", r.Sent, r.Received, r.Duplicates, r.Corrupt))
	}
	traffic.Sleep(ctx, time.Until(end))
	return r.Sent, nil
}

func relayedPings(ctx context.Context, t *trial) error {
	const needed = 4                            // a request and a reply each reach the relay and leave it
	_, warmErr := t.pingServer(ctx, t.duration) // the search for a direct path is no part of a ping's cost
	before := t.datagramsOf(t.daemons[t.roleHost])
	pings, err := t.pingServer(ctx, t.duration)
	t.record("control datagrams a ping", float64(t.datagramsOf(t.daemons[t.roleHost])-before)/float64(pings)-needed)
	return cmp.Or(warmErr, err)
}

// countingSessions reads the client's NAT after a workload. Linux keeps a session for at least 30 s, so none has yet lapsed.
func countingSessions(w workload) workload {
	return func(ctx context.Context, t *trial) error {
		if err := w(ctx, t); err != nil {
			return err
		}
		sessions, err := t.net.Hosts[1].NATSessions()
		t.recordCounts("NAT sessions", "most to one port", maps.Values(sessions))
		return err
	}
}

// startsBehindNATs has the server call each new host from the moment that its device is up.
func startsBehindNATs(ctx context.Context, t *trial) error {
	var took []time.Duration
	for range 5 {
		h, err := t.net.AddHost(t.hosts[1])
		if err != nil {
			return err
		}
		d, err := t.prepareDaemon(h)
		if err != nil {
			return err
		}
		start := time.Now()
		if err := d.Start(); err != nil {
			return err
		}
		if err := reach(ctx, t.end(0), h.Tunnelled()); err != nil {
			return err
		}
		took = append(took, time.Since(start))
	}
	t.recordDelays(took)
	return nil
}
