package doctor

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"laneway/internal/api"
	"laneway/internal/units"
)

const (
	// loneShare of a direction's rate makes its busiest flow the only one that matters.
	loneShare = 0.8
	// TCP's overhead leaves data only part of a buffer. A connection that keeps between these shares
	// of the limit in flight is held by it.
	windowLow, windowHigh = 0.3, 1.2
	// starvedRTT is the round trip, in milliseconds, that a daemon's wait for a core can make by itself.
	starvedRTT = 20
	// defaultTCPBuffer is Linux's limit for sending, assumed of a peer that does not say.
	defaultTCPBuffer = 4 << 20
	// A buffer under smallTCPBuffer holds only a few offloaded packets, which costs CPU as well.
	smallTCPBuffer = 256 << 10
	// earlyRTT is promise.MinRTT, in milliseconds. From slowStartRTT a short file spends most of its time in slow start.
	earlyRTT, slowStartRTT = 3, 10
	// sshWindow is the most that OpenSSH keeps in flight on a channel (CHAN_SES_WINDOW_DEFAULT).
	sshPort, sshWindow = 22, 2 << 20
	// Loss accounts for a rate within a factor of lossMargin of what TCP's equations give.
	lossMargin = 2.5
	// leastRTO is Linux's shortest retransmission timeout, in seconds.
	leastRTO = 0.2
)

func (d *direction) say(c check, severity api.Severity, fix, format string, args ...any) api.Finding {
	return c.is(severity, fix, "%s at %s: %s", d.label, units.Rate(d.rate), fmt.Sprintf(format, args...))
}

// cause returns what accounts for a direction's rate, if anything does. A full link or path
// comes first, since it causes loss and makes the other remedies useless.
func (d *direction) cause() (api.Finding, bool) {
	const upgradeLink = "more lanes or connections will not help: give that host a faster or a second link, or move its other traffic"
	warn := func(c check, fix, format string, args ...any) (api.Finding, bool) {
		return d.say(c, api.Warning, fix, format, args...), true
	}
	// A stray burst or pause can make a lane look full, so it counts only if most do.
	full := d.fullLanes()
	if 2*full <= d.busyLanes() {
		full = 0
	}
	// Lanes whose queues do not last wait at no bottleneck.
	passing := full > 1 && d.bottlenecks == 0
	loss, lossy := d.lossBound(full > 0 && !passing)
	rtt, limit, windowed := d.windowBound()
	lossy = lossy && (loss >= notableLoss || !windowed)
	switch {
	case d.outbound && d.peer.FullCap > 0:
		return warn("rate_cap", "raise it in listen.rate_caps and run 'laneway reload', or in the trunks of the fleet's rules", "the rate cap of %s on what this host sends there is full.", units.Rate(d.peer.FullCap))
	case d.from.SendLinkFull:
		return warn("host_link", upgradeLink, "the link of %s is full%s.", d.from.name, d.from.link(true))
	case d.to.ReceiveLinkFull:
		return warn("host_link", upgradeLink, "the link of %s is full%s.", d.to.name, d.to.link(false))
	case d.share > 0 && d.rate >= d.share*2/3:
		return d.say("trunk_share", api.OK, "", "a crowd of hosts shares these paths, and each gets about %s, however many connections it has.", units.Rate(d.share)), true
	case full > 1 && d.bottlenecks == 1 && d.pathFailed:
		return warn("paths_left", "repair the path that has failed, and ask again",
			"%d lanes queue alike since a path failed. Those that are left may all be full, or some of them slow.", full)
	case full > 1 && d.bottlenecks == 1:
		return warn("shared_link", "more lanes or connections will not help: look for a single uplink, WAN circuit or rate limit between the hosts",
			"%d lanes queue alike, and no free path has been found. It is not known whether that is one shared link, as is usual, or equal paths that are all full.", full)
	case lossy && d.peer.Relay.IsValid():
		c, fix, why := d.onePath()
		return warn(c, fix, "%s, which loses %s of the packets. It is not known whether that path or the relay is full, or faulty.", why, percent(loss))
	case lossy:
		why := " (it has no lasting queue, so it is not known whether it is faulty or its buffer is overrun)"
		if d.peer.Software == api.Nebula {
			why = " (it is faulty or full, and Nebula does not say which)"
		} else if passing {
			why = " (its queue comes and goes, so it is not known whether it is faulty or full)"
		}
		return warn("path_loss", "in that direction, look for a faulty cable or port, a policer, or a switch whose buffer is too small for TCP's bursts",
			"a path loses %s of the packets%s, and that slows TCP down.", percent(loss), why)
	case windowed && limit == sshWindow && isSSH(d.flows[0]):
		return warn("ssh_window", "OpenSSH has no setting for it: copy without ssh, as with rsync://, NFS or SMB, since the tunnel is encrypted already, or run several copies",
			"ssh's window of 2 MiB is too small for the round trip of %s. It holds each connection to about %s.", units.Millis(rtt), units.Rate(d.flows[0].Rate))
	case windowed:
		fix := "on both hosts: "
		if d.suitsEarlyAck() {
			fix = "on both hosts, set lanes.early_ack: true, or run: "
		}
		return warn("tcp_buffers", fix+fmt.Sprintf(`sysctl -w net.ipv4.tcp_wmem="4096 16384 %d" net.ipv4.tcp_rmem="4096 131072 %[1]d"`, max(16*limit, 64<<20)),
			"TCP's buffers are too small for the round trip of %s. They hold each connection to about %s.", units.Millis(rtt), units.Rate(d.flows[0].Rate))
	case full == 0:
		return api.Finding{}, false
	}
	if c, fix, why := d.onePath(); c == "relayed" && d.peer.LanesUp() > 0 {
		return warn(c, fix, "%s, on %s with %d full. The limit is the relay, or the paths to or from it.", why, units.Count(d.busyLanes(), "lane"), full)
	} else if c != "" {
		return warn(c, fix, "%s, which is full.", why)
	}
	if d.peer.LanesUp() == 0 {
		return warn("no_lanes", "remove that cause", "all connections share one full path, because there are no lanes: %s.", d.peer.WhyNoLanes)
	}
	if d.flows[0].Lanes != nil {
		return d.say("paths_full", api.OK, "", "striped over %s, with %d full.", units.Count(d.busyLanes(), "lane"), full), true
	}
	return d.say("paths_full", api.OK, "", "%s in use, with %d full. More connections would take any paths that are free.", units.Count(d.busyLanes(), "lane"), full), true
}

