package doctor

import (
	"cmp"
	"fmt"
	"slices"

	"laneway/internal/api"
	"laneway/internal/units"
)

const (
	// leastRate is the rate, in bits a second, below which there is no transfer to explain.
	leastRate = 100e3
	// ackSize is the mean packet, in bytes, below which a direction only acknowledges.
	ackSize = 200
	// notableLoss is the share of loss that holds TCP back.
	notableLoss = 0.02
	// loneShare of a direction's rate makes its busiest flow the only one that matters.
	loneShare = 0.8
	// TCP's overhead leaves data only part of a buffer. A connection that keeps between these shares
	// of the limit in flight is held by it.
	windowLow, windowHigh = 0.3, 1.2
	// starvedRTT is the round trip, in milliseconds, that a daemon's wait for a core can make by itself.
	starvedRTT = 20
	// defaultTCPBuffer is Linux's limit for sending, assumed of a peer that does not say.
	defaultTCPBuffer = 4 << 20
	// recentRefusal is how long, in seconds, a refusal counts.
	recentRefusal = 60
)

// Verdict says what limits the traffic with a peer, and what to do about it. It returns at least one finding.
func Verdict(h api.Host, p api.Peer, sample *api.Sample) []api.Finding {
	if p.Silent {
		return []api.Finding{check("peer_silent").is(api.Failure, "check that it is up, then run: laneway ping "+p.Addrs[0].String(),
			"%s has not answered for %s: it is down, or every path to it is.", p.Name, units.Seconds(p.HeardAgo))}
	}
	found := refused(p, sample)
	var busy []*direction
	for _, d := range []*direction{sending(h, p), receiving(h, p)} {
		if d.addFlows(sample); d.transferring() {
			busy = append(busy, d)
		}
	}
	if len(busy) > 0 {
		found = append(found, shortOfCPU(busy[0].from)...)
		found = append(found, shortOfCPU(busy[0].to)...)
	}
	for _, d := range busy {
		found = append(found, d.limits()...)
	}
	switch {
	case len(found) > 0:
		return found
	case len(busy) > 0:
		return []api.Finding{check("unlimited").ok("No path, link or CPU is full, and nothing is lost. Any limit is in the programs at the ends, or their disks.")}
	}
	return []api.Finding{check("idle").ok("No transfer is running. Ask again during one to learn what limits it.")}
}

func refused(p api.Peer, sample *api.Sample) (found []api.Finding) {
	for _, outbound := range []bool{false, true} {
		recent := slices.DeleteFunc(slices.Clone(sample.Refusals), func(r api.Refusal) bool {
			return r.PeerAddr != p.Addrs[0] || r.Outbound != outbound || r.AgoSeconds > recentRefusal
		})
		if len(recent) > 0 {
			found = append(found, refusal(recent))
		}
	}
	silent := slices.DeleteFunc(slices.Clone(sample.Unanswered), func(c api.Connection) bool { return c.PeerAddr != p.Addrs[0] })
	if silent = slices.CompactFunc(silent, func(a, b api.Connection) bool { return a.To == b.To }); len(silent) > 0 {
		found = append(found, check("unanswered").is(api.Warning,
			fmt.Sprintf("if it should be open, add {proto: tcp, port: %d, group: GROUP} to the peer's firewall.inbound; 'laneway flows' there lists its refusals", silent[0].To.Port()),
			"%s answers the tunnel but not connections to %s, so a firewall there is probably refusing them.", p.Name, some(silent, service)))
	}
	return found
}

// refusal explains the newest of one direction's refusals, and names the others that have its reason.
func refusal(recent []api.Refusal) api.Finding {
	const c check = "firewall"
	r := recent[0]
	recent = slices.DeleteFunc(recent, func(other api.Refusal) bool { return other.Reason != r.Reason })
	what := some(recent, func(r api.Refusal) string { return service(r.Connection) })
	key, way, local, remote := "firewall.inbound", "from", r.To.Addr(), r.From.Addr()
	if r.Outbound {
		key, way, local, remote = "firewall.outbound", "to", remote, local
	}
	const lead, reissue = "This host's firewall refuses %s %s %s: ", "if that is meant to work, sign it again with that network in --unsafe-networks"
	switch r.Reason {
	case "bad_local_addr":
		return c.is(api.Warning, reissue, lead+"this host's certificate does not cover %s.", what, way, r.Peer, local)
	case "bad_remote_addr":
		return c.is(api.Warning, reissue, lead+"the peer's certificate does not cover %s.", what, way, r.Peer, remote)
	}
	rule := "proto: any, port: any"
	if r.To.Port() != 0 {
		rule = fmt.Sprintf("proto: %s, port: %d", r.Proto, r.To.Port())
	} else if r.Proto == "icmp" {
		rule = "proto: icmp, port: any"
	}
	return c.is(api.Warning, fmt.Sprintf("if it should be open, add {%s, host: %q} to %s, then run: laneway reload", rule, r.Peer, key),
		lead+"no rule allows it. The last packet was %s ago.", what, way, r.Peer, units.Seconds(r.AgoSeconds))
}

