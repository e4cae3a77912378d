package fabric

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"github.com/vishvananda/netlink"

	"laneway/internal/lab/netns"
)

const (
	defaultQueue = 5 * time.Millisecond
	// The bucket must cover a late timer, or the path falls short of its rate.
	bucketTime = time.Millisecond
	// superPacket is the most that one skb can count for, with its segments' headers.
	superPacket = 80 << 10
	// The cap on each 5-tuple is this many shapers at each host, picked by hash.
	capBuckets = 1024
	unlimited  = 1000 * Gbit
)

// shaper is a veth pair inside the router with a token bucket on one end. Each
// slot has its own, so no two share a lock.
type shaper struct {
	in    netns.Device
	index uint32
	mtu   int
	rate  Rate
	queue time.Duration
}

func newShaper(router *netns.NS, slot, mtu int) (*shaper, error) {
	s := &shaper{in: netns.Device{NS: router, Name: fmt.Sprint("shape", slot)}, mtu: mtu}
	out := netns.Device{NS: router, Name: fmt.Sprint("shaped", slot)}
	if err := (netns.Wire{A: out, B: s.in, IndexA: shaperBase + slot, MTU: mtu}).Connect(); err != nil {
		return nil, err
	}
	return s, s.in.Do(func(link netlink.Link) error {
		s.index = uint32(link.Attrs().Index)
		return nil
	})
}

func (s *shaper) set(rate Rate, queue time.Duration) error {
	if rate == s.rate && queue == s.queue {
		return nil
	}
	s.rate, s.queue = rate, queue
	return shape(s.in, rate, queue, s.mtu)
}

// shape makes a token bucket the root of a device's queues. A rate of 0 is unlimited.
func shape(d netns.Device, rate Rate, queue time.Duration, mtu int) error {
	return d.Do(func(link netlink.Link) error {
		root := netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Parent: netlink.HANDLE_ROOT, Handle: netlink.MakeHandle(2, 0)}
		return netlink.QdiscReplace(tokenBucket(root, cmp.Or(rate, unlimited), cmp.Or(queue, defaultQueue), mtu))
	})
}

func tokenBucket(attrs netlink.QdiscAttrs, rate Rate, queue time.Duration, mtu int) netlink.Qdisc {
	// The kernel cuts up a super-packet that the bucket cannot hold. That costs
	// CPU, but on a slow path a whole one would be a burst of many milliseconds.
	bucket := max(rate.bytesIn(bucketTime), 2*mtu)
	if rate >= 100*Mbit {
		bucket = max(bucket, superPacket)
	}
	limit, perSecond := max(rate.bytesIn(queue), superPacket), uint64(rate/8)
	return &netlink.Tbf{
		QdiscAttrs: attrs, Rate: perSecond,
		Limit: uint32(min(limit, math.MaxInt32)), Buffer: netlink.Xmittime(perSecond, uint32(bucket)),
	}
}
