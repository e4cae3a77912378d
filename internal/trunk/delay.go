package trunk

import (
	"net/netip"
	"time"

	"laneway/internal/judge"
	"laneway/internal/mono"
	"laneway/internal/window"
)

// A crowd's leg has a few samples a second, and most of them meet a queue. So its own least delay would long be too high.
// Its peer's other legs, and the peer's round trip from before the crowd, make up for that.

const (
	// epoch is how often a least delay ages, since clocks drift. Round trips only change with routes, and age in a longEpoch.
	epoch, longEpoch = 4 * time.Second, time.Minute
	// hiddenSlack is what hosts, or a longer path, may add to every datagram of a transfer and not to a probe.
	hiddenSlack = 3 * time.Millisecond
	// Up to mostOwn of a delay is put down to the sample's own train, or a queue that never drains would pass for that.
	// A leg of low weight may be on a slow link, and is allowed more in proportion.
	mostOwn = 2 * time.Millisecond
	// perLength is the bytes that peerDelays.serial is for.
	perLength = 64 << 10
)

// floor is a least delay that forgets.
type floor struct {
	judge.Least
	aged mono.Time
}

func (f *floor) record(d time.Duration, now mono.Time) {
	if age := now.Sub(f.aged); age > epoch {
		for range min(age/epoch, 3) {
			f.Age()
		}
		f.aged = now
	}
	f.Record(d)
}

// peerDelays is what all the legs to a peer have shown of empty paths.
type peerDelays struct {
	// out and back are one way, so each has the clocks' offset in it. Their sum has not.
	out, back floor
	// The quickest sample out left behind so many bytes of its own train. Each perLength more take no longer than serial.
	behind int
	serial floor
	// roundTrip is to addr, and was last aged at aged.
	roundTrip judge.Least
	aged      mono.Time
	addr      netip.Addr
}

// place takes where the peer is, and returns the least round trip to it.
func (d *peerDelays) place(at Place) time.Duration {
	if at.Addr != d.addr {
		*d = peerDelays{addr: at.Addr}
	}
	return d.roundTrip.Record(at.RoundTrip)
}

func (d *peerDelays) record(s window.Sample, unread time.Duration, now mono.Time) {
	delay, roundTrip := s.Arrived.Sub(s.Sent), max(0, s.RTT-s.Held-unread)
	if now.Sub(d.aged) > longEpoch {
		d.roundTrip.Age()
		d.aged = now
	}
	d.roundTrip.Record(roundTrip)
	d.back.record(roundTrip-delay, now)
	d.out.record(delay, now)
	if more := s.Behind - d.behind; delay == d.out.Value() {
		d.behind = s.Behind
	} else if more >= 2*datagram {
		d.serial.record(min(delay-d.out.Value(), time.Second)*perLength/time.Duration(more), now)
	}
}

// hidden returns the queue that even the quickest samples have met. It may be on the way back.
func (d *peerDelays) hidden() time.Duration {
	return max(0, d.out.Value()+d.back.Value()-d.roundTrip.Value()-hiddenSlack)
}

// own returns how much longer than the quickest sample a datagram waits for the bytes ahead of it in its train.
func (c *Claim[T]) own(behind int) time.Duration {
	d := &c.Peer.delays
	return min(d.serial.Value()*time.Duration(max(0, behind-d.behind))/perLength, seconds(mostOwn.Seconds()/min(c.Weight(), 1)))
}

// empty returns the delay of a datagram behind so many bytes, on c's path with no queue. Where the leg's least delay is
// above its peer's, the path may be longer, or the leg may have yet to find it empty.
func (c *Claim[T]) empty(behind int) time.Duration {
	least, excess := c.floor.Value(), seconds((1-c.sure)*(c.share.Queue.Seconds()+usualTarget))
	return max(min(c.Peer.delays.out.Value(), least), least-excess) + c.own(behind)
}

// queue returns how long a sample, which has been recorded, waited on its way.
func (c *Claim[T]) queue(s window.Sample) time.Duration {
	return max(0, s.Arrived.Sub(s.Sent)-c.empty(s.Behind))
}
