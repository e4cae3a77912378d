package place

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
)

const (
	// Base is the number of the base tunnel's own lane.
	Base = 0
	// absent is how long a silent heavy flow keeps its place.
	absent = 250 * time.Millisecond
	// rushFlows begun within rushSpan are taken for parallel transfers, so that lanes
	// are open before their slow start overruns the base's path.
	rushFlows    = 4
	rushSpan     = 10 * time.Millisecond
	newFlowBytes = 4 << 10
	// crowdMemory is for how long a crowd is expected back. Its first flights are lost before either host has counted it.
	crowdMemory = 10 * time.Minute
	// fullWeightShare is the share of the fastest flow's rate from which a flow counts whole.
	fullWeightShare = 0.25
	// fastShare is that from which it is Fast.
	fastShare = 1.0 / 16
	// ackDetour is how much longer than the base's a path may be, and still take relayed acknowledgements.
	ackDetour = 5 * time.Millisecond
)

// Lane is what the control plane knows of a lane.
type Lane struct {
	Usable bool
	// Full says that the lane's path is queueing or dropping, so its flows'
	// rates understate what they want.
	Full bool
	// Slow says that the lane has more delay than the base.
	Slow bool
	// Unproved says that its path has not lately shown that it is neither narrow nor lossy.
	// WorthTheRisk says that a flow whose losses are repaired need not wait for that.
	Unproved, WorthTheRisk bool
	// Crowded says that the host has so many busy tunnels that they load its path much as they do any other.
	Crowded bool
	// Penalty is how much worse than the best its path is for a new transfer, in flows.
	Penalty float64
	// Light says that the lane should take a share of the light flows, which are too many for the base.
	Light bool
	// Striped says that streams are spread over the lanes that have it.
	Striped bool
	// Lag is how much longer its empty path takes than the quickest lane's.
	Lag time.Duration
}

// Load is what has been placed on a lane.
type Load struct {
	// Bulk counts transfers, and Chatty streams of small packets.
	Bulk, Chatty int
	// Of Bulk, Streams are the repaired ones that were placed here, and Striped those that were placed on another lane.
	Streams, Striped int
	// Fast counts those placed here that are not far slower than the tunnel's fastest, and so could want a path to themselves.
	Fast int
	// Weight counts transfers too, but the slow ones as fractions.
	Weight float64
	// Awaited says that a flow is waiting for the lane's path to be proved.
	Awaited bool
	// Careful says that the lane has a slow flow whose losses nothing repairs.
	Careful bool
}

// Placer places one tunnel's flows. Its zero value has only the base.
type Placer struct {
	atHub        atomic.Bool           // as in SetAtHub
	toHub        atomic.Bool           // as in SetToHub
	version      atomic.Uint32         // rises when lanes come or go
	light        atomic.Pointer[[]int] // if light flows are shared out: for each lane, the lane that takes its share
	births       atomic.Uint32
	heldBack     atomic.Bool
	crowded      atomic.Bool
	keepsStreams atomic.Bool
	// Until crowdExpected, a new connection may be one of many that begin together.
	crowdExpected mono.Instant
	skew          skew
	// lightBytes is added to as each light flow is reviewed.
	lightBytes atomic.Uint64
	// carefulOnBase is when a light flow whose losses nothing repairs was last left on the base, and carefulShared when one was dealt out.
	carefulOnBase, carefulShared atomic.Int64
	// rushed counts the flows begun since rushStart. Races only blur the count.
	rushStart, rushAt atomic.Int64
	rushed            atomic.Int32

	mu       sync.Mutex
	lanes    []Lane // by number
	striping bool   // some are Striped
	loads    []Load // by number; never shorter than before
	// awaited is when a flow last stayed off each lane, as it was unproved.
	awaited []mono.Time
	members []*member
	tallied mono.Time
}

