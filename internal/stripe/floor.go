package stripe

import (
	"time"

	"laneway/internal/mono"
)

// BBR keeps twice its rate times its least round trip in flight, and remembers that round trip for 10 s. One packet on a quick path
// thus starves it on any that is over twice as long. So where lanes differ that much, a BBR transfer waits before the quick ones.

const (
	// minRTTLife is bbr_min_rtt_win_sec in Linux's tcp_bbr.c.
	minRTTLife = 10 * time.Second
	// slack is the three super-packets of a millisecond each that BBR adds to its window.
	slack = 3 * time.Millisecond
	// floorTrial is how long a transfer has to show that its floor gains. The scheduler has parted the lanes by then.
	floorTrial = 2 * time.Second
	pollGap    = 200 * time.Millisecond
)

// NeededFloor returns the least lag that BBR may see and still fill a lane of the longest, where a lag of 0 has some round trip.
func NeededFloor(rtt, longest time.Duration) time.Duration {
	if longest < rtt+slack {
		return 0
	}
	return (rtt+longest)*5/8 - rtt
}

// Transfer is what a Floor is told of its flow.
type Transfer struct {
	// MinRTT is the one that its BBR has, or 0 if it has another congestion control, or comes from another host.
	MinRTT time.Duration
	// RTT and Needed are as in NeededFloor.
	RTT, Needed time.Duration
	Striped     bool
	// Gains says that it is faster than its quickest lane alone could be.
	Gains bool
}

// Floor is the least lag that one transfer is given. Its zero value gives none, and is due.
type Floor struct {
	Lag time.Duration
	// Due is when to call Update.
	Due mono.Time
	// BBR took minRTT at sampled or a little later.
	minRTT  time.Duration
	sampled mono.Time
	// trialEnd is when the floor is given up, unless it gains.
	trialEnd mono.Time
}

// Update follows the round trip that BBR remembers. A longer wait would starve it, except when it is about to forget.
func (f *Floor) Update(t Transfer, now mono.Time) {
	if t.MinRTT != f.minRTT || now.Sub(f.sampled) > minRTTLife+3*pollGap {
		f.minRTT, f.sampled = t.MinRTT, now.Add(-pollGap)
	}
	f.Lag, f.Due = min(t.Needed, max(0, t.MinRTT-t.RTT)), now.Add(pollGap)
	if t.Gains || f.trialEnd == 0 || t.Striped && f.Lag < t.Needed/2 {
		f.trialEnd = now.Add(floorTrial)
	}
	switch {
	case t.MinRTT == 0 || now >= f.trialEnd:
		f.Lag, f.Due = 0, mono.Never
	case t.Striped && f.Due.Sub(f.sampled) > minRTTLife:
		f.Lag = t.Needed
	}
}
