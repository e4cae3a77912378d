package compat

import (
	"time"

	"laneway/internal/path"
	"laneway/internal/wire"
)

// What Nebula does.
const (
	// RoamBack is how long it ignores a return to its peer's previous address.
	RoamBack = 2 * time.Second
	// RecvErrors is how many recv_errors 1.9.6 and older need before they drop a tunnel.
	RecvErrors = 4
	// CloseAfter is how soon a replaced tunnel is closed. Nebula never closes one, and may go back to it at its next check.
	CloseAfter = 250 * time.Millisecond
	// AckDelay is how much later than a test's reply TCP behind it may answer. Linux delays an acknowledgement by 40 ms.
	AckDelay = 100 * time.Millisecond
	// defaultMTU is its tun.mtu.
	defaultMTU = 1300
)

// caution is the path.Path.Caution of the path in use. Its probes cross the network twice, and a move costs a skip of the counter.
const caution = 1

// Tests of the path in use.
const (
	// Labels is how many a Monitor uses, from 1. The rest are the caller's.
	Labels = wire.MaxLabel - 2
	// Interval is the time between two tests if there are busyDatagrams of data between them. Lighter traffic has one each lightInterval.
	Interval      = 150 * time.Millisecond
	busyDatagrams = 5
	lightInterval = time.Second
	// maxInterval is Interval before jitter shortens it.
	maxInterval = Interval * 8 / 7
	// A tunnel that has not lately reached lightRate datagrams a second has narrow searches.
	lightRate = 20
	// A busy peer is spared tests only until the tunnel has carried sparedDatagrams, beside which they add little.
	sparedDatagrams = 300
	// suspectGap is the time between them while the path may be lossy.
	suspectGap = 10 * time.Millisecond
	// maxStandIns bounds how often in a row data that comes back takes the place of a test.
	maxStandIns = 20
	// It does so only within standInTime of a test, unless the peer is strained, as a stream of the peer's own may keep step with ours.
	standInTime = 1500 * time.Millisecond
	// The peer may be silent for two probe timeouts, within these bounds, before other paths are probed.
	minSilence = 180 * time.Millisecond
	maxSilence = 800 * time.Millisecond
	// afterPause is the most that one silence makes of the round trip. A failover then takes under 2 s.
	afterPause = 350 * time.Millisecond
	// crowdedGap spaces the last rounds of a narrow search, if many hosts seek the peer.
	crowdedGap = 2500 * time.Millisecond
	// longSilence leaves half of the promise for the move.
	longSilence = 1500 * time.Millisecond
	// probeOnlyTime is the longest that a search only probes at a peer which has never answered that.
	probeOnlyTime = 500 * time.Millisecond
)

// suspectLong is how many long datagrams a path is taken to have lost, if it takes the place of a narrow one.
const suspectLong = 3

// A path that loses 10% answers vettingTests in a row once in 100,000 tries. vettingTime lets a move precede TCP's third retry.
const (
	vettingTests = 110
	vettingGap   = 3 * time.Millisecond
	vettingTime  = 600 * time.Millisecond
)

// clearingData is how many datagrams, of both directions, make one gap in the peer's a fair loss.
const clearingData = 2 / path.FairLoss

// The tunnel's own load.
const (
	// It may be the cause of a queue of standingQueue or more, if it runs at nearPeak of its highest rate in peakMemory.
	standingQueue = path.StandingQueue
	nearPeak      = 0.75
	peakMemory    = 2 * time.Minute
	// A rate that has met no queue for calmTime is the cause of none. That outlasts BBR's pause to measure its round trip.
	calmTime = 3 * Interval
	// Its queue is in one direction if that has oneWay times the other's bytes. Over maxStray losses in the other then show a degraded path.
	oneWay   = 4
	maxStray = 2
	// To find those, tests leave in bursts, at most one more for each dataPerBurst datagrams.
	dataPerBurst = 100
	// A queue of deepQueue or more, whoever fills it, explains the loss of short datagrams.
	deepQueue = 50 * time.Millisecond
	// memory is how long other evidence is kept.
	memory = 10 * time.Second
)

// The pace, in full datagrams a second.
const (
	// Loss on the path, or at a peer that is short of CPU, yields to no rate. So the pace is never below a Nebula sender's.
	minRate = 60e3
	maxRate = 4e6
	// While data waits, the rate's logarithm rises by maxRise a second. After a fall it begins again at riseScale times the square
	// of the seconds since. So it regains one fall in half a second, and soon leaves a rate that only chance has marked.
	maxRise   = 5
	riseScale = 1.2
	// A lost test takes the share fall off the rate, or off headroom times what was really sent.
	fall     = 0.05
	headroom = 1.1
	// The path's own loss is a mean over backgroundTests, and at most maxBackground: 2.5% each way. As much again, up to maxMargin, covers the mean's error.
	backgroundTests = 500
	maxBackground   = 0.05
	maxMargin       = 0.02
	// A run of lost tests cancels runWeight single ones.
	runWeight = 3
	// paceReview is the least time over which a rate is measured.
	paceReview = 12 * time.Millisecond
)

// The return to the listen port.
const (
	// failbackGap outlasts RoamBack.
	failbackGap = 2500 * time.Millisecond
	// A path that is down a third of the time answers failbackProbes in a row less than once in 1,000 tries.
	failbackProbes = 24
	// A cheaper link is probed each linkProbeGap until its loss has been compared with that of the link in use, up to linkProbes times.
	linkProbes   = 512
	linkProbeGap = 10 * time.Millisecond
	// The loss on record may have ended, so it ends an attempt only once that has had freshLosses of its own.
	freshLosses = 4
	// maxBurst probes may leave in one round trip.
	maxBurst = 8
	// firstProbes will do where the path has never failed.
	firstProbes = 8
	// Probes cannot show that a path carries data well, so a tunnel in use stays off a lossy or narrow one for holdDown.
	holdDown = 5 * time.Minute
	// rareGap outlasts the silence between polls that come once a minute.
	rareGap = 90 * time.Second
	// maxBackoff bounds every back-off.
	maxBackoff = 30 * time.Second
)