// SetLanes describes the lanes, by number, starting with the base.
func (p *Placer) SetLanes(lanes []Lane) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.EqualFunc(p.lanes, lanes, func(a, b Lane) bool { return a.Usable == b.Usable && a.Striped == b.Striped }) {
		p.version.Add(1)
	}
	if len(lanes) == 0 {
		p.SetSkew(Skew{})
	}
	p.lanes, p.striping = append(p.lanes[:0], lanes...), anyStriped(lanes)
	// Flows leave at once, as the lane may have another path by their next review.
	for _, m := range p.members {
		if m.lane != Base && !p.usable(m.lane) {
			p.charge(m, -1)
			m.lane = Base
			p.charge(m, 1)
		}
	}

	var takers []int
	for lane := range lanes {
		if p.usable(lane) && lanes[lane].Light {
			takers = append(takers, lane)
		}
	}
	if len(takers) == 0 {
		p.light.Store(nil)
		return
	}
	shares := make([]int, len(lanes)-1)
	for i := range shares {
		if shares[i] = i + 1; !slices.Contains(takers, i+1) {
			shares[i] = takers[i%len(takers)]
		}
	}
	p.light.Store(&shares)
}

// SetHeldBack says whether the paths are so full or so long that flows send much less than they would like.
func (p *Placer) SetHeldBack(held bool) { p.heldBack.Store(held) }

// SetCrowded says whether the tunnel is one of a crowd, which holds its TCP flows back too.
func (p *Placer) SetCrowded(crowded bool) { p.crowded.Store(crowded) }

// ExpectCrowd says that either host has many busy peers, whose next transfers may all begin together.
func (p *Placer) ExpectCrowd(now mono.Time) { p.crowdExpected.Set(now.Add(crowdMemory)) }

// SetToHub says whether the peer has so many others that a crowd is always to be expected there.
func (p *Placer) SetToHub(hub bool) { p.toHub.Store(hub) }

// SetAtHub says the same of this host, whose paths would then drop more if every first flight were repaired. See journal/first-flight.md.
func (p *Placer) SetAtHub(hub bool) { p.atHub.Store(hub) }

// ToHub returns what SetToHub was given.
func (p *Placer) ToHub() bool { return p.toHub.Load() }

func (p *Placer) heavyRate(f *Flow) float64 {
	if p.heldBack.Load() || p.crowded.Load() && !f.unrepaired {
		return heavyByteRate / heldBack
	}
	return heavyByteRate
}

// placeLight deals light flows out in turn, if they are too many for the base.
func (p *Placer) placeLight(f *Flow) int {
	light := p.light.Load()
	if light == nil || f.share == 0 && f.sent < exchangePackets {
		return Base
	}
	if f.share == 0 {
		f.share = p.births.Add(1)
	}
	return (*light)[f.share%uint32(len(*light))]
}

// Loads appends each lane's load to dst.
func (p *Placer) Loads(dst []Load, now mono.Time) []Load {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tally(now)
	for lane, load := range p.loads {
		load.Awaited = p.awaited[lane] > max(0, now.Add(-absent))
		load.Careful = load.Careful || p.carefulLight(lane) > max(0, now.Add(-absent))
		dst = append(dst, load)
	}
	p.addStripes(dst[len(dst)-len(p.loads):])
	return dst
}

// carefulLight returns when a lane may last have had a light flow whose losses nothing repairs.
func (p *Placer) carefulLight(lane int) mono.Time {
	switch {
	case lane == Base:
		return mono.Time(p.carefulOnBase.Load())
	case p.usable(lane) && p.lanes[lane].Light:
		return mono.Time(p.carefulShared.Load())
	}
	return 0
}

// LightBytes returns about how much the light flows have sent.
func (p *Placer) LightBytes() uint64 { return p.lightBytes.Load() }

// Due reports whether f should be given to Place before its next packet.
func (p *Placer) Due(f *Flow, now mono.Time) bool {
	if f.heavy == nil {
		return now >= f.due || f.passedMark()
	}
	return now >= f.due || f.version != p.version.Load()
}

func (p *Placer) rush(now mono.Time) bool {
	if now.Sub(mono.Time(p.rushStart.Load())) > rushSpan {
		p.rushStart.Store(int64(now))
		p.rushed.Store(0)
	}
	if p.rushed.Add(1) != rushFlows {
		return false
	}
	p.rushAt.Store(int64(now))
	return true
}

// Rushed reports whether several flows have just begun together.
func (p *Placer) Rushed(now mono.Time) bool { return now.Sub(mono.Time(p.rushAt.Load())) < absent }