func service(c api.Connection) string {
	if c.To.Port() == 0 {
		return "protocol " + c.Proto
	}
	return fmt.Sprintf("%s port %d", c.Proto, c.To.Port())
}

func shortOfCPU(e end) []api.Finding {
	if !e.ShortOfCPU {
		return nil
	}
	return []api.Finding{check("cpu").is(api.Warning,
		"give it more cores or a higher priority (CPUWeight= in its unit), and run 'laneway doctor' there to see that the offloads are on",
		"The daemon on %s is short of CPU: its threads spend much of their time waiting for a core.", e.name)}
}

// limits explains one direction. A full link or path comes first, since it causes loss and makes the other remedies useless.
func (d *direction) limits() []api.Finding {
	var found []api.Finding
	say := func(c check, severity api.Severity, fix, format string, args ...any) {
		found = append(found, c.is(severity, fix, "%s at %s: %s", d.label, units.Rate(d.rate), fmt.Sprintf(format, args...)))
	}
	const upgradeLink = "more lanes or connections will not help: give that host a faster or a second link, or move its other traffic"
	// A stray burst or pause can make a lane look full, so it counts only if most do.
	full := d.fullLanes()
	if 2*full <= d.busyLanes() {
		full = 0
	}
	switch {
	case d.outbound && d.peer.FullCap > 0:
		say("rate_cap", api.Warning, "raise it in listen.rate_caps, then run: laneway reload", "the rate cap of %s on the peer's range is full.", units.Rate(d.peer.FullCap))
		return found
	case d.from.SendLinkFull:
		say("host_link", api.Warning, upgradeLink, "the link of %s is full%s.", d.from.name, d.from.link(true))
		return found
	case d.to.ReceiveLinkFull:
		say("host_link", api.Warning, upgradeLink, "the link of %s is full%s.", d.to.name, d.to.link(false))
		return found
	case full > 1 && d.bottlenecks == 1:
		say("shared_link", api.Warning, "more lanes or connections will not help: look for a single uplink, WAN circuit or rate limit between the hosts",
			"%d lanes queue at one shared link in the network, and no path around it has been found.", full)
		return found
	}
	if loss := d.pathLoss(); loss > 0 {
		why := " with no lasting queue"
		if d.peer.Software == api.Stock {
			why = " (it is faulty or full, and Nebula does not say which)"
		}
		say("path_loss", api.Warning, "in that direction, look for a faulty cable or port, a policer, or a switch whose buffer is too small for TCP's bursts",
			"a path loses %.0f%% of the packets%s, and TCP must send each again.", 100*loss, why)
		return found
	}
	if rtt, limit, ok := d.windowBound(); ok {
		say("tcp_buffers", api.Warning, fmt.Sprintf(`on both hosts: sysctl -w net.ipv4.tcp_wmem="4096 16384 %d" net.ipv4.tcp_rmem="4096 131072 %[1]d"`, max(16*limit, 64<<20)),
			"TCP's buffers are too small for the round trip of %s. They hold each connection to about %s.", units.Millis(rtt), units.Rate(d.flows[0].Rate))
		return found
	}
	switch {
	case d.peer.Relay.IsValid():
		say("relayed", api.Warning, "open UDP to listen.port at either host, or set punchy.punch and punchy.respond at both",
			"it all goes through the relay %s, on one path.", d.peer.Relay)
	case d.peer.Software == api.Stock:
		say("nebula", api.Warning, "run Laneway on the peer", "the peer runs Nebula, so all connections share one path and one receive queue.")
	case d.flows[0].Rate >= loneShare*d.rate:
		say("one_connection", api.Warning, "use several connections, or MPTCP: see docs/tuning.md",
			"one connection is all there is, and a connection keeps to one lane, so it gets one path and one core at most.")
	case d.peer.LanesUp() == 0 && full > 0:
		say("no_lanes", api.Warning, "remove that cause", "all connections share one full path, because there are no lanes: %s.", d.peer.WhyNoLanes)
	case full > 0:
		say("paths_full", api.OK, "", "%s in use, with %d full. More connections would take any paths that are free.", units.Count(d.busyLanes(), "lane"), full)
	}
	return found
}

// windowBound reports whether the busiest connection has about as much in flight as the hosts' TCP buffers allow.
func (d *direction) windowBound() (rttMillis float64, limit int, ok bool) {
	flow := d.flows[0]
	i := slices.IndexFunc(d.lanes, func(l laneView) bool { return l.number == flow.Lane })
	if flow.Proto != "tcp" || i < 0 || d.lanes[i].full {
		return 0, 0, false
	}
	rttMillis = cmp.Or(d.lanes[i].rttMillis, d.peer.RTTMillis)
	if (d.from.ShortOfCPU || d.to.ShortOfCPU) && rttMillis < starvedRTT {
		return 0, 0, false // larger buffers would only lengthen the daemon's queue
	}
	limit = min(cmp.Or(d.from.TCPSendBuffer, defaultTCPBuffer), cmp.Or(d.to.TCPReceiveBuffer, defaultTCPBuffer))
	share := flow.Rate / 8 * rttMillis / 1000 / float64(limit)
	return rttMillis, limit, windowLow <= share && share <= windowHigh
}
