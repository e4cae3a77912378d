package plane

import (
	"net/netip"

	"laneway/internal/packet"
	"laneway/internal/tail"
	"laneway/internal/wire"
)

// Nebula reads only the start of a long datagram, which then fails its tag, and nobody is told. The device's MTU is one for all
// peers, and may rightly be larger for the Laneways. So toward a Nebula this host acts as a router before a narrower link does.

const (
	// NebulaMTU is the longest packet that Nebula reads from a direct peer.
	NebulaMTU = maxNebulaDatagram - wire.Overhead
	// NebulaRelayedMTU is the longest that it reads in a relay's frame, as the relay or as an end.
	NebulaRelayedMTU = NebulaMTU - wire.Overhead
	// outerV6 is the headers of IPv6 and UDP. No IPv6 sender goes below leastV6MTU.
	outerV6, leastV6MTU = 48, 1280
)

func (t Nebula) nebulaMTU() int {
	if t.path.Load().Relay != nil {
		return NebulaRelayedMTU
	}
	return NebulaMTU
}

// SetNarrow takes the path MTUs that the kernel has learnt. It applies none to datagrams that are held to a link, and no router fragments IPv6.
func (p *Plane) SetNarrow(pathMTUs map[netip.Addr]int) { p.pathMTUs.Store(&pathMTUs) }

// wholeMTU returns the longest that a packet which may not be fragmented can be.
func (t Nebula) wholeMTU(info *packet.Info) int {
	mtu, path := t.nebulaMTU(), t.path.Load()
	// The kernel may have learnt it by another link, so only TCP is held to it, which loses nothing by that.
	if path.Link == 0 || path.Relay != nil || !path.Addr.Addr().Is6() || info.Proto != packet.TCP {
		return mtu
	}
	if learnt := t.plane.pathMTUs.Load(); learnt != nil {
		if fits := (*learnt)[path.Addr.Addr()] - outerV6 - wire.Overhead; fits > 0 && (!info.V6 || fits >= leastV6MTU) {
			return min(mtu, fits)
		}
	}
	return mtu
}

// tooLong drops a packet that cannot reach t's peer whole and that may not be fragmented, tells its sender, and reports whether it has.
func (o *Outbound) tooLong(it *item, t *Tunnel) bool {
	if t.Laneway() {
		return false
	}
	mtu := t.Nebula().wholeMTU(&it.Info)
	if it.SegmentLen() <= mtu || packet.MayFragment(it.Data, &it.Info) {
		return false
	}
	o.plane.drop(DropTooLong, it.Segments())
	o.body = packet.AppendTooBig(o.body[:0], it.Data, &it.Info, mtu)
	o.tellSender(o.body)
	return true
}

// planForNebula is plan for Nebula's session.
func (it *item) planForNebula(mtu int) int {
	if it.SegmentLen() <= mtu || !packet.MayFragment(it.Data, &it.Info) {
		it.framing = asNebula
		return it.Segments()
	}
	it.framing, it.slice = asFragments, mtu
	if it.tail != tail.Untouched { // one fragment alone is of no use to TCP
		it.tail = tail.Dropped
	}
	return (it.Segments()-1)*packet.Fragments(it.SegmentLen(), &it.Info, mtu) + packet.Fragments(it.LastSegmentLen(), &it.Info, mtu)
}

// sealFragments adds an item's fragments to c from h's counter on, and returns the next counter.
func (o *Outbound) sealFragments(it *item, s *sender, c *sendBatch, h wire.Header) uint64 {
	o.cutter.Reset(&it.Super, false)
	for range it.Segments() {
		b := o.cutter.Next()
		for i := range packet.Fragments(len(b), &it.Info, it.slice) {
			o.body = packet.AppendFragment(o.body[:0], b, &it.Info, it.slice, i)
			o.seal(s, c, h, o.body)
			h.Counter++
		}
	}
	return h.Counter
}
