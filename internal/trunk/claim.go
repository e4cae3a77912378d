package trunk

import (
	"math"
	"time"

	"laneway/internal/mono"
	"laneway/internal/qos"
	"laneway/internal/window"
	"laneway/internal/wire"
)

// Nothing says which path a leg takes. But one whose train waited longer than the trunk's mean has its next that much later,
// and a smaller share. So legs on one path come to take turns, and every path is filled.

const (
	// A sample that is late by a whole control lag changes the logarithm of its leg's weight by weightGain, in each such lag.
	weightGain = 0.5
	// A weight settles about a factor of e away from 1 for each weightPull seconds by which its samples differ from the mean.
	// Without that, a small error in a leg's least delay would win or lose it any share. Its logarithm stays within the others.
	weightPull, leastWeight, mostWeight = 0.004, -7, 3
	// Weights drift together, as in a bout, so their mean is taken over weightSamples.
	weightSamples = 128
	// A leg sends whole trains down to wholeWeight.
	wholeWeight = 0.7
	// idlePrice is the queue that any wait stands for, in a bout.
	idlePrice = 0.02
	// leastLag is added to each leg's, as the trunk's mean is late too.
	leastLag = 0.015
	// mostLoss bounds the delay that one sample's loss stands for, in seconds.
	mostLoss = 0.06
	// usualIdle is the chance that a sample meets no queue, outside a crowd.
	usualIdle = 0.1
	// Samples meet the same queue unless they are a lag apart, over sureLags.
	sureLags = 2
	// serving is the index of a claim that has its turn.
	serving = -1
)

// Claim is one leg's part in its peer's share.
type Claim[T any] struct {
	// These must be set before its first use, and never change.
	Leg  T
	Peer *Peer[T]

	// Class is the leg's. It may change between calls.
	Class qos.Class

	// enrolled says that it is among the turns of on, at index, or has one. It then stands for so many connections, and has enrolledAs.
	enrolled           bool
	on                 *trunk[T]
	index, connections int
	enrolledAs         qos.Class
	// place is where it stands in that order, in bytes of a host's share.
	place float64

	// usualWeight is the mean logWeight of its trunk, if it sends in turns.
	logWeight, usualWeight float64
	// late is by how much its last sample waited longer than the mean. One that follows it may be later by mostExcess.
	late float64
	// heard is when its last sample came, and tally what has been reported since. share is what it then went by.
	heard  mono.Time
	tally  tally
	share  wire.Grant
	floor  floor
	excess excessLoss
	// sure is about the chance that floor has had a sample from an empty path.
	sure float64
}

// Weight returns by what factor the queue on the leg's path has changed its share.
func (c *Claim[T]) Weight() float64 { return math.Exp(c.logWeight) }

// Standing is how a leg fares among its trunk's.
type Standing struct {
	// Weight is by what factor the queue on its path has changed its share, beside the others'. One far below 1 would do better on another.
	Weight float64
	Class  qos.Class
	// TrunkLoss is the share that all of them lose. Lossy says that this one keeps losing much more.
	TrunkLoss float64
	Lossy     bool
	// Heard is when its last sample came.
	Heard mono.Time
}

// Standing returns the leg's.
func (c *Claim[T]) Standing() Standing {
	return Standing{math.Exp(c.logWeight - c.usualWeight), c.Class, c.share.Loss, c.excess.lossy(), c.heard}
}

// Ration is how a leg sends under a budget. The zero Ration is none.
type Ration struct {
	// Rate is for all the legs to the peer, if they were on this one's path.
	Rate float64
	// Train is the longest that one may be.
	Train int
	// InTurns says that the leg sends only when Next says so. Otherwise it paces itself.
	InTurns bool
}

// Ration returns what limits c's leg.
func (c *Claim[T]) Ration(now mono.Time) Ration {
	if now.Sub(c.heard) > grantLife {
		c.logWeight, c.usualWeight, c.share = 0, 0, wire.Grant{}
	}
	if tr := c.Peer.crowded(now); tr != nil {
		return Ration{max(float64(tr.share.Load())*c.Peer.out.factor(), leastShare) * c.Weight(), c.fitTrain(int(tr.train.Load())), true}
	}
	if g := c.Peer.grant; now < c.Peer.grantEnds.Get() {
		return Ration{Rate: g.Rate * c.Weight(), Train: c.fitTrain(g.Train)}
	}
	return Ration{}
}

