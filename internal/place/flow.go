// Package place decides which lane each flow of a tunnel takes. Light flows keep
// to the base, which is held on a quick path; heavy ones are spread by load.
// The sending threads ask it themselves, a few times a second for each flow, so
// a flow is placed within its first round trips.
package place

import (
	"math"
	"time"

	"laneway/internal/mono"
)

const (
	// A light flow turns heavy once it is a burst ahead of either rate, in bytes or packets a second. It turns
	// light again below a quarter of both, but not in its first heavyGrace: a long path takes that to get going.
	heavyBytes, heavyByteRate     = 24 << 10, 480e3
	heavyPackets, heavyPacketRate = 200, 2000
	heavyGrace                    = 500 * time.Millisecond
	// Where paths are full or long, a flow may want far more than it gets, so the byte rate is this much lower.
	heldBack = 16

	// resumeTime is enough round trips for TCP to forget the one that an outage has taught it.
	resumeTime = 3 * time.Second

	lightReview = 100 * time.Millisecond
	// A light flow of fewer packets may be one exchange, whose move would cost more datagrams than it has left to send.
	exchangePackets = 12

	firstReview = 2 * time.Millisecond
	heavyReview = 10 * time.Millisecond
	// rateMemory is the time constant of a heavy flow's rates.
	rateMemory = 50 * time.Millisecond

	// Packets below SmallPacket bytes, and chattyBudget bytes a second, load a core and not a path.
	SmallPacket  = 300
	chattyBudget = 5e6
	// So do calls, which are a flow's if they make up callShare of its bytes.
	callShare = 0.8
	// FullSegment is the least length of the packets of a transfer, on any usual MTU.
	FullSegment = 1280
)

// Flow is one flow's placement. Its zero value is a new, light flow. It belongs
// to whichever thread is reading that flow's queue.
type Flow struct {
	bytes, packets, calls int // since the last review; calls is part of bytes
	// ahead is how far a light flow was then ahead of heavyByteRate, in bytes.
	ahead             int
	began, since, due mono.Time
	early             mono.Time // until then it is repaired, though light
	resumed           mono.Time // the end of its resumeTime
	version           uint32
	share             uint32 // its number among the light flows that have been dealt out
	sent              uint8  // packets, up to exchangePackets
	stream, opens     bool
	precious          bool // see SetPrecious
	wasHeavy          bool // see Placer.Repairable
	bulk              bool // see CountBulk
	unrepaired, mixed bool // see CountUnrepaired
	relayedAcks       bool // see SetRelayedAcks
	bearing           bearing
	heavy             *member // nil while light
}

// Count adds what the flow has just sent.
func (f *Flow) Count(bytes, packets int) {
	f.bytes += bytes
	f.packets += packets
}

// Unreviewed returns the bytes that Count has been given since the flow was last placed.
func (f *Flow) Unreviewed() int { return f.bytes }

// CountCall says that some bytes, which Count has been given, were a TCP segment with PSH, shorter than FullSegment. A transfer has more to send than that.
func (f *Flow) CountCall(bytes int) { f.calls += bytes }

// CountBulk says that what the flow is about to send is part of a transfer, however little it is. That makes it heavy.
func (f *Flow) CountBulk() { f.bulk = true }

// SetPrecious says whether a new connection is worth a stream from its first full segment, even outside a crowd.
func (f *Flow) SetPrecious(precious bool) { f.precious = precious }

// Resumes says that the flow's next packet ends an outage. TCP's timeout is then as long as that was, so no packet may be lost.
func (f *Flow) Resumes(now mono.Time) { f.resumed, f.due = now.Add(resumeTime), 0 }

// Resuming reports whether that still holds.
func (f *Flow) Resuming(now mono.Time) bool { return now < f.resumed }

// CountUnrepaired says that what the flow is about to send may stay lost if it is, being neither TCP nor a stream.
// A mixed flow is all the light ones of a relayed pair, so its rate says nothing of any one of them.
func (f *Flow) CountUnrepaired(mixed bool) { f.unrepaired, f.mixed = true, mixed }

