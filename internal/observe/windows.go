package observe

import (
	"fmt"
	"time"

	"laneway/internal/api"
	"laneway/internal/dispersion"
	"laneway/internal/mono"
)

// windowTimer finds slow paths where there are no trains to time. A lane that fills its path shows what that has to give.
type windowTimer struct {
	judge dispersion.Judge[string]
	began time.Time
	// legs has the paths that had transfers at the last reading.
	legs map[string]*dispersion.Leg
}

func (w *windowTimer) tally() dispersion.Tally[string] {
	if w == nil {
		return dispersion.Tally[string]{}
	}
	return w.judge.Tally()
}

func (t *tunnel) timeWindows(p *Peer, now time.Time) {
	if p.TxShare > 0 || len(p.Lanes) == 0 { // a share of a budget says little of the path
		return
	}
	if t.windows == nil {
		t.windows = &windowTimer{began: now}
	}
	w := t.windows
	before := w.legs
	w.legs = nil
	for _, l := range p.Lanes {
		if l.WindowBytes > 0 {
			w.add(l, before, mono.Start.Add(now.Sub(w.began)))
		}
	}
}

func (w *windowTimer) add(l api.Lane, before map[string]*dispersion.Leg, now mono.Time) {
	if w.legs == nil {
		w.legs = map[string]*dispersion.Leg{}
	}
	path := fmt.Sprintf(":%d->%s", l.LocalPort, l.Remote)
	leg := before[path]
	if leg == nil {
		leg = new(dispersion.Leg)
	}
	w.legs[path] = leg
	if rate := l.WindowRate / 8; rate > 0 && (l.Full || rate > w.judge.Tally().Usual) {
		w.judge.Add(leg, path, rate, now)
	}
}
