package plane

import (
	"cmp"
	"math"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/order"
	"laneway/internal/packet"
	"laneway/internal/recent"
	"laneway/internal/wire"
)

// safeBody fits the least MTU of IPv6.
const safeBody = 1200

// Copies is the UDP and ICMP packets that a lane's leg, with its classes, has not had confirmed.
type Copies []unconfirmed

type unconfirmed struct {
	leg  *sender
	from uint64 // the first sequence number that may need a copy
}

// Copies returns those among the last n datagrams of a lane that has been steered. It is empty if the leg has carried no UDP.
func (l *Lane) Copies(n uint64) (all Copies) {
	leg := l.tx.Load()
	for _, s := range append([]*sender{leg}, leg.others()...) {
		if next := s.next.Load(); s.recent.Used() {
			all = append(all, unconfirmed{s, next - min(n, next)})
		}
	}
	return all
}

// Send sends them by another path. A later call sends those that the leg has taken since.
func (all Copies) Send(path Path, now mono.Time) {
	for i, u := range all {
		p := u.leg.lane.tunnel.plane
		packets := p.recent.From(&u.leg.recent, u.from, now)
		if len(packets) == 0 {
			continue
		}
		all[i].from = packets[len(packets)-1].Seq() + 1
		longest := slices.MaxFunc(packets, func(a, b recent.Packet) int { return len(a.Data) - len(b.Data) })
		mtu := min(max(len(longest.Data), safeBody), cmp.Or(int(u.leg.lane.tunnel.mtu.Load()), math.MaxUint16))
		p.own.mu.Lock()
		p.own.out.sendAgain(u.leg, wire.PayloadCopy, packets, mtu, path, now)
		p.own.mu.Unlock()
	}
}

// mayBeCopied reports whether it is UDP or ICMP on a lane.
func (it *item) mayBeCopied() bool {
	unrepaired := it.Info.Proto == packet.UDP || it.Info.Proto == packet.ICMP || it.Info.Proto == packet.ICMPv6
	return unrepaired && it.framing != asNebula && it.framing != asFragments
}

// crossesWhole reports whether each of its datagrams has a packet that stands alone.
func (it *item) crossesWhole() bool {
	return (it.framing == asPackets || it.framing == asBare) && !it.Info.FirstFragment && !it.Info.LaterFragment
}

// copyPart takes a part of a copy. That waits for no gap, as the copies before it have all that its flow lacks.
func (in *Inbound) copyPart(d datagram, now mono.Time) {
	r := d.rx
	if r.copying == nil {
		r.copying = new(spanning)
	}
	in.finishChunks(now)
	if !r.copying.joinRepeat(&d, now) {
		return
	}
	in.flush(now)
	in.copy = true
	first := in.repeated(&d, now)
	in.copy = false
	if first && r.sequence.Arrive(d.seq(), true, now) == order.Early { // or stragglers of other kinds would wait for its original
		r.sequence.Keep(d.seq(), holdCopy(&datagram{Header: d.Header}), now)
	}
}
