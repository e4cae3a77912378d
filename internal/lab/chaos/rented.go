package chaos

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// rentedHosts follow the others in a run that has them. Each runs Laneway behind a NAT.
var rentedHosts = []Host{{Name: "no-udp", NoUDP: true}, {Name: "no-tun", Userspace: true}, {Name: "neither", NoUDP: true, Userspace: true}}

const (
	relayPort = 443
	// reassemblyTime is how long gVisor waits for a missing fragment.
	reassemblyTime = 30 * time.Second
	// A host in user space maps its ports as it starts, so a run that has such hosts fixes them all.
	// Each host serves pulls at one, and each direction of a pair has portsEach for its steady flows.
	firstServerPort, firstPairPort, portsEach = 9000, 10000, 8
)

func (r *run) isRented(h *lab.Host) bool { return h.Index >= r.Hosts }

// pairPort returns the first port at which one host's steady flows reach another, or 0 for any.
func (r *run) pairPort(from, to *lab.Host, offset int) uint16 {
	if !r.Rented {
		return 0
	}
	return uint16(firstPairPort + (from.Index*len(r.lab.Hosts)+to.Index)*portsEach + offset)
}

func (r *run) serverPort(h *lab.Host) uint16 {
	if !r.Rented {
		return 0
	}
	return uint16(firstServerPort + h.Index)
}

// confine takes from a Laneway host what it is to lack, and gives it the settings to do without.
func (r *run) confine(h *lab.Host, as Host, o *lab.DaemonOptions) (err error) {
	hub := r.lab.Hosts[0]
	if r.Rented && h == hub {
		o.Settings["relay.tcp_listen"] = relayPort
	}
	if as.NoUDP {
		var remotes []string
		for _, link := range hub.Links {
			remotes = append(remotes, netip.AddrPortFrom(link.Addr4(), relayPort).String())
		}
		o.Settings["relay.tcp_remotes"], err = map[string][]string{hub.Overlay.String(): remotes}, h.BlockUDP()
	}
	if as.Userspace {
		o.Settings = o.Settings.With(r.portMaps(h)).With(lab.Settings{"userspace.enabled": true, "tun.disabled": true})
		o.Limits.DropCaps, err = lab.CapsExcept(), cmp.Or(err, h.KeepOverlay())
	}
	return err
}

// portMaps forwards every port that h calls, and exposes every one at which it is called.
func (r *run) portMaps(h *lab.Host) lab.Settings {
	entry := func(server *lab.Host, port uint16) string { return fmt.Sprintf("%d:%v:%[1]d", port, server.Overlay) }
	steady := func(from, to *lab.Host) (entries []string) {
		for i := range steadyStreams {
			entries = append(entries, entry(to, r.pairPort(from, to, i)))
		}
		for i := range sizeMixes {
			entries = append(entries, entry(to, r.pairPort(from, to, steadyStreams+i))+"/udp")
		}
		return entries
	}
	forward, expose := []string(nil), []string{entry(h, r.serverPort(h))}
	for _, peer := range r.lab.Hosts {
		if peer != h {
			forward, expose = append(append(forward, entry(peer, r.serverPort(peer))), steady(h, peer)...), append(expose, steady(peer, h)...)
		}
	}
	return lab.Settings{"userspace.forward": forward, "userspace.expose": expose}
}

// end is a host as an end of the load.
func (r *run) end(h *lab.Host) traffic.Endpoint {
	e := h.Tunnelled()
	e.Mapped = r.record.userspace(h.Name)
	return e
}

// dealToRented gives the rented hosts most of the outages, and the one that can be upgraded most of the upgrades.
func dealToRented(seed uint64, faults []Fault) {
	rng := rand.New(rand.NewPCG(seed, 2))
	draw := deck(rng, rentedHosts)
	for i, f := range faults {
		switch theirs := rng.IntN(4) > 0; {
		case theirs && f.Kind.in(Hosts):
			faults[i].Host = draw().Name
		case theirs && f.Kind == Upgrade:
			faults[i].Host = rentedHosts[0].Name
		}
	}
}

func (r *Record) userspace(name string) bool {
	return slices.ContainsFunc(r.Hosts, func(h Host) bool { return h.Name == name && h.Userspace })
}

// forgetUntapped takes out what hosts in user space sent, which crossed no device there. Their flows are judged by what their programs got.
func (r *Record) forgetUntapped(names map[netip.Addr]string) {
	r.Ledger.Entries = slices.DeleteFunc(r.Ledger.Entries, func(e Entry) bool { return r.userspace(names[e.Src.Addr()]) })
	r.Segments = slices.DeleteFunc(r.Segments, func(s Segments) bool { return r.userspace(s.From) })
}

// endedWithItsHost returns when a daemon in user space was killed with one end of a transfer, or before that end could be made.
func (r *Record) endedWithItsHost(t *Transfer) (at time.Duration, ended bool) {
	for _, f := range r.Faults {
		if f.Kind == Kill && f.Parts(t.Pair) && r.userspace(f.Host) && t.At < f.end() && t.At+t.Elapsed > f.At {
			return f.At, true
		}
	}
	return 0, false
}
