package doctor

import (
	"fmt"
	"slices"
	"strings"

	"laneway/internal/api"
	"laneway/internal/udp"
)

const (
	fixClock = "timedatectl set-ntp true"
	// sealing is what a tunnel adds inside the outer IP header: UDP, its own header and a tag.
	sealing = 8 + 16 + 16
)

// NIC is an interface that carries tunnels.
type NIC struct {
	Name string
	MTU  int
	IPv6 bool // some tunnel crosses it over IPv6
	// Queues counts its receive rings, or is 0 if the driver does not say.
	Queues int
	// Portless lists the flow types, "udp4" or "udp6", that it hashes by address alone.
	Portless []string
	// HashKnown says that the driver reports how it hashes.
	HashKnown bool
	// NoUDPSegmentation says that the kernel must cut its datagrams.
	NoUDPSegmentation bool
}

// Examine makes every check but Clock, Kernel and Routes, and returns the passed ones too.
func Examine(s *api.Status, nics []NIC) []api.Finding {
	found := slices.Concat(health(s), offloads(s.Host), []api.Finding{buffers(s.Host), nat(s.Host)}, superPackets(s.Host.Load.SuperPackets))
	return append(found, examineNICs(s.Host, nics)...)
}

func examineNICs(h api.Host, nics []NIC) (found []api.Finding) {
	for _, nic := range nics {
		if h.MTU > 0 {
			found = append(found, mtu(h, nic))
		}
		found = slices.Concat(found, []api.Finding{hashing(nic)}, jumboFrames(h.Load, nic))
	}
	// A route's MTU is meant for the widest link, so the others need not carry it.
	if len(nics) > 0 && h.RouteMTU > h.MTU {
		widest := slices.MaxFunc(nics, func(a, b NIC) int { return a.room() - b.room() })
		if h.RouteMTU > widest.room() {
			found = append(found, check("mtu").is(api.Warning,
				fmt.Sprintf("set mtu: %d or less in tun.routes and tun.unsafe_routes, then run: laneway reload", widest.room()),
				"A route's MTU of %d fits no link in use. The widest, %s, has room for %d.", h.RouteMTU, widest.Name, widest.room()))
		}
	}
	return found
}

func offloads(h api.Host) []api.Finding {
	const c check = "offloads"
	var found []api.Finding
	var on []string
	for _, o := range h.Offloads {
		switch {
		case o.On:
			on = append(on, o.Key)
		case !o.Allowed:
			found = append(found, c.is(api.Warning, switchOn(o.Key)+", then run: systemctl restart laneway",
				"%s is turned off, which costs speed.", o.Key))
		default:
			found = append(found, c.is(api.Warning, offloadFix(o.Key), "%s is not available, which costs speed: %s.", o.Key, o.Why))
		}
	}
	if len(on) > 0 {
		found = append(found, c.ok("In use: %s.", strings.Join(on, ", ")))
	}
	return found
}

// switchOn also names Nebula's key for a pair of offloads, which overrides the key of each.
func switchOn(key string) string {
	switch key {
	case "tun.tso", "tun.uso":
		return fmt.Sprintf("set %s: true and remove any tun.use_offloads", key)
	case "listen.gso", "listen.gro":
		return fmt.Sprintf("set %s: true and remove any listen.udp_offloads", key)
	}
	return fmt.Sprintf("set %s: true", key)
}

func offloadFix(key string) string {
	switch key {
	case "tun.steering":
		return "give the daemon CAP_BPF: add AmbientCapabilities=CAP_BPF with 'systemctl edit laneway'"
	case "tun.tunnel_gso":
		return "run Linux 6.17 or later, with tun.tso on"
	case "listen.gso":
		return "ethtool -K INTERFACE tx-checksum-ip-generic on, then run: systemctl restart laneway"
	}
	return "run Linux 6.2 or later"
}

func buffers(h api.Host) api.Finding {
	const c check = "socket_buffers"
	if least := min(h.ReadBuffer, h.WriteBuffer); least < udp.MinBuffer {
		return c.is(api.Warning,
			fmt.Sprintf("sysctl -w net.core.rmem_max=%d net.core.wmem_max=%[1]d && laneway reload", udp.MinBuffer),
			"The kernel limits socket buffers to %d KiB, so bursts will be dropped.", least>>10)
	}
	return c.ok("Socket buffers are %d MiB to receive and %d MiB to send.", h.ReadBuffer>>20, h.WriteBuffer>>20)
}

// superPackets notices many slow connections. TCP shortens their super-packets, and each costs a read, whatever its length.
func superPackets(s api.SuperPackets) []api.Finding {
	const costlyRate, shortBytes, advisedSegments = 30e3, 12 << 10, 32
	if s.Rate < costlyRate || s.MeanBytes >= shortBytes || s.MinSegments >= advisedSegments {
		return nil
	}
	return []api.Finding{check("short_super_packets").is(api.Warning,
		fmt.Sprintf("on the hosts whose TCP sends: sysctl -w net.ipv4.tcp_min_tso_segs=%d", advisedSegments),
		"TCP hands this host %.0f super-packets a second, of only %d KiB each. Longer ones would take less CPU.", s.Rate, s.MeanBytes>>10)}
}

// room returns the largest tunnel MTU that fits.
func (nic NIC) room() int {
	if nic.IPv6 {
		return nic.MTU - sealing - 40
	}
	return nic.MTU - sealing - 20
}

func mtu(h api.Host, nic NIC) api.Finding {
	const c check = "mtu"
	fits := nic.room()
	if h.MTU > fits {
		return c.is(api.Failure, fmt.Sprintf("set tun.mtu: %d, then run: laneway reload", fits),
			"The tunnel's MTU of %d does not fit %s, whose MTU of %d leaves room for %d. Full packets are fragmented or lost.",
			h.MTU, nic.Name, nic.MTU, fits)
	}
	return c.ok("The tunnel's MTU of %d fits %s, which has room for %d.", h.MTU, nic.Name, fits)
}

func hashing(nic NIC) api.Finding {
	const c check = "nic_hash"
	switch {
	case nic.Queues == 1:
		return c.ok("%s has one receive queue, so it has nothing to spread.", nic.Name)
	case !nic.HashKnown:
		return c.ok("%s does not report a receive hash.", nic.Name)
	case len(nic.Portless) == 0:
		return c.ok("%s hashes UDP by port, so lanes spread over its receive queues.", nic.Name)
	}
	var fixes []string
	for _, flow := range nic.Portless {
		fixes = append(fixes, fmt.Sprintf("ethtool -N %s rx-flow-hash %s sdfn", nic.Name, flow))
	}
	return c.is(api.Warning, strings.Join(fixes, " && "),
		"%s hashes UDP without its ports, so all the lanes from one peer share one receive queue and one core.", nic.Name)
}