// onePath says why the traffic cannot spread, if it cannot.
func (d *direction) onePath() (c check, fix, why string) {
	switch {
	case d.peer.Relay.IsValid():
		fix = "set punchy.punch and punchy.respond at both hosts, or open UDP to listen.port at either"
		if d.punches {
			fix = "open or forward UDP to listen.port at either host: this one punches holes, so a NAT or firewall defeats that, or the peer does not punch"
		}
		if why = fmt.Sprintf("it all goes through the relay %s", d.peer.Relay); d.peer.LanesUp() == 0 {
			why += ", on one path"
		}
		return "relayed", fix, why
	case d.peer.Software == api.Nebula:
		return "nebula", "run Laneway on the peer", "the peer runs Nebula, so all connections share one receive queue and one path"
	case d.flows[0].Rate >= loneShare*d.rate && d.flows[0].Lanes == nil:
		return "one_connection", fmt.Sprintf("if there are other paths, set lanes.stripe: true on %s, then run there: laneway reload", d.from.name),
			"one connection is all there is, and it keeps to one path"
	}
	return "", "", ""
}

// unknown is the finding for a direction that has no cause.
func (d *direction) unknown() api.Finding {
	if c, fix, why := d.onePath(); c == "relayed" || c == "nebula" {
		return d.say(c, api.Warning, fix, "the limit is not known, but %s, and this host cannot tell whether that is full.", why)
	}
	loss := ""
	if d.steadyLoss > 0 {
		loss = fmt.Sprintf(", nor does the loss of %s", percent(d.steadyLoss))
	}
	files := ""
	if d.suitsEarlyAck() && !d.from.EarlyAck && d.rttMillis(d.flows[0]) >= slowStartRTT {
		files = " If they copy short files, lanes.early_ack would spare each TCP's slow start."
	}
	return d.say("unlimited", api.OK, "", "the limit is not known. No path, link, CPU or TCP buffer is seen to account for the rate%s. "+
		"Look at the programs at the ends and their disks, or try more connections.%s", loss, files)
}

