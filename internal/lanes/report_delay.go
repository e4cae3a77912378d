package lanes

import (
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// A host asks for time when it has many busy peers, when it or they run late, or when reports overrun its rate cap, for which they
// cannot wait. Each of its reports says so, and both hosts keep to the longer of their two delays. Compare QUIC's ACK_FREQUENCY.

const (
	// overrunDebt is further ahead of its rate than packets that wait for a cap can put it.
	overrunDebt = 800 * time.Millisecond
	// From a delay of crowdDelay, a host has so many busy peers that their flows fill its paths by chance.
	crowdDelay = 60 * time.Millisecond
	// From fullCrowdDelay they outnumber the paths that one tunnel's lanes could find, so a budget fills those with one lane each.
	fullCrowdDelay = 2 * crowdDelay
	// hubCounts is how long a hub takes to count a crowd that begins at once.
	hubCounts = 100 * time.Millisecond
	// delayLife is how long a peer is taken at its word. One that has reports to make repeats it each slowInterval.
	delayLife = 3 * slowInterval
	// Probe trains are trainDelays times the delay apart, which holds those of all a host's peers to about 30 a second.
	trainDelays = 25
	// They are hopefulDelays apart for the tunnels that an empty path would help.
	hopefulDelays = 5
	// Where a crowd fills every path, moves gain little, and each costs a proof.
	surveyDelays = 4 * trainDelays
)

// reportDelay is how much longer than path.ReportInterval a tunnel's hosts leave between reports.
type reportDelay struct {
	// own is what this host needs. told is what its last report said, at toldAt.
	own, told time.Duration
	toldAt    mono.Time
	// These say that a crowd of transfers, or a cap, is among the reasons for own, told and peer.
	ownCrowd, toldCrowd, peerCrowd bool
	// carrying says that the tunnel has a transfer.
	carrying bool
	// peer is what the peer's last report said, at heardAt.
	peer    time.Duration
	heardAt mono.Time
	// longest is a longer delay that the peer may keep to until it hears of a shorter one, which is taken to be by longestEnd.
	longest    time.Duration
	longestEnd mono.Time
	// lag is the part that is due to lateness, which the answers to probes suffer too.
	lag time.Duration
	// swampedAt is when that was last as long as a report can say.
	swampedAt mono.Time
	// stepSampled is when the hostLag was last told of a late step.
	stepSampled mono.Time
	// surveyed is when the scheduler's last spell began, and rest how many delays there are from then to the next.
	surveyed mono.Time
	rest     int
	// overrun is the rate of the cap that was overrun, or 0. Fewer reports end the debt, so this lasts until the rate changes.
	overrun float64
}

// strain is the reasons for a delay.
type strain struct {
	// load and lag are what the host's hostLoad and hostLag call for.
	load, lag time.Duration
	// These are as in loadShare.
	crowded, carrying bool
	// These are of the tunnel's rate cap.
	capRate float64
	capDebt time.Duration
	// peerHeld is when the peer was last found to have been slow to read a probe.
	peerHeld mono.Time
}

func (d *reportDelay) review(s strain, now mono.Time) {
	if s.capDebt > overrunDebt {
		d.overrun = s.capRate
	} else if s.capRate != d.overrun {
		d.overrun = 0
	}
	if d.own = max(s.load, s.lag); d.overrun != 0 {
		d.own = wire.MaxSkip
	}
	d.ownCrowd, d.carrying = d.own > 0 && (s.crowded || d.overrun != 0), s.carrying
	if age := now.Sub(d.heardAt); age > idleClose {
		d.peer = 0
	} else if age > delayLife { // it may well be as loaded, but a failover must again be over before a ping's repeat
		d.peer = min(d.peer, wire.MaxSkip)
	}
	if d.lag = s.lag; now.Sub(s.peerHeld) < idleClose {
		d.lag = max(s.lag, d.peer)
	}
	if d.lag >= wire.MaxReportDelay {
		d.swampedAt = now
	} else if d.lag <= wire.MaxSkip {
		d.swampedAt = 0
	}
	if agreed := d.agreed(); agreed >= d.longest || now >= d.longestEnd {
		d.longest, d.longestEnd = agreed, now.Add(slowInterval)
	}
}

// agreed returns the delay that this host may keep to.
func (d *reportDelay) agreed() time.Duration {
	return min(max(min(d.told, d.own), d.peer), wire.MaxSkip, d.thrift())
}

// allowed returns how much later than usual the peer may report.
func (d *reportDelay) allowed() time.Duration { return max(d.needed(), d.longest) }

// needed returns the delay that either host has asked for, or would if the other understood.
func (d *reportDelay) needed() time.Duration { return max(d.own, d.peer) }

// exempt reports whether the tunnel has one of the few transfers of both its hosts. Those are worth prompt reports, lanes and
// surveys, however many peers make small calls, and although a host stays late for a while after a crowd has gone.
func (d *reportDelay) exempt() bool { return d.carrying && !d.ownCrowd && !d.peerCrowded() }

func (d *reportDelay) peerCrowded() bool { return d.peer > 0 && d.peerCrowd }

// thrift returns the delay by which the tunnel must spare its hosts.
func (d *reportDelay) thrift() time.Duration {
	if d.exempt() {
		return 0
	}
	return d.needed()
}

// overloaded reports whether either host has asked for time.
func (d *reportDelay) overloaded() bool { return d.needed() > 0 }

// swamped reports whether either host has lately been so late that its queues must be overflowing. A lost probe then says little of its path.
func (d *reportDelay) swamped(now mono.Time) bool {
	return d.swampedAt != 0 && now.Sub(d.swampedAt) < delayLife
}

// maySurvey reports whether the scheduler may run. With a delay it has one spell of some length in each surveyDelays, on average.
// They come at random, so that some tunnel of a crowd that began together is always looking.
func (d *reportDelay) maySurvey(spell time.Duration, random *rand.Rand, now mono.Time) bool {
	if d.thrift() == 0 {
		return true
	}
	if now.Sub(d.surveyed) >= time.Duration(d.rest)*d.needed() {
		d.surveyed, d.rest = now, random.IntN(2*surveyDelays)
	}
	return now.Sub(d.surveyed) < spell
}

// isNews reports whether a report should go for the delay's sake alone. It is repeated, since it may be lost.
func (d *reportDelay) isNews(peer *wire.Hello, now mono.Time) bool {
	return peer.MaySkip && (d.own != d.told || d.ownCrowd != d.toldCrowd || d.own > 0 && now.Sub(d.toldAt) >= slowInterval)
}

// tell fills in the delay of a report that is about to leave.
func (d *reportDelay) tell(report *wire.Report, peer *wire.Hello, now mono.Time) {
	if d.told, d.toldCrowd, d.toldAt = 0, false, now; peer.MaySkip {
		d.told, d.toldCrowd = d.own, d.ownCrowd
	}
	report.Delay, report.Uncrowded = d.told, d.told > 0 && !d.toldCrowd
}

// heard takes the delay of the peer's report.
func (d *reportDelay) heard(report *wire.Report, peer *wire.Hello, now mono.Time) {
	if d.peer, d.peerCrowd, d.heardAt = report.Delay, !report.Uncrowded, now; peer.Skip {
		d.peer, d.peerCrowd = wire.MaxSkip, true
	}
}
