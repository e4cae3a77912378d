package doctor

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/vishvananda/netlink"

	"laneway/internal/api"
	"laneway/internal/nldump"
	"laneway/internal/units"
)

// maxLinkFindings is where links that no peer uses are no longer named. A host may have hundreds.
const maxLinkFindings = 8

// links has a finding for each link, if there is more than one. Those in trouble share one, as a problem's name is its key.
func links(h api.Host) (found []api.Finding) {
	const c check = "link"
	var faults []string
	idle := 0
	for _, l := range h.Links {
		switch {
		case len(h.Links) == 1:
		case l.Role == api.LinkDown && len(l.Addrs) > 0:
			faults = append(faults, fmt.Sprintf("%s is not in use: %s.", l.Name, l.Why))
		case l.SilentPeers > 0 && l.Peers == 0:
			faults = append(faults, fmt.Sprintf("Nothing sent from %s is answered, though other links reach the same %s.", l.Name, units.Count(l.SilentPeers, "peer")))
		case l.Idle() && len(found) >= maxLinkFindings:
			idle++
		case l.Role == api.LinkUsed:
			found = append(found, c.ok("%s is in use for %s.", l.Name, units.Count(l.Peers, "peer")))
		default:
			found = append(found, c.ok("%s has the role %q: %s.", l.Name, l.Role, l.Why))
		}
	}
	if idle > 0 {
		found = append(found, c.ok("No peer uses %s.", units.Count(idle, "other link")))
	}
	if more := len(faults) - maxNamed; more > 0 {
		faults = append(faults[:maxNamed], fmt.Sprintf("There is trouble on %s too.", units.Count(more, "other link")))
	}
	if faults != nil {
		const fix = "check its cable, its gateway and the firewalls on its way, or add it to lanes.links.never"
		found = append(found, c.is(api.Warning, fix, "%s", strings.Join(faults, " ")))
	}
	return found
}

// Arrivals checks the two kernel settings that keep IPv4 from coming in by a second link. mark is listen.so_mark.
func Arrivals(s *api.Status, mark uint32) (found []api.Finding) {
	subnets := map[string]string{}
	for _, l := range s.Host.Links {
		link, err := netlink.LinkByName(l.Name)
		if err != nil || l.Role != api.LinkUsed && l.Role != api.LinkBackup {
			continue
		}
		if ipv4Setting(l.Name, "rp_filter") == 1 && slices.ContainsFunc(s.Peers, func(p api.Peer) bool { return routedApart(p, l, link.Attrs().Index, mark) }) {
			found = append(found, check("rp_filter").is(api.Warning, fmt.Sprintf("sysctl -w net/ipv4/conf/%s/rp_filter=2", l.Name),
				"Strict reverse-path filtering drops what some peers send to %s, because the route back is by another link.", l.Name))
		}
		addrs, _ := nldump.Addrs(link) // with none there is nothing to check
		for _, a := range addrs {
			prefix, err := netip.ParsePrefix(a.IPNet.String())
			if err != nil || !prefix.Addr().Is4() {
				continue
			}
			subnet := prefix.Masked().String()
			if other := subnets[subnet]; other != "" && other != l.Name && (answersAnyARP(other) || answersAnyARP(l.Name)) {
				found = append(found, check("arp_flux").is(api.Warning, "sysctl -w net.ipv4.conf.all.arp_ignore=1 net.ipv4.conf.all.arp_announce=2",
					"%s and %s are both in %s and answer ARP for each other's address, so one of them may receive for both.", other, l.Name, subnet))
			}
			subnets[subnet] = l.Name
		}
	}
	return found
}

// routedApart reports whether the kernel, left to itself, would send from a link's address to a peer by another link.
func routedApart(p api.Peer, l api.Uplink, index int, mark uint32) bool {
	return slices.ContainsFunc(p.Pairs, func(pair api.Pair) bool {
		if !pair.Local.Is4() || !slices.Contains(l.Addrs, pair.Local) {
			return false
		}
		routes, _ := netlink.RouteGetWithOptions(pair.Remote.AsSlice(), &netlink.RouteGetOptions{Mark: mark, SrcAddr: pair.Local.AsSlice(), FIBMatch: true})
		return len(routes) > 0 && routes[0].LinkIndex != index && routes[0].MultiPath == nil
	})
}

func answersAnyARP(link string) bool {
	return ipv4Setting(link, "arp_ignore") == 0 && ipv4Setting(link, "arp_filter") == 0
}

// ipv4Setting returns the higher of a link's value and that for all, as the kernel does.
func ipv4Setting(link, name string) (value int) {
	for _, scope := range []string{"all", link} {
		text, _ := os.ReadFile("/proc/sys/net/ipv4/conf/" + scope + "/" + name) // which a sandbox may hide
		n, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		value = max(value, n)
	}
	return value
}
