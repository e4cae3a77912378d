package chaos

import (
	"net/netip"
	"slices"
	"time"
)

const (
	// tapSkew is how far the sender's tap must be past a delivery for that to be judged. Either tap may be read first.
	tapSkew = time.Second
	// maxMisplaced bounds the record of one connection.
	maxMisplaced = 8
)

// Segments is the order in which one direction of a TCP connection's data left the receiver's device. TCP hides that from its clients.
type Segments struct {
	Pair
	Src       netip.AddrPort `json:"src"`
	Dst       netip.AddrPort `json:"dst"`
	Delivered uint64         `json:"delivered"`
	// MisplacedAt has the first deliveries that did not enter the sender's device after the one before them.
	MisplacedAt []time.Duration `json:"misplaced_at_ns,omitempty"`
}

// segmentOrder checks that the bytes delivered are a subsequence of those sent, each under the header that it was sent with.
// Retries have other headers, so they cannot cover for a segment that is late or doubled.
type segmentOrder struct {
	Segments
	// ahead is what was sent after the last byte that was delivered in order.
	ahead    []inner
	unjudged []delivery
}

type delivery struct {
	inner
	at time.Duration
}

// judge takes the deliveries up to a time.
func (o *segmentOrder) judge(until time.Duration) {
	for ; len(o.unjudged) > 0 && o.unjudged[0].at <= until; o.unjudged = o.unjudged[1:] {
		o.Delivered++
		if d := o.unjudged[0]; !o.advance(d.inner) && len(o.MisplacedAt) < maxMisplaced {
			o.MisplacedAt = append(o.MisplacedAt, d.at)
		}
	}
}

// advance passes the earliest match for each of p's bytes, and reports whether all have one.
func (o *segmentOrder) advance(p inner) bool {
	for p.length > 0 {
		i := slices.IndexFunc(o.ahead, func(sent inner) bool { return p.seq-sent.seq < sent.length && sent.Header == p.Header })
		if i < 0 {
			return false
		}
		o.ahead = o.ahead[i:]
		sent := &o.ahead[0]
		left := sent.seq + sent.length - p.seq
		n := min(left, p.length)
		p.seq, p.length = p.seq+n, p.length-n
		sent.seq, sent.length = p.seq, left-n
	}
	return true
}

// segmentOrders has one for each source and destination.
type segmentOrders map[[2]netip.AddrPort]*segmentOrder

func (all segmentOrders) see(p inner, sent bool, at time.Duration) {
	ends := [2]netip.AddrPort{p.Src, p.Dst}
	if all[ends] == nil {
		all[ends] = &segmentOrder{Segments: Segments{Src: p.Src, Dst: p.Dst}}
	}
	if o := all[ends]; sent {
		o.ahead = append(o.ahead, p)
		o.judge(at - tapSkew)
	} else {
		o.unjudged = append(o.unjudged, delivery{p, at})
	}
}

// result judges what is left, and gives each connection its hosts' names.
func (all segmentOrders) result(names map[netip.Addr]string) (list []Segments) {
	for _, o := range all {
		if n := len(o.unjudged); n > 0 {
			o.judge(o.unjudged[n-1].at + tapSkew)
		}
		o.Pair = Pair{names[o.Src.Addr()], names[o.Dst.Addr()]}
		list = append(list, o.Segments)
	}
	return list
}
