package doctor

import (
	"fmt"
	"net/netip"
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
	// recentRefusal is how long, in seconds, a refusal counts.
	recentRefusal = 60
)

// Verdict says what limits the traffic with a peer, and what to do about it. It returns at least one finding.
func Verdict(h api.Host, p api.Peer, sample *api.Sample) []api.Finding {
	if p.Forbidden != "" {
		return []api.Finding{peerForbidden.is(api.Failure, fixForbidden(p.Base.Remote), "This host sends nothing to %s at %s, because %s.", p.Name, p.Base.Remote, p.Forbidden)}
	}
	if p.Duplicate != nil {
		return []api.Finding{peerDuplicate.is(api.Failure, "give each machine its own certificate and overlay address", duplicateFormat, withReason(p, peerDuplicate))}
	}
	if p.Silent {
		return []api.Finding{check("peer_silent").is(api.Failure, "check that it is up, then run: laneway ping "+p.Addrs[0].String(),
			"%s has not answered for %s: it is down, or every path to it is.", p.Name, units.Seconds(p.HeardAgo))}
	}
	found := refused(h, p, sample)
	if p.Dropping != "" {
		return append(found, peerDropped.is(api.Failure, "look that reason up in the manual's table of drops; a new tunnel may help: laneway close "+p.Addrs[0].String(),
			"This host drops all the data that comes from %s.", withReason(p, peerDropped)))
	}
	var busy []*direction
	for _, d := range []*direction{sending(h, p), receiving(h, p)} {
		if d.addFlows(sample); d.transferring() {
			busy = append(busy, d)
		}
	}
	var unexplained []*direction
	sharesBlame := false // the wait makes the round trip that a small buffer cannot cover
	for _, d := range busy {
		if rtt, _, windowed := d.windowBound(); windowed && d.mayWaitForCPU(rtt) {
			sharesBlame = true
		}
		if cause, ok := d.cause(); ok {
			found = append(found, cause)
		} else {
			unexplained = append(unexplained, d)
		}
	}
	// A wait for a core says nothing of the rate, so it is blamed only where nothing else accounts for that.
	if len(unexplained) > 0 || sharesBlame {
		starved := slices.Concat(shortOfCPU(busy[0].from), shortOfCPU(busy[0].to))
		if found = append(found, starved...); len(starved) == 0 {
			for _, d := range unexplained {
				found = append(found, d.unknown())
			}
		}
	}
	if len(busy) > 0 {
		found = append(found, faultyPaths(p, h.Time)...)
	}
	found = append(found, relaying(p, sample)...)
	if len(found) == 0 {
		return []api.Finding{check("idle").ok("No transfer is running. Ask again during one to learn what limits it.")}
	}
	return found
}

// relaying reports the transfers for which the tunnel to p is only one hop.
func relaying(p api.Peer, sample *api.Sample) []api.Finding {
	var rate float64
	var targets []netip.Addr
	for _, r := range sample.Relayed {
		if r.PeerAddr != p.Addrs[0] || r.Rate < 8*ackSize*r.PacketRate {
			continue
		}
		rate += r.Rate
		if !slices.Contains(targets, r.Target) {
			targets = append(targets, r.Target)
		}
	}
	if rate < leastRate {
		return nil
	}
	return []api.Finding{check("relaying").ok("This tunnel carries %s that is relayed to or from %s. To learn what limits it, run on the host that is not the relay: laneway status %s",
		units.Rate(rate), some(targets, netip.Addr.String), targets[0])}
}

func refused(h api.Host, p api.Peer, sample *api.Sample) (found []api.Finding) {
	for _, outbound := range []bool{false, true} {
		recent := slices.DeleteFunc(slices.Clone(sample.Refusals), func(r api.Refusal) bool {
			return r.PeerAddr != p.Addrs[0] || r.Outbound != outbound || r.AgoSeconds > recentRefusal
		})
		if len(recent) > 0 {
			found = append(found, refusal(h, recent))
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
func refusal(h api.Host, recent []api.Refusal) api.Finding {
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
	return c.is(api.Warning, fmt.Sprintf("if it should be open, add %s to %s, then run: laneway reload", ruleFor(h, r.Connection, local, remote), key),
		lead+"no rule allows it. The last packet was %s ago.", what, way, r.Peer, units.Seconds(r.AgoSeconds))
}

// ruleFor returns a firewall rule that admits c, and as little else as it can.
func ruleFor(h api.Host, c api.Connection, local, remote netip.Addr) string {
	rule := "proto: any, port: any"
	switch {
	case c.To.Port() != 0:
		rule = fmt.Sprintf("proto: %s, port: %d", c.Proto, c.To.Port())
	case c.Proto == "tcp" || c.Proto == "udp":
		rule = fmt.Sprintf("proto: %s, port: fragment", c.Proto)
	case c.Proto == "icmp":
		rule = "proto: icmp, port: any"
	}
	if c.Peer == "any" { // which as a host means every peer
		rule += fmt.Sprintf(", cidr: %q", netip.PrefixFrom(remote, remote.BitLen()))
	} else {
		rule += fmt.Sprintf(", host: %q", c.Peer)
	}
	// Without this a gateway's rule opens its own port, and not the one behind it.
	if !slices.ContainsFunc(h.Networks, func(n netip.Prefix) bool { return n.Addr() == local }) {
		rule += fmt.Sprintf(", local_cidr: %q", netip.PrefixFrom(local, local.BitLen()))
	}
	return "{" + rule + "}"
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