// Foresee is told that f is about to send a full segment. Where paths are long or full, a new connection is repaired from there on, since CUBIC
// takes many seconds to recover from a loss so early. One of a rush turns heavy at once, or their first flights would overflow the base's queue.
// Connections that come in such numbers that they are shared out as light flows are no parallel transfers.
func (p *Placer) Foresee(f *Flow, now mono.Time) {
	// Where hosts are late, the handshake and the request may alone take over a second.
	firstFlight := !f.established(now) || f.sent < exchangePackets
	if f.heavy != nil || !f.opens && !p.crowded.Load() || !firstFlight || p.light.Load() != nil {
		return
	}
	if f.opens && p.heldBack.Load() && p.Rushed(now) && !f.established(now) {
		f.CountBulk()
	} else if f.early == 0 && (f.precious || f.opens && p.heldBack.Load() && !p.atHub.Load() || p.ToHub() || now < p.crowdExpected.Get()) {
		f.early, f.due = now.Add(heavyGrace), 0
	}
}

// Repairable reports whether f is worth a stream: it is heavy, resuming, or a new connection that may meet a crowd. In a crowd a
// transfer stays one however slow it gets, or a host with many connections would get round its share.
func (p *Placer) Repairable(f *Flow, now mono.Time) bool {
	return f.Heavy() || now < f.early || f.Resuming(now) || (f.wasHeavy || f.early != 0) && p.crowded.Load()
}

// Place returns f's lane, and whether f has just turned heavy or made a rush.
func (p *Placer) Place(f *Flow, now mono.Time) (lane int, turned bool) {
	if f.heavy == nil {
		f.ahead = max(-f.bytes, f.ahead-int(p.heavyRate(f)*min(now.Sub(f.since), time.Second).Seconds()))
	}
	if turned = f.heavy == nil && f.passedMark(); turned {
		f.heavy, f.wasHeavy = &member{born: now}, true
	}
	f.sent = uint8(min(int(f.sent)+f.packets, exchangePackets))
	period := lightReview
	if f.heavy != nil {
		lane, period = p.placeHeavy(f, now), heavyReview
	} else {
		// A flow's first bytes are never counted if it ends before its next review,
		// so each new one is taken to bring what a small exchange would.
		p.lightBytes.Add(uint64(f.bytes))
		f.ahead += f.bytes
		if f.since == 0 {
			p.lightBytes.Add(newFlowBytes)
			f.began = now
			// TCP sizes its super-packets by the shortest round trip that it has
			// seen, so a handshake takes the base even in a crowd.
			turned, period = p.rush(now), firstReview
		} else {
			lane = p.placeLight(f)
		}
		lane = cmp.Or(p.openingLane(f, now), lane)
		if careful := f.unrepaired && f.established(now); careful && lane == Base {
			p.carefulOnBase.Store(int64(now))
		} else if careful {
			p.carefulShared.Store(int64(now))
		}
	}
	f.bytes, f.packets, f.calls, f.bulk, f.since, f.due = 0, 0, 0, false, now, now.Add(period)
	f.unrepaired = false
	return lane, turned
}

func (p *Placer) placeHeavy(f *Flow, now mono.Time) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	f.version = p.version.Load()
	p.tally(now)
	m := f.heavy
	if f.since == 0 {
		f.since = now.Add(-heavyReview)
	}
	m.measure(f, now)
	if m.listed {
		p.charge(m, -1)
	} else {
		m.listed, m.fast, m.weight = true, true, 1
		p.members = append(p.members, m)
	}
	if m.chatty = m.isChatty(); now.Sub(m.ended) > absent {
		m.ended = 0 // it is still sending, so its ports serve another connection
	}
	to, faded := m.lane, !f.bulk && m.faded(p.heavyRate(f), now)
	switch {
	case faded:
		to = Base
	case m.ended != 0 && p.usable(m.lane):
	case m.chatty:
		to = p.quietest(m)
	default:
		to = p.roomiest(m)
	}
	if now.Sub(f.since) < absent && f.established(now) && p.shouldWait(m, to) {
		p.awaited[to] = now
	} else if m.lane = to; faded {
		m.seen, f.heavy, f.ahead = 0, nil, 0 // the next tally drops it
	}
	p.charge(m, 1)
	return m.lane
}

// shouldWait reports whether a flow that has long kept sending should stay until another lane's path is proved. An idle path
// may have degraded unseen. A quick transfer takes that risk, but a slow flow gains little from a move, and so does one of a crowd.
func (p *Placer) shouldWait(m *member, to int) bool {
	canStay := m.lane == Base || p.usable(m.lane)
	if to == m.lane || !canStay || !p.lanes[to].Unproved {
		return false
	}
	return m.careful() || !m.chatty && (m.byteRate < heavyByteRate || p.lanes[to].Crowded) && !p.lanes[to].WorthTheRisk
}

