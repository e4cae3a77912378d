package lanes

import "time"

// Opening and closing lanes.
const (
	// idleClose is how long lanes stay open after the last heavy flow.
	idleClose = 30 * time.Second
	// spareClose is the least time that a replaced tunnel keeps its lanes, for the packets and markers still on them.
	spareClose = time.Second
	// partAfter is how long transfers share the base of an overloaded tunnel. One that ends with no FIN counts for half as long.
	partAfter = 500 * time.Millisecond
	// batchLanes is how many lanes one attempt opens in a datagram of minMTU.
	batchLanes = 8
	// maxRetry bounds the wait before a message is sent again, and deafTries unanswered ones make the base's path potentially failed.
	maxRetry  = 5 * time.Second
	deafTries = 3
)

// maxUnanswered bounds what a driver remembers.
const maxUnanswered = 1024

// A pair of addresses that is wanted but does not answer is tried on candidates.PairTrials ports, and at last every pairRetry.
// One that has never answered may be a stranger's, so its trials begin that far apart, and slow to unprovedRetry.
const (
	pairRetry     = 2 * time.Second
	unprovedRetry = 30 * time.Second
)

// backupDelay is how long a search keeps to links that cost no more than the base's. A host that waits for a core is as silent as
// a dead link, and a backup may be metered. For a near peer, the fourth round is the first to pass it.
const backupDelay = 200 * time.Millisecond

// Rates and loss.
const (
	// rateMemory is the time constant of a lane's rates and loss.
	rateMemory = 100 * time.Millisecond
	// fullLoss is the loss at which a lane is taken to be pushing against a limit.
	fullLoss = 0.002
	// slowStartLoss is how long a link's loss is put down to a new transfer, whose queue has yet to be seen.
	slowStartLoss = 500 * time.Millisecond
	// Light flows are spread over the lanes once together they pass spreadRate, in bit/s, and until they fall to half of it.
	spreadRate = 10e6
	// farMargin is how much longer than the base's a path may be and still take light flows.
	farMargin = 2 * time.Millisecond
)

const (
	// cleanDrain is how long a receiver waits for a leg that loses nothing. Its
	// markers will come, so the wait is long enough for a busy host.
	cleanDrain = 200 * time.Millisecond
	// stallDrain is how long a path may stall, be left for it, and still lose nothing. A dead path's flows pause for that long.
	stallDrain = 215 * time.Millisecond
	// giveUp is how long the peer's Summary is taken to describe the present.
	giveUp = 5 * time.Second
	// slowInterval spaces out what need not be prompt: summaries, punches and checks at full size.
	slowInterval = time.Second
	// probeEchoes is how many of the latest echoes are repeated in each answer, and ride on each probe of a search.
	probeEchoes = 4
)

// Path MTU discovery.
const (
	// minMTU is the narrowest path that is looked for: IPv4's 576, less headers.
	minMTU = 512
	// mtuSteps sizes are tried at once, and then as many between the best two.
	mtuSteps = 10
	// A search goes on until plain loss would give its result by less than mtuChance, and gives up after maxMTUProbes.
	mtuChance    = 0.001
	maxMTUProbes = 80
	// raiseInterval is how often a narrow path is tried at full size again.
	raiseInterval = 30 * time.Second
)
