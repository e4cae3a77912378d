package rendezvous

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// A NAT that takes a new port for each destination cannot be punched, as the other host does not know which port to admit.
// That host can guess, if its own port is known. It scans: it sends one byte to each of n ports, which opens its own NAT to them.
// The first host then sends from m ports. If those are mapped at random, one gets in with a chance of 1 - exp(-nm/64512).
// Cloud gateways give a host a block of ports, and other NATs count upward, so the scan moves outward from the port that a lighthouse sees.

const (
	// The near ports come first. If they are the ones, a few of the peer's will do.
	nearPorts, fewPorts = 2 * wire.AdjacentPorts, 4
	// A scan serves for any port within sameScan of its centre.
	sameScan = wire.AdjacentPorts / 2
	// A tunnel that has been silent for staleAfter does not show that a caller has got through.
	staleAfter = 500 * time.Millisecond
	// A wide scan has the peer send from its whole pool. It leaves room for reserved near scans.
	allPorts, reserved = 128, 1
	// A step of the scan is given stepTime and two round trips to bring a tunnel.
	stepTime = 300 * time.Millisecond
	// A scan holds its sessions, which nothing answers, for scanLife.
	scanLife = 30 * time.Second
	// The pause after a wide scan that has brought no tunnel doubles up to lastPause.
	lastPause = 10 * time.Minute
	// NATs hand out no port below lowestPort.
	lowestPort, portRange = 1024, 1<<16 - 1024
)

// scans has those that still hold sessions in this host's NAT. Together they keep within lanes.nat.scan.
type scans struct {
	list  []*scan
	pause path.Backoff
}

// scan is that of the ports around one address.
type scan struct {
	around      netip.AddrPort
	ports       int
	began, last mono.Time
	// invited is how many ports the peer was last asked to send from.
	invited uint8
}

func (ss *scans) find(around netip.AddrPort) *scan {
	if i := slices.IndexFunc(ss.list, func(s *scan) bool { return near(s.around, around, sameScan) }); i >= 0 {
		return ss.list[i]
	}
	return nil
}

// room returns how many more ports may be scanned.
func (a *Agent) room(now mono.Time) int {
	a.scans.list = slices.DeleteFunc(a.scans.list, func(s *scan) bool { return now.Sub(s.last) > scanLife })
	room := a.Self.Config.Lanes.NAT.Scan
	for _, s := range a.scans.list {
		room -= s.ports
	}
	return room
}

// ScanNear opens this host's NAT to the ports around a peer's, unless that has just been done.
func (a *Agent) ScanNear(around netip.AddrPort, now mono.Time) { a.begin(around, now) }

// begin returns a new scan of the near ports, or nil if there is one already, or no room.
func (a *Agent) begin(around netip.AddrPort, now mono.Time) *scan {
	if a.room(now) <= 0 || a.scans.find(around) != nil {
		return nil
	}
	s := &scan{around: around, began: now}
	a.extend(s, min(nearPorts, a.room(now)), now)
	a.scans.list = append(a.scans.list, s)
	return s
}

func (a *Agent) extend(s *scan, ports int, now mono.Time) {
	for _, route := range a.Self.Routes(s.around, 1) {
		for i := range ports {
			route.Addr = netip.AddrPortFrom(s.around.Addr(), outward(s.around.Port(), s.ports+i))
			a.Out.Count.HolePunches++
			a.Plane.SendRaw(route, []byte{0}, now)
		}
	}
	s.ports, s.last = s.ports+ports, now
}

// outward returns the ith port of centre+1, centre-1, centre+2 and so on.
func outward(centre uint16, i int) uint16 {
	offset := i/2 + 1
	if i%2 == 1 {
		offset = portRange - offset
	}
	return uint16(lowestPort + (int(centre)-lowestPort+portRange+offset)%portRange)
}

