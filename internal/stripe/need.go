package stripe

import (
	"time"

	"laneway/internal/mono"
)

// minCalm is the least time for which no path may have held a lane back, before transfers try keeping to one each.
const minCalm = 500 * time.Millisecond

// need judges whether any path limits the transfers. If a host or a program does instead, striping only costs CPU.
type need struct {
	// limited is when a path last did. Striping goes on for calm after that.
	limited mono.Time
	calm    time.Duration
}

// judge is told whether a path limits a lane now. Lanes that share out a transfer may all have room
// where one would not, so calm grows each time that its end is followed at once by a limit.
func (n *need) judge(limited bool, now mono.Time) bool {
	if pinned := now.Sub(n.limited) - n.calm; limited || n.limited == 0 {
		switch n.limited = now; {
		case pinned >= minCalm || n.calm == 0:
			n.calm = minCalm
		case pinned >= 0:
			n.calm = min(4*n.calm, maxTerm)
		}
	}
	return now.Sub(n.limited) < n.calm
}
