package plane

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// A stock receiver pays by the datagram, in time and in socket buffer, so pacing
// counts cost: a datagram's length plus datagramCost, much as its kernel does.
const (
	datagramCost = 1000
	fullCost     = 1500 + datagramCost
)

const (
	// Rates are in cost a second. A Nebula sender reaches about firstRate. Loss on the
	// path looks like the receiver's, so leastRate limits the harm that it can do.
	firstRate = 60e3 * fullCost
	leastRate = 40e3 * fullCost
	mostRate  = 4e6 * fullCost

	// The rate is reviewed once a period. It rises only while it holds traffic back,
	// by firstRise until the first loss.
	ratePeriod = 10 * time.Millisecond
	firstRise  = 1.05
	laterRise  = 1.01
	// It falls by fallPerLoss times the share resent, and at most by mostFall, so it
	// settles where about 0.1% is lost.
	fallPerLoss = 10
	mostFall    = 0.15
	// excuseTime is how long TCP may take to resend what the pacer itself dropped.
	excuseTime = time.Second

	// A burst is burstTime at the rate, and never less than leastBurst.
	leastBurst = 12 * fullCost
	burstTime  = 200 * time.Microsecond
	// queueTime is the longest wait. It covers BBR's overshoot on a 20 ms round trip.
	queueTime = 60 * time.Millisecond
)

// governor is a token bucket whose rate finds what a stock peer can take. Nebula
// reports no loss, so the evidence is what the inner TCP resends. Its zero value is ready.
type governor struct {
	rate, credit float64
	filled       mono.Time
	fallen       bool

	// These cover the period so far.
	since  mono.Time
	waited time.Duration
	sent   int

	excused   int // our own drops, not yet resent
	excusedAt mono.Time
}

// burst returns the cost to send in one go.
func (g *governor) burst() float64 { return max(leastBurst, g.rate*burstTime.Seconds()) }

// room returns how many bursts may wait: never more than queueTime / burstTime.
func (g *governor) room() int { return int(g.rate * queueTime.Seconds() / g.burst()) }

// refill brings the credit up to now. It is told whether datagrams have waited since the last call.
func (g *governor) refill(waiting bool, now mono.Time) {
	if g.rate == 0 {
		g.rate, g.since = firstRate, now
	}
	elapsed := max(0, now.Sub(g.filled)) // threads' readings of the clock arrive out of order
	g.filled = g.filled.Add(elapsed)
	// Room for a second burst makes up for a late alarm.
	g.credit = min(g.credit+g.rate*elapsed.Seconds(), 2*g.burst())
	if waiting {
		g.waited += elapsed
	}
}

// spend takes the credit for a parcel, if there is enough.
func (g *governor) spend(c *parcel) bool {
	// A burst that was gathered at a higher rate must not wait for ever.
	if g.credit < min(c.cost(), 2*g.burst()) {
		return false
	}
	g.credit -= c.cost()
	g.sent += c.count
	return true
}

// due returns when spend will succeed.
func (g *governor) due(c *parcel) mono.Time {
	return g.filled.Add(time.Duration((min(c.cost(), 2*g.burst())-g.credit)/g.rate*float64(time.Second)) + time.Microsecond)
}

// excuse keeps a drop of our own from being blamed on the peer.
func (g *governor) excuse(now mono.Time) { g.excused, g.excusedAt = g.excused+1, now }

// review ends a period in which TCP resent so many segments.
func (g *governor) review(resent int, now mono.Time) {
	if now.Sub(g.excusedAt) > excuseTime {
		g.excused = 0
	}
	ours := min(resent, g.excused)
	g.excused -= ours
	if resent -= ours; resent > 0 {
		g.rate *= 1 - min(mostFall, fallPerLoss*float64(resent)/float64(g.sent+1))
		g.fallen = true
	}
	if 2*g.waited > now.Sub(g.since) {
		if g.fallen {
			g.rate *= laterRise
		} else {
			g.rate *= firstRise
		}
	}
	g.rate = min(max(g.rate, leastRate), mostRate)
	g.since, g.waited, g.sent = now, 0, 0
}

func (c *parcel) cost() float64 { return float64(len(c.data) + c.count*datagramCost) }

// resends spots the segments that a TCP flow sends again.
type resends struct {
	end   uint32 // of the highest sequence number sent
	begun bool
}

// count returns how many of the segments in s the flow has sent before.
func (r *resends) count(s *offload.Super) int {
	tcp, ok := packet.ParseSegment(s.Data[s.Info.L4:])
	if s.Info.Proto != packet.TCP || s.Info.LaterFragment || !ok {
		return 0
	}
	if tcp.Flags&packet.SYN != 0 { // the ports may have served another connection
		r.begun = false
	}
	if tcp.Length == 0 {
		return 0
	}
	if end := tcp.Seq + uint32(tcp.Length); !r.begun || int32(end-r.end) > 0 {
		r.end, r.begun = end, true
		return 0
	}
	return s.Segments()
}
