package trunk

import (
	"math"

	"laneway/internal/mono"
)

// Each train costs both hosts a wake-up and system calls, and long ones overflow queues and leave paths idle between them.

const (
	shortestTrain, wholeTrain, longestTrain = 2 * datagram, 16 * datagram, 44 * datagram
	// A usual train is trainTime seconds of the whole trunk's rate, which is eight times as long on one of eight paths, and leastUsual at least.
	trainTime, leastUsual, firstStretch = 160e-6, 3 * datagram, 4.5
	// A full queue cuts the ends off long trains, and drops little of TCP's. So in a bout they have no more than boutTrain.
	boutTrain = 8 * datagram
	// Hosts that leave trains unread for lateHosts seconds are short of cores, and shorter trains would make that worse.
	lateHosts = 0.005
)

// firstLength returns that of trains under a first rate, which is a low guess.
func firstLength(rate float64) float64 {
	return max(min(max(rate*trainTime, leastUsual), longestTrain), min(rate*trainTime*firstStretch, wholeTrain))
}

// fitTrains shortens them while they overflow a queue that is never long, or one that others keep full, or leave paths idle between long waits.
func (b *budget) fitTrains(target float64, by pacing, now mono.Time) {
	lossy, unused := b.congestion() > traceLoss, b.carried.slow < 0.8*b.rate/b.yield
	usual := max(max(b.base, b.found)*trainTime, leastUsual)
	shortenTo := func(least float64) { b.length = max(b.length*math.Exp(-0.15*b.part), min(b.length, least)) }
	switch {
	case b.state == starting && b.firstStart == hasty && by == sendersPace: // its rate is no longer a guess, and senders are out of step
		b.length = max(b.length, usual)
	case b.state == starting:
		b.length = max(b.length, firstLength(b.base))
	case b.state == landing:
	case lossy && b.longest < target/2:
		shortenTo(shortestTrain)
	case b.late > lateHosts:
		b.length *= math.Exp(0.1 * b.part)
	case b.state == competing && lossy && b.standing > target:
		shortenTo(min(usual, boutTrain))
	case b.state == competing || b.found == 0: // the trunk's rate is not known
	case b.length < usual && !unused:
		b.length *= math.Exp(0.02 * b.part)
	case b.uneven || lossy && b.contested(now):
		shortenTo(usual)
	case !lossy && (unused || b.idle < seldomIdle):
		b.length *= math.Exp(0.1 * b.part)
	case b.queue > target/2 && b.idle < unevenIdle: // trains meet by chance, and paths idle now and then
		b.length = max(b.length*math.Exp(-0.05*b.part), min(b.length, usual))
	}
	b.length = min(max(b.length, shortestTrain), max(usual, wholeTrain), longestTrain)
}
