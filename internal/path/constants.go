package path

import "time"

// Timeouts (RFC 9002, section 6).
const (
	// ReportInterval is how often a host that receives data acknowledges it.
	ReportInterval = 20 * time.Millisecond
	// MaxAckDelay leaves a report's timer some time to be late.
	MaxAckDelay = ReportInterval * 3 / 2
	// Granularity is the least time that a timer is set for.
	Granularity = time.Millisecond
	// InitialRTT stands in until the first sample.
	InitialRTT = 100 * time.Millisecond
	// MaxPTO keeps a queue that was once measured from slowing a failover past the promise.
	MaxPTO = 700 * time.Millisecond
	// StandingQueue is the least rise in a round trip that is taken for a queue.
	StandingQueue = 5 * time.Millisecond
	// A queue that has grown to FullQueue is taken to be overflowing.
	FullQueue = 100 * time.Millisecond
	// MaxQueue is the longest that a probe is taken to be delayed and not lost.
	MaxQueue = 5 * time.Second
)

// Failure (RFC 7829, RFC 8899).
const (
	// OwnProbes go on a potentially failed path in each round. It has failed if that many are lost in a row.
	OwnProbes = 2
	// maxLongProbes full-size probes lost in a row show a path that is too narrow.
	maxLongProbes = 4
	// A path is lossy once it has lost lossyExcess more probes than the share FairLoss allows: Page's
	// cumulative sum test. Suspicion starts the sum between suspectExcess and half way.
	FairLoss      = 0.05
	lossyExcess   = 3
	suspectExcess = 0.5
	// RetestInterval is the longest that lost data waits for a test of its path, if there has just been one.
	RetestInterval = 750 * time.Millisecond
	// usualLossMemory is how many probes the usual loss is averaged over.
	usualLossMemory = 128
	// stableAfter is how long after a lost probe a path is not moved to by choice. It outlasts the good spells of one that flaps.
	stableAfter = time.Second
	// A path is taken by choice only once it has answered ProofRun small probes in a row, and then one of full size.
	// A degraded path is empty, and so looks the best of all. One that loses 30% passes once in 100 tries.
	ProofRun = 12
	// A path that loses 10% answers losslessRun probes in a row once in 100,000 tries.
	losslessRun = 110
	// ProofLife is how long a ProofRun vouches for a path. It leaves a second of the promise for leaving one that has since degraded.
	ProofLife = 2 * time.Second
	// The hold-down of a failed path doubles from firstHoldDown to maxHoldDown.
	firstHoldDown = 2 * time.Second
	maxHoldDown   = 16 * time.Second
)

// The search for a path that works. Each round is twice as wide and as long as the last.
const (
	firstRoundWidth = 2
	firstRoundGap   = 2 * ReportInterval
	// The first narrowRounds find a way around a few dead paths, and all wideRounds one around nearly all.
	narrowRounds = 3
	wideRounds   = 6
)

// The probe budget, in bytes on the wire.
const (
	// ProbeOverhead is what a probe and its answer cost beyond any padding.
	ProbeOverhead = 110
	// maxProbeCost spares jumbo probes, as hosts and routers are loaded more by datagrams than by their bytes.
	maxProbeCost = 1500
	budgetDepth  = 416 << 10
	// Each priority leaves a reserve for those above it.
	handshakeReserve = 64 << 10
	trialReserve     = 160 << 10
	optimiseReserve  = 208 << 10
	// budgetFloor is the income a second of a host that nothing answers. Above the reserves it is an eighth of that.
	budgetFloor = 16 << 10
	// ProbeShare is what acknowledged data earns.
	ProbeShare = 0.008
)

// One-way delay (RFC 6817).
const (
	// baseWindow is the least time for which a base delay is kept. It bounds the error from clock drift.
	baseWindow = 30 * time.Second
	// Resolution is how far a receiver's interrupts and cores may shift one arrival time against another.
	Resolution = 100 * time.Microsecond
)
