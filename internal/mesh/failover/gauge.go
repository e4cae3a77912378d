package failover

import (
	"math"
	"time"

	"laneway/internal/mono"
)

const (
	// A path that loses the peer's datagrams between strikesOut pairs of prompt replies, none
	// more than strikeLife apart, and delivers no long one meanwhile, is taken to drop long ones.
	strikesOut = 3
	strikeLife = time.Second
	// longMemory is how lately long datagrams must have come. Before that, the loss may be of any size.
	longMemory = 10 * time.Second

	// A path is lossy once it has lost mostExcess datagrams beyond fairLoss, which a loss of 1% does
	// about once in a million losses. One burst counts for burstExcess at most.
	fairLoss    = 0.03
	mostExcess  = 7
	burstExcess = 3
	// nearPeak is more than the peer gets of a path that it shares with one other transfer.
	// peakLife is how fast its highest rate is forgotten.
	nearPeak = 0.75
	peakLife = 2 * time.Minute

	// The pause after leaving a path doubles each time, and halves for each pauseLife without trouble.
	firstPause = 250 * time.Millisecond
	lastPause  = time.Minute
	pauseLife  = 3 * time.Second
)

// Signs is a tunnel's running totals of what test requests, being short and few, cannot show.
type Signs struct {
	// Came and Lost count the peer's datagrams. Long rises when long ones come.
	Came, Lost, Long uint32
}

// gauge finds a path that answers tests but does not carry data well.
type gauge struct {
	last   Signs
	lastAt mono.Time
	// calm counts the prompt replies in a row. An outage shows the same signs, but delays those.
	calm       int
	narrowness narrowness
	lossiness  lossiness
}

// reading is the change in Signs between two replies.
type reading struct {
	came, lost int32
	long       bool
	calm       bool
	took       time.Duration
}

// read takes the signs at a reply, and returns the fault for which to leave the path.
func (g *gauge) read(s Signs, prompt bool, now mono.Time) Fault {
	if g.calm++; !prompt {
		g.calm = 0
	}
	r := reading{
		came: int32(s.Came - g.last.Came), lost: int32(s.Lost - g.last.Lost), long: s.Long != g.last.Long,
		calm: g.calm >= 2, took: now.Sub(g.lastAt),
	}
	g.last, g.lastAt = s, now
	narrow, lossy := g.narrowness.take(r, now), g.lossiness.take(r)
	switch {
	case narrow && g.narrowness.pause.spend(now):
		return Narrow
	case lossy && g.lossiness.pause.spend(now):
		return Lossy
	}
	return sound
}

// giveUp says that no other port would do.
func (g *gauge) giveUp(fault Fault) {
	p := &g.narrowness.pause
	if fault == Lossy {
		p = &g.lossiness.pause
	}
	p.length = min(4*p.length+pauseLife, lastPause)
}

// pause spaces the moves for one fault, since every path may be as bad, or the fault not the path's.
type pause struct {
	length time.Duration
	began  mono.Time
}

// spend reports whether the pause is over, and if so begins the next.
func (p *pause) spend(now mono.Time) bool {
	free := now.Sub(p.began) - p.length
	if free < 0 {
		return false
	}
	p.length, p.began = min(max(2*p.length>>(free/pauseLife), firstPause), lastPause), now
	return true
}

// narrowness is the evidence that a path drops long datagrams.
type narrowness struct {
	strikes          int
	struck, lastLong mono.Time
	pause            pause
}

func (n *narrowness) take(r reading, now mono.Time) bool {
	if r.long {
		n.lastLong = now
	}
	if r.long || !r.calm || now.Sub(n.struck) > strikeLife {
		n.strikes = 0
	}
	if r.calm && r.lost > 0 && !r.long && n.lastLong != 0 && now.Sub(n.lastLong) < longMemory {
		n.strikes, n.struck = n.strikes+1, now
	}
	return r.calm && n.strikes >= strikesOut
}

// lossiness is the evidence that a path keeps losing datagrams, through no fault of the peer's.
// A peer near its highest rate may be filling the queue itself, and would fill any other.
type lossiness struct {
	excess, peak float64
	pause        pause
}

func (l *lossiness) take(r reading) bool {
	rate := float64(r.came) / max(r.took, Interval/2).Seconds()
	l.peak = max(rate, l.peak*math.Exp(-r.took.Seconds()/peakLife.Seconds()))
	if !r.calm || rate > nearPeak*l.peak {
		l.excess = 0
		return false
	}
	l.excess = min(max(0, l.excess+min(float64(r.lost)-fairLoss*float64(r.came+r.lost), burstExcess)), mostExcess)
	return l.excess == mostExcess
}
