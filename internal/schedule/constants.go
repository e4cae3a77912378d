package schedule

import (
	"time"

	"laneway/internal/path"
)

// Probe trains.
const (
	// A train covers pathsPerFlow candidates for each flow, which misses one of as many equal paths 3 times in 1,000.
	pathsPerFlow = 8
	// Beside other hosts' flows it covers pathsPerQueue for each queue that is known. It has MinPaths, and no more than that for each queue.
	pathsPerQueue = 4
	MinPaths      = 18
	// MaxPaths bounds the candidates, and so a train.
	MaxPaths = 128
	// Each train waits for another 1/trainGrowth of the bytes, and of the time, since the last change.
	// So slow start meets a few in each round trip, however long that is.
	trainGrowth = 4
	maxTrainGap = 100 * time.Millisecond
	// At rest, trains spend one part in restingTrains of what data earns.
	restingTrains = 4
	// maxTrains are remembered while their echoes come in.
	maxTrains = 32
)

// What opens lanes, or sessions in a NAT.
const (
	// lasting is how long a sign must be seen.
	lasting = 8 * path.ReportInterval
	// TCP meets a policer only now and then. Its losses must span lastingLoss, with no gap of dropMemory.
	lastingLoss = 500 * time.Millisecond
	dropMemory  = 3 * time.Second
)

// The evidence that two paths share a queue.
const (
	// Being delayed together scores 1, or 2 in a queue clearQueue times as long as the gap, unless they were apart.
	// Being overtaken scores less.
	overtakenScore = -4
	clearQueue     = 6
	// sharedScore is certainty. Scores stay within minScore and maxScore, so that a change of route soon shows.
	sharedScore = 3
	minScore    = -6
	maxScore    = 8
	// Keeping their order says something of two probes only if they left closeTogether. A whole train takes a millisecond or two to leave.
	closeTogether = 300 * time.Microsecond
	// maxProbeTime is the longest that a path is taken to need for one probe: that of 30 Mbit/s.
	maxProbeTime = 30 * time.Microsecond
)

// Moves.
const (
	// price is the factor by which a move must raise a flow's worth.
	price = 1.3
	// packetBits is the length of a full datagram.
	packetBits = 8 * 1500
	// A new transfer has left the base within leaveRTTs.
	leaveRTTs = 4
	// Slow start is over within settleRTTs.
	settleRTTs = 12
	// A path's capacity is measured once its lanes have been unchanged for steadyRTTs, and at least minSettle.
	steadyRTTs = 8
	minSettle  = 200 * time.Millisecond
	// promptSettle takes the place of minSettle where windows give the rates.
	promptSettle = 80 * time.Millisecond
	// capacityMemory is how long that measure is believed.
	capacityMemory = 30 * time.Second
	// policerMemory is the time constant of what a policer was found to allow.
	policerMemory = 2 * time.Minute
	// A policed lane that has under one part in throttleRatio of a rate is throttled.
	throttleRatio = 4
	// A lane may move moveBurst times, and then once every moveGap.
	moveBurst = 4
	moveGap   = 12 * time.Second
	// For probationMemory after a failure, a path must answer in probation report intervals, and lose nothing.
	// That outlasts the good spells of one that flaps, and one that loses 30% passes once in 5,000 tries.
	probation       = 24
	probationMemory = time.Minute
)

// Other hosts' flows.
const (
	// A path's wait is a mean over about waitSamples probes, or else waitRTTs and at least minWaitMemory.
	waitSamples   = 8
	waitRTTs      = 8
	minWaitMemory = 80 * time.Millisecond
	// A wait of one part in busyRatio of our deepest counts as half a flow.
	busyRatio = 7
	// A train has left within firstTrain of a flow's start.
	firstTrain = 2 * time.Millisecond
	// A path is worth a trial if a lane waits calmRatio times as long.
	calmRatio = 4
	// siteMemory is the time constant of a site's capacity.
	siteMemory = 2 * time.Second
	// vacancyMemory is how long a path that was found empty is taken to stay so.
	vacancyMemory = time.Second
	// hope is how many times faster than the best lane a path is taken to be, if no burst bounds it.
	hope = 2
	// Turns are turnRTTs apart on average, and at least minTurn.
	turnRTTs = 4
	minTurn  = 60 * time.Millisecond
	// The pause doubles after freeMoves vain turns for each lane, or once looks for a faster path have cost freeProbes.
	freeMoves  = 3
	freeProbes = 100
	// A look that may cost TCP seconds counts as costlyLook vain ones.
	costlyLook = 8
	// In one turn, one lane in lanesPerTrial may move.
	lanesPerTrial = 8
	maxDoublings  = 12
)