// scanFor takes a call or its answer, and scans if that is this host's part.
// A relayed pair is better off with its relay's lanes than on the one path that luck would find.
func (a *Agent) scanFor(own wire.NAT, msg *wire.Rendezvous, now mono.Time) {
	needed := msg.Need == wire.NeedTunnel && a.heardSince(msg.Peer, now.Add(-staleAfter)) == nil
	if own != wire.KeepsPorts || msg.NAT != wire.ChangesPorts || !needed && (msg.Need != wire.NeedDirect || !msg.Adjacent) {
		return
	}
	if s := a.begin(msg.Seen, now); s != nil {
		a.invite(s, msg.Peer, fewPorts, now)
		if needed {
			a.after(a.patience(), now, func(now mono.Time) { a.widen(s, msg.Peer, now) })
		}
	} else if s := a.scans.find(msg.Seen); s != nil { // the invitation, or what it drew, may have been lost
		a.invite(s, msg.Peer, max(s.invited, fewPorts), now)
	}
}

// heardSince returns a peer's primary, if that has been made or heard since a time.
func (a *Agent) heardSince(peer netip.Addr, since mono.Time) *hostmap.Tunnel {
	if t := a.Table.Primary(peer); t != nil && max(t.Created, t.Activity().Heard) >= since {
		return t
	}
	return nil
}

// widen scans as many more ports as the host may, in batches that a socket's buffer holds.
func (a *Agent) widen(s *scan, peer netip.Addr, now mono.Time) {
	if a.heardSince(peer, s.began) != nil || now < a.scans.pause.At {
		return
	}
	if ports := min(nearPorts, a.room(now)-reserved*nearPorts); ports > 0 {
		a.extend(s, ports, now)
		a.after(path.ReportInterval, now, func(now mono.Time) { a.widen(s, peer, now) })
	} else if s.ports > nearPorts {
		a.invite(s, peer, allPorts, now)
		a.after(a.patience(), now, func(now mono.Time) { a.finish(s, peer, now) })
	}
}

// finish has the peer show every path that the scan has opened, for the lanes. Its NAT holds their sessions already.
func (a *Agent) finish(s *scan, peer netip.Addr, now mono.Time) {
	if t := a.heardSince(peer, s.began); t != nil {
		a.scans.pause = path.Backoff{}
		a.mesh.Signal(t, &wire.OpenPaths{Urgent: true, Pool: allPorts + 1}, now)
	} else {
		a.scans.pause.Fail(nil, scanLife, lastPause, now)
	}
}

func (a *Agent) invite(s *scan, peer netip.Addr, ports uint8, now mono.Time) {
	s.invited = ports
	a.send(a.sendBy, wire.Rendezvous{Step: wire.StepScanned, Peer: peer, Ports: ports}, now)
}

// patience takes the peer to be no further away than there and back to the furthest lighthouse.
func (a *Agent) patience() time.Duration {
	var furthest time.Duration
	for _, addr := range a.Self.Config.Lighthouse.Hosts {
		if t := a.Table.Primary(addr); t != nil {
			furthest = max(furthest, t.RoundTrip())
		}
	}
	return stepTime + 4*furthest
}

func (a *Agent) after(d time.Duration, now mono.Time, do func(mono.Time)) {
	a.Timers.New(do).Set(now.Add(d))
}

// useScan sends what may now get in to a peer that has scanned this host's ports.
func (a *Agent) useScan(msg *wire.Rendezvous, now mono.Time) {
	switch t := a.Table.Primary(msg.Peer); {
	case t == nil || !t.Relayed() && a.heardSince(msg.Peer, now.Add(-staleAfter)) == nil:
		if hostmap.AllowN(a.copies, 1+int(msg.Ports), now) {
			a.mesh.DialFromPool(msg.Peer, msg.Seen, int(msg.Ports), now)
		}
	case t.Relayed():
		for _, route := range a.Self.Routes(msg.Seen, 1) {
			a.Out.TestOn(t, route, now)
		}
	}
}