// fitTrain shortens the trunk's train for a leg of low weight. A slow path's queue may not hold a whole one, however seldom that comes.
// An urgent leg's weight is low on any path, as it is offered more than that carries.
func (c *Claim[T]) fitTrain(usual int) int {
	if c.Class == qos.Urgent {
		return max(usual, shortestTrain)
	}
	part := min(1, math.Exp(c.logWeight-c.usualWeight)/wholeWeight)
	return max(int(math.Round(part*float64(usual)/datagram))*datagram, shortestTrain)
}

// Feedback is what an acknowledgement has shown of a leg's trains.
type Feedback struct {
	window.Feedback
	// Truncated is what a full queue has cut off their ends. Chance takes single datagrams or whole trains, so those are left out.
	Truncated int
	Grant     wire.Grant
	// Unread is how long the acknowledgement waited in this host.
	Unread time.Duration
}

// Heard takes a leg's feedback. If the leg paces itself, it returns by how much to put off the next train.
func (t *Table[T]) Heard(c *Claim[T], f Feedback, now mono.Time) (shift time.Duration) {
	p, news := c.Peer, tally{f.Acked, f.Lost, f.Truncated + min(f.Marked, 1)*datagram}
	p.takeGrant(f.Grant, now)
	if tr := p.trunk.Load(); tr != nil && tr.large.Load() {
		tr.out.arrived.Add(int64(f.Acked))
	}
	if f.Sent != 0 {
		c.floor.record(f.Arrived.Sub(f.Sent), now)
		p.delays.record(f.Sample, f.Unread, now)
	}
	if c.tally.add(news); !p.Rationed(now) {
		c.tally, c.logWeight, c.usualWeight, c.excess, c.sure = tally{}, 0, 0, 0, c.sure+(1-c.sure)*usualIdle
		return 0
	}
	tr := p.crowded(now)
	if tr == nil && f.Sent == 0 {
		return 0
	} else if tr == nil {
		return seconds(c.balance(p.grant, f.Sample, now))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	b := &tr.out.budget
	if b.tally.add(p.out.news(news)); f.Sent != 0 {
		if !p.out.pressing {
			b.sample(c.queue(f.Sample)+p.delays.hidden(), f.RTT, min(f.RTT, f.Held+f.Unread))
		}
		c.moveTo(c.place + b.share*c.balance(b.grant(), f.Sample, now))
		tr.usualWeight += (c.logWeight - tr.usualWeight) / weightSamples
		c.usualWeight = tr.usualWeight
	}
	tr.stepOut(now)
	return 0
}

// balance changes c's weight by how its sample compares with the trunk's mean. It returns the seconds by which to put off its next train.
func (c *Claim[T]) balance(share wire.Grant, s window.Sample, now mono.Time) float64 {
	// The mean may count a queue that no sample shows. A short one proves nothing of that, since the peer's route may have changed.
	hidden := min(c.Peer.delays.hidden(), 2*max(0, share.Queue-seconds(usualTarget)))
	queue := (c.queue(s) + hidden).Seconds()
	late := min(queue-share.Queue.Seconds(), max(0, c.late)+mostExcess)
	c.late = late
	cut, usualCut := c.tally.truncated, share.Overflow
	if share.Contested { // to go by delay would leave the rivals their paths
		cut, usualCut = c.tally.lost, share.Loss
		if late = idlePrice * share.Idle; queue < emptyQueue.Seconds() {
			late -= idlePrice
		}
	}
	sent := float64(c.tally.acked + c.tally.lost)
	overflow := (float64(cut) - usualCut*sent) / max(float64(share.Train), sent)
	price := late + min(max(lossPrice*overflow, -mostExcess/2), mostLoss) + weightPull*math.Asinh(c.logWeight)

	gap := min(now.Sub(c.heard), longestWait).Seconds()
	lag := s.RTT.Seconds() + gap + leastLag
	c.logWeight = min(max(c.logWeight-weightGain*price*gap/(lag*lag), leastWeight), mostWeight)
	if c.excess.add(c.tally, share.Loss); c.excess.lossy() { // others leave such a path, and the last would be given all of it
		c.logWeight = min(c.logWeight, 0)
	}
	c.heard, c.tally, c.share, c.sure = now, tally{}, share, c.sure+(1-c.sure)*min(2*share.Idle, 0.5)*min(1, sureLags*gap/lag)
	return late * gap / lag
}