// suitsEarlyAck reports whether lanes.early_ack would apply to the busiest connection.
func (d *direction) suitsEarlyAck() bool {
	flow := d.flows[0]
	peers := slices.Contains(d.peer.Addrs, flow.From.Addr()) || slices.Contains(d.peer.Addrs, flow.To.Addr())
	return flow.Proto == "tcp" && d.peer.Software != api.Nebula && peers && d.rttMillis(flow) >= earlyRTT
}

func percent(share float64) string {
	if share >= notableLoss {
		return fmt.Sprintf("%.0f%%", 100*share)
	}
	return fmt.Sprintf("%.2g%%", 100*share)
}

// typicalFlow returns the median flow, by bytes.
func (d *direction) typicalFlow() api.Flow {
	var sum float64
	return d.flows[slices.IndexFunc(d.flows, func(f api.Flow) bool { sum += f.Rate; return sum >= d.rate/2 })]
}

// rttMillis returns that of a flow's longest lane.
func (d *direction) rttMillis(f api.Flow) (longest float64) {
	for _, l := range d.lanes {
		if l.takes(f) {
			longest = max(longest, l.rttMillis)
		}
	}
	return cmp.Or(longest, d.peer.RTTMillis)
}

func isSSH(f api.Flow) bool { return f.From.Port() == sshPort || f.To.Port() == sshPort }

// lossBound returns the loss that no queue or socket explains, and reports whether it accounts for the rate.
func (d *direction) lossBound(full bool) (loss float64, ok bool) {
	if loss = d.pathLoss(); loss == 0 && !full && !d.to.SocketDrops {
		loss = d.steadyLoss
	}
	flow := d.typicalFlow()
	if loss == 0 || flow.Proto != "tcp" {
		return loss, loss >= notableLoss
	}
	// In packets a second: Reno with its timeouts (RFC 5348, section 3.1), and CUBIC without them (RFC 9438, section 5.1).
	rtt := d.rttMillis(flow) / 1000
	least := 1 / (rtt*math.Sqrt(2*loss/3) + (leastRTO+rtt)*3*math.Sqrt(3*loss/8)*loss*(1+32*loss*loss))
	most := max(math.Sqrt(1.5/loss), 1.054*math.Pow(rtt/loss, 0.75)) / rtt
	// BBR runs faster than either, but heavy loss slows it too.
	return loss, flow.PacketRate >= least/lossMargin && (flow.PacketRate <= most*lossMargin || loss >= notableLoss)
}

// windowBound reports whether the busiest connection has about as much in flight as the hosts' TCP buffers, or ssh, allow.
func (d *direction) windowBound() (rttMillis float64, limit int, ok bool) {
	flow := d.flows[0]
	if flow.Proto != "tcp" || 2*d.count(func(l laneView) bool { return l.takes(flow) && l.full }) >= d.count(func(l laneView) bool { return l.takes(flow) }) {
		return 0, 0, false
	}
	rttMillis = d.rttMillis(flow)
	limit = min(cmp.Or(d.from.TCPSendBuffer, defaultTCPBuffer), cmp.Or(d.to.TCPReceiveBuffer, defaultTCPBuffer))
	if d.from.EarlyAck && d.suitsEarlyAck() { // the sender's buffer no longer counts, and the reader's only if its host holds nothing back
		if limit = cmp.Or(d.to.TCPReceiveBuffer, defaultTCPBuffer); d.to.EarlyAck {
			limit = math.MaxInt
		}
	}
	if d.mayWaitForCPU(rttMillis) && limit >= smallTCPBuffer {
		return 0, 0, false // larger buffers would only lengthen the daemon's queue
	}
	if isSSH(flow) {
		limit = min(limit, sshWindow)
	}
	share := flow.Rate / 8 * rttMillis / 1000 / float64(limit)
	return rttMillis, limit, windowLow <= share && share <= windowHigh
}

// mayWaitForCPU reports whether a round trip may be no more than a daemon's wait for a core.
func (d *direction) mayWaitForCPU(rttMillis float64) bool {
	return (d.from.ShortOfCPU || d.to.ShortOfCPU) && rttMillis < starvedRTT
}
