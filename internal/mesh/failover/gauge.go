package failover

import (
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
	// The pause after leaving a path doubles, since every path may be as bad, or the fault not the path's.
	firstPause = 250 * time.Millisecond
	lastPause  = time.Minute
)

// Signs is a tunnel's running totals of what test requests, being short, cannot show.
type Signs struct {
	// Lost counts the peer's datagrams that never came. Long rises when long ones do.
	Lost, Long uint32
	// Futile rises while a long TCP segment of ours stays unanswered after several copies.
	Futile uint32
}

// gauge finds a path that answers tests but does not carry data.
type gauge struct {
	last Signs
	// calm counts the prompt replies in a row. An outage shows the same signs, but delays those.
	calm             int
	strikes          int
	struck, lastLong mono.Time

	pause time.Duration
	left  mono.Time
}

// read takes the signs at a reply, and reports whether to leave the path.
func (g *gauge) read(s Signs, prompt bool, now mono.Time) bool {
	last := g.last
	if g.last = s; s.Long != last.Long {
		g.strikes, g.lastLong = 0, now
	}
	if g.calm++; !prompt {
		g.calm = 0
	}
	if g.calm < 2 || now.Sub(g.struck) > strikeLife {
		g.strikes = 0
	}
	if g.calm < 2 {
		return false
	}
	if int32(s.Lost-last.Lost) > 0 && s.Long == last.Long && g.lastLong != 0 && now.Sub(g.lastLong) < longMemory {
		g.strikes, g.struck = g.strikes+1, now
	}
	if g.strikes < strikesOut && s.Futile == last.Futile || now.Sub(g.left) < g.pause {
		return false
	}
	if now.Sub(g.left) > g.pause+lastPause {
		g.pause = 0
	}
	g.pause, g.left = min(max(2*g.pause, firstPause), lastPause), now
	return true
}
