package repair

import (
	"math"
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
)

// Only a hub can see a wave of uploads, and its first Ack brings the grant. A window's first flight from each of hundreds of hosts
// is ten times what their trunk holds. So until a hub has answered, each stream sends what a usual TCP would. See journal/first-window.md.

const (
	// openingDatagrams hold ten segments, with their records' headers.
	openingDatagrams = 11
	// An Ack with no grant shows for openingLife that there is no crowd.
	openingLife = time.Second
)

// opening returns how much more may leave before the peer has answered.
func (l *Leg) opening(now mono.Time) int {
	if !l.ToHub || l.Trains.Rationed() || now < l.Trains.Host.Trusted {
		return math.MaxInt
	}
	return openingDatagrams*max(l.newcomers, window.Datagram) - l.inFlight
}

// answered follows each Ack.
func (l *Leg) answered(now mono.Time) {
	if l.newcomers = 0; l.ToHub {
		l.Trains.Host.Trusted = now.Add(openingLife)
	}
}