// SetRelayedAcks says whether the flow's small packets, unless they are calls, acknowledge a relayed transfer.
// A relay sends both directions, so they wait there in the queues that the transfers fill.
func (f *Flow) SetRelayedAcks(acks bool) { f.relayedAcks = acks }

// Heavy reports whether the flow has a place of its own.
func (f *Flow) Heavy() bool { return f.heavy != nil }

// HeavyFor returns for how long a heavy flow has been so.
func (f *Flow) HeavyFor(now mono.Time) time.Duration { return now.Sub(f.heavy.born) }

// Rate returns a heavy flow's bytes a second, or 0 for a light one.
func (f *Flow) Rate() float64 {
	if f.heavy == nil {
		return 0
	}
	return f.heavy.byteRate
}

// Forget prepares the flow for another tunnel's Placer, where it is still heavy if it was.
func (f *Flow) Forget() {
	if f.heavy != nil {
		f.heavy, f.bytes = nil, max(f.bytes, heavyBytes)
	}
}

// Carry is Forget for a flow that keeps its lane's number. If the other tunnel has no such lane,
// the flow is placed as a new one is, without waiting for a path to be proved.
func (f *Flow) Carry(lane int, now mono.Time) {
	f.began = now
	if m := f.heavy; m != nil {
		f.heavy = &member{lane: lane, byteRate: m.byteRate, packetRate: m.packetRate, callRate: m.callRate, born: m.born, seen: m.seen}
	}
}

// established reports whether the flow is past its start, so that its rate is what it wants.
func (f *Flow) established(now mono.Time) bool { return now.Sub(f.began) > heavyGrace }

func (f *Flow) passedMark() bool {
	return f.bulk || f.ahead+f.bytes >= heavyBytes || f.packets >= heavyPackets
}

// member is a heavy flow, as the Placer sees it under its lock.
type member struct {
	lane                           int
	byteRate, packetRate, callRate float64
	born, seen                     mono.Time
	weight                         float64 // its share of Load.Weight
	chatty, stream, fast           bool
	relayedAcks                    bool
	listed                         bool // in Placer.members
	// ended is when it sent its last packet, or 0. It then loads no lane.
	ended mono.Time
	// carefulUntil is when it stops being careful, unless it sends more that is slow and unrepaired.
	carefulUntil mono.Time
}

// measure folds what f has sent since its last review into the rates.
func (m *member) measure(f *Flow, now mono.Time) {
	span := max(now.Sub(f.since), 100*time.Microsecond)
	if m.seen == 0 && f.established(now) && f.bytes < heavyBytes { // a few packets just after a review say little of its rate
		span = max(span, rateMemory)
	}
	gain := 1 - math.Exp(-float64(span)/float64(rateMemory))
	if m.seen == 0 {
		gain = 1
	}
	m.byteRate += gain * (float64(f.bytes)/span.Seconds() - m.byteRate)
	m.packetRate += gain * (float64(f.packets)/span.Seconds() - m.packetRate)
	m.callRate += gain * (float64(f.calls)/span.Seconds() - m.callRate)
	m.seen, m.stream = now, f.stream
	if f.unrepaired && f.established(now) && (m.byteRate < heavyByteRate || f.mixed || f.bulk) {
		m.carefulUntil = now.Add(absent)
	}
	m.relayedAcks = f.relayedAcks && m.callRate <= (1-callShare)*m.byteRate
}

// careful reports whether a path that flaps would cost the flow more than a late move.
func (m *member) careful() bool { return m.seen < m.carefulUntil }

func (m *member) faded(heavyRate float64, now mono.Time) bool {
	return m.byteRate < heavyRate/4 && m.packetRate < heavyPacketRate/4 && now.Sub(m.born) > heavyGrace
}

// isChatty tells a stream of acknowledgements or calls from a transfer.
func (m *member) isChatty() bool {
	return (m.byteRate < SmallPacket*m.packetRate || m.callRate > callShare*m.byteRate) && m.byteRate < chattyBudget
}
