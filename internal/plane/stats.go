package plane

import (
	"sync/atomic"

	"laneway/internal/firewall"
	"laneway/internal/flowcount"
	"laneway/internal/qos"
)

// Drop is a reason for discarding a packet.
type Drop uint8

// The reasons, in the order that a packet meets them: outbound, then inbound.
const (
	DropOutMalformed Drop = iota
	DropNoRoute
	DropNoTunnel
	DropOutLocalAddr
	DropOutRemoteAddr
	DropOutNoRule
	DropTooLong
	DropKeyExhausted
	DropRateCap
	DropOverShare
	DropPacing
	DropGaveWay // never counted, but its metric is released
	DropWindowQueue
	DropForbidden
	DropSendFailed

	DropBadHeader
	DropOverlaySource
	DropUnknownIndex
	DropBadTag
	DropReplay
	DropRepeated
	DropTooOld
	DropNoEpoch
	DropNoRelay
	DropInMalformed
	DropInLocalAddr
	DropInRemoteAddr
	DropInNoRule
	DropLostHead
	DropLate
	DropDevice
	DropControlBusy
	DropStandInReset

	NumDrops
)

var dropNames = [NumDrops]string{
	DropOutMalformed: "out_malformed", DropNoRoute: "no_route", DropNoTunnel: "no_tunnel",
	DropOutLocalAddr: "out_local_addr", DropOutRemoteAddr: "out_remote_addr", DropOutNoRule: "out_no_rule",
	DropKeyExhausted: "key_exhausted", DropPacing: "pacing", DropGaveWay: "gave_way", DropSendFailed: "send_failed",
	DropBadHeader: "bad_header", DropOverlaySource: "overlay_source", DropUnknownIndex: "unknown_index",
	DropBadTag: "bad_tag", DropReplay: "replay", DropRepeated: "repeated", DropTooOld: "too_old", DropNoEpoch: "no_epoch",
	DropNoRelay: "no_relay", DropInMalformed: "in_malformed",
	DropInLocalAddr: "in_local_addr", DropInRemoteAddr: "in_remote_addr", DropInNoRule: "in_no_rule",
	DropLostHead: "lost_head", DropLate: "late", DropDevice: "device", DropControlBusy: "control_busy",
	DropRateCap: "rate_cap", DropForbidden: "forbidden", DropTooLong: "too_long", DropWindowQueue: "window_queue",
	DropStandInReset: "stand_in_reset", DropOverShare: "over_share",
}

// String returns the reason's name in status and metrics.
func (d Drop) String() string { return dropNames[d] }

var refusals = [...][4]Drop{
	firewall.Inbound: {
		firewall.BadLocalAddr: DropInLocalAddr, firewall.BadRemoteAddr: DropInRemoteAddr, firewall.NoRule: DropInNoRule,
	},
	firewall.Outbound: {
		firewall.BadLocalAddr: DropOutLocalAddr, firewall.BadRemoteAddr: DropOutRemoteAddr, firewall.NoRule: DropOutNoRule,
	},
}

func (p *Plane) drop(why Drop, n int) { p.drops[why].Add(uint64(n)) }

// CountRefusedWrite is for a write to the device that fails after IO.Deliver has returned.
func (p *Plane) CountRefusedWrite() { p.drop(DropDevice, 1) }

// Traffic counts data datagrams, and their bytes with Nebula's header and tag.
type Traffic struct {
	TxPackets, RxPackets, TxBytes, RxBytes uint64
}

// traffic keeps the two directions, which different threads write, a cache line apart.
type traffic struct {
	txPackets, txBytes atomic.Uint64
	repaired           atomic.Uint64 // of txPackets, on a lane
	_                  [40]byte
	rxPackets, rxBytes atomic.Uint64
}

func (c *traffic) addTo(t *Traffic) {
	t.TxPackets += c.txPackets.Load()
	t.TxBytes += c.txBytes.Load()
	t.RxPackets += c.rxPackets.Load()
	t.RxBytes += c.rxBytes.Load()
}

func (c *traffic) add(t Traffic) {
	c.txPackets.Add(t.TxPackets)
	c.txBytes.Add(t.TxBytes)
	c.rxPackets.Add(t.RxPackets)
	c.rxBytes.Add(t.RxBytes)
}

// Stats is the plane's counters and the size of each of its tables.
type Stats struct {
	Traffic
	Drops [NumDrops]uint64

	Peers, Trunks int
	// Indexes counts tunnels and their lanes, and RelayIndexes relay entries.
	Indexes, RelayIndexes int
	// WaitingPackets wait for a handshake.
	WaitingPackets int
	// OutboundFlows and InboundFlows are remembered for some seconds after their last packet.
	OutboundFlows, InboundFlows int
	// HeldPackets wait for a gap in a leg, and HeldBytes for a flow's old leg to drain.
	HeldPackets, HeldBytes int
	// StreamBytesOut wait for a window or an acknowledgement, and StreamBytesIn for a repair.
	StreamBytesOut, StreamBytesIn int
	// Repaired counts the datagrams that were sent in place of lost ones.
	Repaired uint64
	// Sent has the inner bytes of each class, and Received those of its streams.
	Sent, Received [qos.Count]uint64
}

// Stats may be called from any goroutine.
func (p *Plane) Stats() Stats {
	var s Stats
	for i := range s.Drops {
		s.Drops[i] = p.drops[i].Load()
	}
	p.retired.addTo(&s.Traffic)
	p.sessions.Each(func(l *Lane) {
		s.Indexes++
		l.traffic.addTo(&s.Traffic)
		if l.number == 0 {
			l.tunnel.former.traffic.addTo(&s.Traffic)
		}
	})
	p.relays.Each(func(*Relay) { s.RelayIndexes++ })
	s.Peers, s.WaitingPackets = p.peers.size()
	for _, q := range append(p.allChannels(), p.allIngresses()...) {
		s.OutboundFlows += q.size()
	}
	s.InboundFlows, s.HeldBytes = p.guard.Size()
	channels, heldFrames := p.frameGuard.Size()
	s.InboundFlows, s.HeldBytes = s.InboundFlows+channels, s.HeldBytes+heldFrames
	s.StreamBytesOut, s.StreamBytesIn, s.Repaired = p.streams.kept.Used(), p.streams.held.Used(), p.streams.repaired.Load()
	s.Sent, s.Received = p.streams.out.Bytes(), p.streams.in.Bytes()
	s.HeldPackets, s.Trunks = p.timers.held(), p.streams.trunks.Len()
	return s
}

// CountFlows counts each flow's traffic in t, until end is called.
func (p *Plane) CountFlows(t *flowcount.Table) (end func()) { return p.flowCounts.Begin(t) }
