package judge

import (
	"math"
	"slices"
	"time"
)

const forever = time.Duration(math.MaxInt64)

// Least is the minimum of a delay over its owner's last three epochs. It forgets, since routes change and clocks drift.
// Its zero value has seen nothing.
type Least struct {
	// epochs is newest first, and has forever for one with no sample. It means nothing until known.
	epochs [3]time.Duration
	known  bool
}

// Record adds a sample, and returns the minimum.
func (l *Least) Record(d time.Duration) time.Duration {
	if !l.known {
		l.Set(d)
	}
	l.epochs[0] = min(l.epochs[0], d)
	return l.Value()
}

// Value returns the minimum, or 0 if there is none.
func (l *Least) Value() time.Duration { return slices.Min(l.epochs[:]) }

// Known reports whether there is a minimum.
func (l *Least) Known() bool { return l.known }

// Set forgets all but one sample.
func (l *Least) Set(d time.Duration) { *l = Least{[3]time.Duration{d, forever, forever}, true} }

// Age begins an epoch.
func (l *Least) Age() {
	if l.epochs = [3]time.Duration{forever, l.epochs[0], l.epochs[1]}; !l.known || l.Value() == forever {
		*l = Least{}
	}
}

// shift adds d to every sample.
func (l *Least) shift(d time.Duration) {
	for i, e := range l.epochs {
		if l.known && e != forever {
			l.epochs[i] = e + d
		}
	}
}