// End frees the place of a heavy flow that is sending its last packet. The flow keeps its lane, for what it must resend.
func (p *Placer) End(f *Flow, now mono.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if m := f.heavy; m.listed {
		p.charge(m, -1)
		m.ended = now
	}
}

// Usable reports whether flows can take a lane other than the base.
func (p *Placer) Usable(lane int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.usable(lane)
}

func (p *Placer) usable(lane int) bool {
	return lane != Base && lane < len(p.lanes) && p.lanes[lane].Usable
}

// roomiest returns the lane for a transfer, whose own weight is not in the loads.
func (p *Placer) roomiest(m *member) int {
	cost := func(lane int) float64 {
		return p.loads[lane].Weight + 0.01*float64(min(p.loads[lane].Chatty, 10)) + p.lanes[lane].Penalty
	}
	best := Base
	for lane := range p.lanes {
		if p.takes(lane, m) && (best == Base || cost(lane) < cost(best)) {
			best = lane
		}
	}
	// A move must gain most of a flow's room, or flows would chase each other's noise.
	// A young flow that is alone on its lane also leaves a path that has turned out to be worse than it looked.
	misplaced := func() bool {
		return m.seen.Sub(m.born) < heavyGrace && p.loads[m.lane].Bulk == 0 && p.loads[best].Bulk == 0 && cost(m.lane) > cost(best)+0.4
	}
	if p.takes(m.lane, m) && p.loads[m.lane].Weight < p.loads[best].Weight+0.6 && !misplaced() {
		return m.lane
	}
	return best
}

// quietest returns the lane for a stream of small packets: one as quick as the
// base, so that such streams are spread over the peer's cores at no cost in delay.
func (p *Placer) quietest(m *member) int {
	quick := func(lane int) bool { return p.usable(lane) && p.quickEnough(lane, m) }
	flows := func(lane int) int { return p.loads[lane].Chatty + 2*p.loads[lane].Bulk }
	best := Base
	for lane := range p.lanes {
		if quick(lane) && flows(lane) < flows(best) {
			best = lane
		}
	}
	if (m.lane == Base || quick(m.lane)) && flows(m.lane) <= flows(best) {
		return m.lane
	}
	return best
}

// quickEnough reports whether a lane suits a stream of small packets. Relayed acknowledgements cannot escape queues. If they
// left every lane that has one, they would all crowd onto one path, and each move would take its transfer by surprise.
func (p *Placer) quickEnough(lane int, m *member) bool {
	l := &p.lanes[lane]
	if m.relayedAcks {
		return l.Lag <= p.lanes[Base].Lag+ackDetour
	}
	return !l.Slow && !l.Full
}

func (p *Placer) charge(m *member, sign int) {
	if m.ended != 0 {
		return
	}
	load := &p.loads[m.lane]
	load.Careful = load.Careful || sign > 0 && m.careful() // until the next tally
	if m.chatty {
		load.Chatty += sign
		return
	}
	if m.stream {
		load.Streams += sign
	}
	if m.fast {
		load.Fast += sign
	}
	load.Bulk += sign
	load.Weight += float64(sign) * m.weight
}

// tally drops absent flows and weighs the rest, at most once a review period.
func (p *Placer) tally(now mono.Time) {
	for len(p.loads) < max(1, len(p.lanes)) {
		p.loads, p.awaited = append(p.loads, Load{}), append(p.awaited, 0)
	}
	if now.Sub(p.tallied) < heavyReview {
		return
	}
	p.tallied = now
	fastest := 1.0
	p.members = slices.DeleteFunc(p.members, func(m *member) bool {
		if m.listed = now.Sub(m.seen) < absent; m.listed {
			fastest = max(fastest, m.byteRate)
		}
		return !m.listed
	})
	clear(p.loads)
	for _, m := range p.members {
		m.weight, m.fast = min(1, m.byteRate/(fastest*fullWeightShare)), m.byteRate >= fastest*fastShare
		if now.Sub(m.born) < heavyGrace || p.usable(m.lane) && p.lanes[m.lane].Full {
			m.weight = 1
		}
		p.charge(m, 1)
	}
}
