package daemon

import (
	"cmp"
	"context"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/doctor"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
	"laneway/internal/units"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

const (
	// peersPerTurn is how many peers the control goroutine describes before it serves anything else.
	peersPerTurn = 256
	// To describe more than manyPeers takes long enough to notice.
	manyPeers = 1024
)

func everyPeer(*pki.Peer) bool { return true }

// snapshot is the whole status, but for the rates of Nebula peers.
func (b *backend) snapshot(ctx context.Context) (*api.Status, error) {
	return b.snapshotOf(ctx, everyPeer)
}

// isLighthouse picks the peers that the host's own description needs.
func (b *backend) isLighthouse(peer *pki.Peer) bool {
	hosts := b.settings.current.Load().cfg.Lighthouse.Hosts
	return slices.ContainsFunc(peer.Addrs, func(addr netip.Addr) bool { return slices.Contains(hosts, addr) })
}

// snapshotOf is a status with the wanted peers. Up to peersPerTurn are read at one instant with the counters, and a longer list a little later.
func (b *backend) snapshotOf(ctx context.Context, wanted func(*pki.Peer) bool) (*api.Status, error) {
	b.snapshotting.Lock()
	defer b.snapshotting.Unlock()
	var (
		unread  []*pki.Peer
		read    []mesh.PeerStatus
		pending []mesh.PendingStatus
		stats   mesh.Stats
		links   []uplink.Link
		nat     mesh.NATStatus
		now     mono.Time
	)
	p := b.parts
	readSome := func(at mono.Time) {
		n := min(len(unread), peersPerTurn)
		now, read, unread = at, p.mesh.AppendPeers(read[:0], unread[:n], at), unread[n:]
	}
	if err := p.control.call(ctx, func(at mono.Time) {
		unread = slices.DeleteFunc(p.mesh.Certificates(), func(c *pki.Peer) bool { return !wanted(c) })
		if now = at; len(unread) <= peersPerTurn {
			readSome(at)
		}
		pending, stats, links, nat = p.mesh.Pending(), p.mesh.Stats(), p.mesh.Links(), p.mesh.NAT(at)
	}); err != nil {
		return nil, err
	}
	peers := describePeers(make([]api.Peer, 0, len(read)+len(unread)), read, now)
	addPeerClasses(peers, read, p.firewall)
	// A described peer is a hundred times as long to move as these.
	slices.SortFunc(unread, func(a, b *pki.Peer) int { return comparePeers(a.Name, a.Addrs, b.Name, b.Addrs) })
	for len(unread) > 0 {
		if err := p.control.call(ctx, readSome); err != nil {
			return nil, err
		}
		peers = describePeers(peers, read, now)
		addPeerClasses(peers, read, p.firewall)
	}
	slices.SortFunc(peers, func(a, b api.Peer) int { return comparePeers(a.Name, a.Addrs, b.Name, b.Addrs) })

	s := &api.Status{Peers: peers, Pending: []api.Pending{}, Drops: map[string]uint64{}, Counters: map[string]uint64{}, Tables: map[string]int{}}
	wall := time.Now()
	for _, h := range pending {
		s.Pending = append(s.Pending, describePending(h, now))
	}
	s.Host = b.describeHost(s.Peers, s.Pending, now, wall)
	s.Host.Links = describeLinks(links, s.Peers)
	s.Host.NAT = describeNAT(nat, b.settings.current.Load().cfg)
	addMesh(s, stats)
	carried := p.plane.Stats()
	addPlane(s, carried)
	s.SiteCaps = p.leases.describe()
	s.Classes = describeClasses(b.settings.current.Load().cfg, &carried)
	p.earlyAck.describe(s)
	s.Trunks = describeTrunks(p.plane.Trunks(now))

	rules := p.firewall.Stats()
	s.Host.RulesHash = rules.RulesHash
	s.Tables["conntrack"] = rules.Conntrack
	s.Counters["conntrack_evictions"], s.Counters["firewall_reloads"] = rules.Evicted, rules.RulesVersion
	for c, queue := range p.control.inbox.queues {
		table := classes[c].table
		s.Tables[table.String()] = len(queue)
		s.Counters[table.String()+"_refused"] = p.control.inbox.overflows.Of(table)
	}
	s.Tables["dns_names"] = p.dns.Names()
	for _, t := range p.tables.Check(now) {
		s.Overflows = append(s.Overflows, api.Overflow{Table: t.Table.String(), Count: t.Overflows, Full: t.Full, Effect: t.Table.Effect()})
	}

	s.Process = api.Process{PID: os.Getpid(), Goroutines: runtime.NumGoroutine(), HeapBytes: readRuntime("/memory/classes/heap/objects:bytes")}
	// Without /proc these figures stay 0, which is no reason to withhold the rest.
	if self, err := procfs.Self(); err == nil {
		s.Process.Descriptors, _ = self.FileDescriptorsLen()
		p.edge.addDrops(s.Drops, self)
	}
	for i, peer := range s.Peers {
		s.Peers[i].Problem = doctor.Trouble(s.Host, peer)
	}
	s.Health = doctor.Problems(s)
	return s, nil
}

func comparePeers(name string, addrs []netip.Addr, otherName string, otherAddrs []netip.Addr) int {
	return cmp.Or(units.CompareNames(name, otherName), addrs[0].Compare(otherAddrs[0]))
}

func (b *backend) describeHost(peers []api.Peer, pending []api.Pending, now mono.Time, wall time.Time) api.Host {
	c := b.settings.current.Load()
	h := describeIdentity(c.id, c.member)
	h.Version, h.Time, h.UptimeSeconds = b.version, wall, now.Sub(b.started).Seconds()
	h.LaneCount, h.LaneOpen, h.Cipher = c.cfg.Lanes.Count, string(c.cfg.Lanes.Open), string(c.cfg.Cipher)
	h.AmLighthouse, h.AmRelay = c.cfg.Lighthouse.AmLighthouse, c.cfg.Relay.AmRelay
	h.Punches = c.cfg.Punchy.Punch && c.cfg.Punchy.Respond
	h.Lighthouses = describeLighthouses(&c.cfg.Lighthouse, peers, pending)
	h.ReloadError, h.NeedRestart, h.NotInForce = c.refusal, c.needRestart, c.turnedDown
	if losses := b.parts.gateways.lines.Load(); losses != nil {
		h.NotInForce = slices.Concat(h.NotInForce, *losses)
	}
	if c.left != nil {
		h.NotInForce = append(slices.Clip(h.NotInForce), c.left.warning())
	}
	h.Fleet = describeFleet(c, b.parts.agent.Load())
	if err := c.id.CheckOwn(wall); err != nil {
		h.Distrusted = err.Error()
	}
	b.parts.edge.gauge.Refresh()
	h.Load = b.parts.load()
	b.parts.edge.describe(&h, c.cfg)
	return h
}

func describeIdentity(id *pki.Identity, m *membership) api.Host {
	own, trust := id.Initiating(), m.trust(id)
	h := api.Host{
		Name: id.Name(), Networks: id.Networks(),
		Certificate: describeCertificate(own.Cert, own.Fingerprint), NewestVersion: int(id.Newest().Version()),
		BlocklistDigest: trust.BlocklistDigest, BlocklistEntries: trust.BlocklistEntries, AuthoritiesDigest: trust.AuthoritiesDigest,
	}
	var starts int64
	for i, ca := range m.comparedCAs(id) {
		starts += ca.NotBefore().Unix()
		h.AuthoritiesIssued = time.Unix(starts/int64(i+1), 0)
	}
	for _, ca := range id.CAs() {
		if ca.NotAfter().After(h.AuthoritiesEnd) {
			h.AuthoritiesEnd = ca.NotAfter()
		}
		if fingerprint, err := ca.Fingerprint(); err == nil && fingerprint == own.Cert.Issuer() {
			h.IssuerEnd = ca.NotAfter()
		}
	}
	for _, held := range id.Credentials() {
		if end := held.Cert.NotAfter(); end.Before(h.Certificate.NotAfter) {
			h.Certificate.NotAfter = end
		}
	}
	return h
}

func describeLighthouses(c *config.Lighthouse, peers []api.Peer, pending []api.Pending) []api.Lighthouse {
	all := []api.Lighthouse{}
	if c.AmLighthouse { // which asks no other
		return all
	}
	for _, addr := range c.Hosts {
		i := slices.IndexFunc(peers, func(p api.Peer) bool { return slices.Contains(p.Addrs, addr) })
		called := c.Interval > 0 || i >= 0 || slices.ContainsFunc(pending, func(p api.Pending) bool { return p.Addr == addr })
		all = append(all, api.Lighthouse{Addr: addr, Connected: i >= 0 && !peers[i].Silent, Uncalled: !called})
	}
	return all
}

func addPlane(s *api.Status, stats plane.Stats) {
	s.Totals = api.Totals(stats.Traffic)
	for reason, n := range stats.Drops {
		s.Drops[plane.Drop(reason).String()] = n
	}
	s.Tables["plane_peers"] = stats.Peers
	s.Tables["trunks"] = stats.Trunks
	s.Tables["indexes"] = stats.Indexes
	s.Tables["relay_indexes"] = stats.RelayIndexes
	s.Tables["waiting_packets"] = stats.WaitingPackets
	s.Tables["outbound_flows"] = stats.OutboundFlows
	s.Tables["inbound_flows"] = stats.InboundFlows
	s.Tables["held_packets"] = stats.HeldPackets
	s.Tables["held_bytes"] = stats.HeldBytes
	s.Tables["repair_bytes"] = stats.StreamBytesOut + stats.StreamBytesIn
	s.Counters["repaired_datagrams"] = stats.Repaired
}

func addMesh(s *api.Status, stats mesh.Stats) {
	t, c, l := stats.Tables, stats.Counters, stats.Lanes
	s.Tables["peers"] = t.Peers
	s.Tables["tunnels"] = t.Tunnels
	s.Tables["unconfirmed_tunnels"] = t.Unconfirmed
	s.Tables["pending_handshakes"] = t.Pending
	s.Tables["relays"] = t.Relays
	s.Tables["jobs"] = t.Queued
	s.Tables["lookups"] = t.Lookups
	s.Tables["address_hints"] = t.Hints
	s.Tables["timers"] = t.Timers
	s.Tables["lane_links"] = l.Links
	s.Tables["lanes_up"] = l.LanesUp
	s.Tables["pending_lane_handshakes"] = l.PendingHandshakes

	s.Drops["handshake_refused"] = c.Refused
	s.Drops["handshake_shed"] = c.Shed

	s.Counters["handshakes_initiated"] = c.Initiated
	s.Counters["handshakes_timed_out"] = c.TimedOut
	s.Counters["handshakes_completed"] = c.Completed
	s.Counters["handshake_nanoseconds"] = uint64(c.HandshakeTime)
	s.Counters["handshakes_answered"] = c.Answered
	s.Counters["handshakes_repeated"] = c.Duplicates
	s.Counters["handshakes_blocklisted"] = c.Blocklisted
	s.Counters["roams"] = c.Roams
	s.Counters["port_moves"] = c.PortMoves
	s.Counters["punches"] = c.Punches
	s.Counters["hole_punches"] = c.HolePunches
	s.Counters["lane_handshakes"] = l.Handshakes
	s.Counters["failovers"] = l.Failovers
	s.Counters["path_searches"] = l.Searches
	s.Counters["rekeys"] = l.Rekeys
	s.Counters["tx_lost_packets"], s.Counters["rx_lost_packets"] = l.TxLost, l.RxLost
	s.Counters["tx_unconfirmed_packets"] = l.TxUnconfirmed
	s.Counters["probe_bytes"] = l.ProbeBytes
	addMessages(s.Counters, "rx", c.Rx, c.LighthouseRx[:])
	addMessages(s.Counters, "tx", c.Tx, c.LighthouseTx[:])
}

func addMessages(counters map[string]uint64, direction string, m mesh.Messages, lighthouse []uint64) {
	for name, n := range map[string]uint64{
		"handshake":             m.Handshake,
		"recv_error":            m.RecvError,
		"test_request":          m.TestRequest,
		"test_response":         m.TestResponse,
		"close":                 m.Close,
		"relay_control":         m.Relay,
		"lighthouse":            m.Lighthouse,
		"lighthouse_query":      lighthouse[wire.MetaQuery],
		"lighthouse_reply":      lighthouse[wire.MetaReply],
		"lighthouse_update":     lighthouse[wire.MetaUpdate],
		"lighthouse_punch":      lighthouse[wire.MetaPunch],
		"lighthouse_update_ack": lighthouse[wire.MetaUpdateAck],
		"lighthouse_other":      lighthouse[0],
	} {
		counters[direction+"_"+name] = n
	}
}
