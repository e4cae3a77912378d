package chaos

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// hopRecorder builds the Hops from what hosts send into the fabric, which is past their NATs and ahead of any fault.
type hopRecorder struct {
	start  time.Time
	hosts  map[netip.Addr]*lab.Host
	pathOf func(src, dst netip.AddrPort) int

	mu     sync.Mutex
	tap    *lab.Tap
	hops   []Hop
	missed bool
}

func newHopRecorder(start time.Time, l *lab.Lab) (*hopRecorder, error) {
	tap, err := l.TapFabric()
	r := &hopRecorder{start: start, hosts: map[netip.Addr]*lab.Host{}, pathOf: l.PathOf, tap: tap}
	for _, h := range l.Hosts {
		for _, link := range h.Links {
			r.hosts[link.Addr4()], r.hosts[link.Addr6()] = h, h
		}
	}
	return r, err
}

// record returns the Hops when ctx ends. If it has missed a packet they would prove nothing, so it returns none.
func (r *hopRecorder) record(ctx context.Context) []Hop {
	for more := true; more; r.catchUp() {
		more = traffic.Sleep(ctx, traffic.Tick)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tap = nil; r.missed {
		return nil
	}
	return r.hops
}

// catchUp must precede a change of routes, since a packet's path is looked up as it is read.
func (r *hopRecorder) catchUp() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.tap != nil && !r.tap.Read(r.see) {
		r.missed = true
	}
}

func (r *hopRecorder) see(when time.Time, _ bool, headers []byte, _ int) {
	d := lab.ParseDatagram(headers)
	from, to := r.hosts[d.Src.Addr()], r.hosts[d.Dst.Addr()]
	if from == nil || to == nil || len(d.Payload) < headerLen {
		return
	}
	kind := d.Payload[0] & 0x0f
	if kind != typeData && kind != typeLaneData {
		return
	}
	frames := kind == typeData && d.Payload[1] == subtypeRelay || kind == typeLaneData && d.Payload[1]&0x0f == payloadFrame
	hop := Hop{Pair: Pair{from.Name, to.Name}, Frames: frames, Reverse: from.Index > to.Index}
	i := slices.IndexFunc(r.hops, func(h Hop) bool { return h.Pair == hop.Pair && h.Frames == hop.Frames })
	if i < 0 {
		i, r.hops = len(r.hops), append(r.hops, hop)
	}
	r.hops[i].Rides = addRide(r.hops[i].Rides, r.pathOf(d.Src, d.Dst), when.Sub(r.start))
}

// addRide notes that data took a path at a time.
func addRide(rides []Ride, path int, at time.Duration) []Ride {
	for i, ride := range slices.Backward(rides) {
		if ride.Path == path && at-ride.Last < 2*traffic.Tick {
			rides[i].Last = max(ride.Last, at)
			return rides
		}
	}
	return append(rides, Ride{path, Span{at, at}})
}

// hopsOf returns those that may have carried a pair's data: its own, and both of any relay between its hosts.
func (r *Record) hopsOf(p Pair) (hops []Hop) {
	for _, first := range r.Hops {
		if first.Pair == p && !first.Frames {
			hops = append(hops, first)
		} else if first.From == p.From && first.Frames {
			if i := slices.IndexFunc(r.Hops, func(h Hop) bool { return h.Frames && h.Pair == Pair{first.To, p.To} }); i >= 0 {
				hops = append(hops, first, r.Hops[i])
			}
		}
	}
	return hops
}

// common returns the time that two spans share, which is empty if its Last is not after its First.
func (s Span) common(other Span) Span {
	return Span{max(s.First, other.First), min(s.Last, other.Last)}
}

func rode(rides []Ride, path int, during Span) bool {
	return during.First < during.Last &&
		slices.ContainsFunc(rides, func(ride Ride) bool { return ride.Path == path && ride.First < during.Last && ride.Last > during.First })
}

// metFault reports whether some data between two hosts took a faulty path in a time, or either had a faulty link.
func metFault(faults []Fault, p Pair, rides []Ride, during Span) bool {
	return slices.ContainsFunc(faults, func(f Fault) bool {
		both := during.common(Span{f.At, f.end()})
		return both.First < both.Last && f.Kind.in(Links) && (f.Host == p.From || f.Host == p.To) ||
			f.Host == "" && f.Kind != Reroute && rode(rides, f.Path, both)
	})
}

// keptOffFaults reports whether no hop of a pair met a fault in a time.
func (r *Record) keptOffFaults(p Pair, during Span) bool { return r.keptOff(r.Faults, p, during) }

func (r *Record) keptOff(faults []Fault, p Pair, during Span) bool {
	return !slices.ContainsFunc(r.hopsOf(p), func(h Hop) bool {
		thisWay := slices.DeleteFunc(slices.Clone(faults), func(f Fault) bool { return f.Kind == OneWay && h.Reverse || f.Kind == OtherWay && !h.Reverse })
		return metFault(thisWay, h.Pair, h.Rides, during)
	})
}

// dropsMet sums the drops of the overflows that a pair's data entered in a time.
func (r *Record) dropsMet(p Pair, during Span) (drops uint64) {
	hops := r.hopsOf(p)
	for _, o := range r.Overflows {
		entered := func(h Hop) bool { return o.Reverse == h.Reverse && rode(h.Rides, o.Path, during.common(o.Span)) }
		if o.Host == "" && slices.ContainsFunc(hops, entered) {
			drops += uint64(o.Drops)
		}
	}
	return drops
}
