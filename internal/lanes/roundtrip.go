package lanes

import (
	"time"

	"laneway/internal/mono"
)

const (
	// unknownRTT stands in until the first echo.
	unknownRTT = 100 * time.Millisecond
	// maxRTT is far beyond any path's length, so that timeouts can outgrow an overloaded host's queue.
	maxRTT = 5 * time.Second
	// rttMemory is the time constant with which a long round trip is forgotten.
	rttMemory = 2 * time.Second
	// Within rttStep the round trip may only double, and grow by as much as stallSlack.
	// A queue builds no faster, but a host that was paused answers a second late all at once.
	rttStep = 100 * time.Millisecond
	// longPath is the most of a first round trip that is taken for distance.
	longPath = 300 * time.Millisecond
	// longQueue is more than a transfer usually adds to the round trip.
	longQueue = 400 * time.Millisecond
)

// roundTrip is how long a link's answers take.
type roundTrip struct {
	// rtt is near the longest lately seen, and sets every timeout.
	rtt   time.Duration
	rttAt mono.Time
	// rttFloor is the shortest seen.
	rttFloor time.Duration
	// rttLimit is as high as rtt may go until rttStep after limitedAt.
	rttLimit  time.Duration
	limitedAt mono.Time
	fadedAt   mono.Time
	// overtaken is until when rtt is taken to trail behind a queue.
	overtaken mono.Time
}

func (r *roundTrip) noteRTT(sample time.Duration, now mono.Time) {
	if now.Sub(r.limitedAt) >= rttStep {
		r.rttLimit, r.limitedAt = min(2*r.rtt+stallSlack, maxRTT), now
	}
	sample = max(sample, 0)
	if r.rttAt == 0 {
		r.rttFloor, r.rttLimit = min(sample, longPath), maxRTT
	}
	if sample > r.rttLimit+surgeQueue/2 {
		r.overtaken = now.Add(rttMemory / 4)
	}
	r.rttFloor, sample = min(r.rttFloor, sample), min(sample, r.rttLimit)
	gain := gainOf(min(now.Sub(r.rttAt), rttMemory/4), rttMemory)
	if r.rttAt == 0 || sample > r.rtt {
		gain = 1
	}
	if r.lagging(now) && sample < r.rttFloor+longQueue/2 { // the queue has gone
		gain = max(gain, 0.5)
	}
	r.rtt, r.rttAt = r.rtt+time.Duration(gain*float64(sample-r.rtt)), now
}

// fadeRTT forgets a queue while no answer is awaited, or it would slow a failover long after it had gone.
func (r *roundTrip) fadeRTT(awaiting bool, now mono.Time) {
	if queue := r.rtt - r.rttFloor - unknownRTT; queue > 0 && !awaiting {
		r.rtt -= time.Duration(gainOf(now.Sub(r.fadedAt), rttMemory) * float64(queue))
	}
	r.fadedAt = now
}

// timeout returns how long to wait for an answer.
func (r *roundTrip) timeout(slack time.Duration) time.Duration { return r.rtt*3/2 + slack }

// lagging reports whether answers wait in a queue that more probes would only lengthen.
func (r *roundTrip) lagging(now mono.Time) bool {
	return r.rtt > r.rttFloor+longQueue || now < r.overtaken
}
