package compat

import "time"

// What Nebula does.
const (
	// RoamBack is how long it ignores a return to its peer's previous address.
	RoamBack = 2 * time.Second
	// RecvErrors is how many recv_errors 1.9.6 and older need before they drop a tunnel.
	RecvErrors = 4
	// CloseAfter is how soon a replaced tunnel is closed. Nebula never closes one, and may go back to it at its next check.
	CloseAfter = 250 * time.Millisecond
)

// Tests of the path in use.
const (
	// Interval is the least time between two trains, and busyDatagrams the least data that calls for one so soon.
	// Lighter traffic has one each lightInterval.
	Interval      = 150 * time.Millisecond
	busyDatagrams = 5
	lightInterval = time.Second
	// maxStandIns bounds how often in a row data that comes back takes the place of a test.
	maxStandIns = 20
	// A full train has trainLength tests, spread over two probe timeouts or minPatience.
	// That is how long a path may be silent before a search begins.
	trainLength = 12
	minPatience = 180 * time.Millisecond
	maxPatience = 800 * time.Millisecond
	// Once another path has answered, a silent one is given lastChances more tests, chanceGap apart.
	// Meanwhile so many finalists are compared, since the first to answer may be lossy.
	lastChances = 8
	finalists   = 3
	chanceGap   = 4 * time.Millisecond
)

// Evidence against a path that still answers.
const (
	// A path is lossy once its trains have lost lossyExcess tests beyond fairLoss, a share of the round
	// trips. One train counts for trainExcess at most, so that one short outage moves nothing.
	fairLoss    = 0.075
	lossyExcess = 5
	trainExcess = 3
	// It is narrow once the peer's datagrams have been lost narrowStrikes times with no long one between, or as many of our long knocks.
	narrowStrikes = 3
	// Loss is the tunnel's own doing if a queue of standingQueue stands, and it runs at nearPeak of its highest rate.
	standingQueue = 5 * time.Millisecond
	nearPeak      = 0.75
	// memory is how long a sign is remembered, and peakMemory how long the highest rate is.
	memory     = 10 * time.Second
	peakMemory = 2 * time.Minute
)

// The pace, in full datagrams a second.
const (
	// Loss on the path, or at a peer that is short of CPU, yields to no rate. So the pace is never below a Nebula sender's.
	minRate = 60e3
	maxRate = 4e6
	// While data waits, the rate's logarithm rises by firstRise a second until a test is lost, and then by laterRise.
	firstRise = 5
	laterRise = 0.1
	// A train that loses any takes the share fall off the rate, or off headroom times what was really sent.
	fall     = 0.05
	headroom = 1.1
)

// The return to the listen port.
const (
	// failbackGap outlasts RoamBack.
	failbackGap = 2500 * time.Millisecond
	// Knocks cannot show that a path carries data well, so a tunnel in use stays off a lossy or narrow one for shunTime.
	shunTime = 5 * time.Minute
	// maxBackoff bounds every back-off.
	maxBackoff = 30 * time.Second
)
