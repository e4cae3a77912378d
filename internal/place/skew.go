package place

import (
	"sync/atomic"
	"time"

	"laneway/internal/mono"
)

// openingTime is how long a new connection has to turn heavy. It covers ssh's key exchange and login.
const openingTime = time.Second

// Skew describes lanes whose delays differ by more than BBR can bear (see stripe.Floor). It is zero for any others.
type Skew struct {
	// RTT is the round trip that goes with a Lag of 0, and Floor the least Lag that a BBR transfer should see.
	RTT, Floor time.Duration
	// Opening is the quickest lane that has that much.
	Opening int
}

type skew struct {
	atomic.Pointer[Skew]
	// bbr says that the last transfer to be asked about used BBR.
	bbr atomic.Bool
}

// SetSkew goes with SetLanes.
func (p *Placer) SetSkew(s Skew) {
	if s != p.Skew() {
		p.skew.Store(new(s))
	}
}

// Skew returns what SetSkew was last given.
func (p *Placer) Skew() Skew {
	if s := p.skew.Load(); s != nil {
		return *s
	}
	return Skew{}
}

// NoteBBR says whether a transfer uses BBR, as the next connections then probably will.
func (p *Placer) NoteBBR(uses bool) { p.skew.bbr.Store(uses) }

// Opens says that the flow is a TCP connection's, from its first segment.
func (f *Flow) Opens() { f.opens = true }

// openingLane returns the lane for a light flow that may become a BBR transfer, which takes its least round trip from the handshake on. It is Base for any other.
func (p *Placer) openingLane(f *Flow, now mono.Time) int {
	if f.opens && p.skew.bbr.Load() && now.Sub(f.began) < openingTime {
		return p.Skew().Opening
	}
	return Base
}
