package authority

import (
	"slices"
	"time"

	"laneway/internal/fleet/policy"
)

// hostClock is a host's time of day, as of a request.
type hostClock struct{ said, heard time.Time }

// noteTime follows report. A host that runs 0.2.0 gives the zero time.
func (v *visit) noteTime(said time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.visitor.clock = hostClock{said, time.Now()}
}

// atMost returns now, or the median of the online hosts' clocks if that is earlier.
func (p *presence) atMost(now time.Time) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	var behind []time.Duration
	for _, v := range p.hosts {
		if v.report.Online && !v.clock.said.IsZero() {
			behind = append(behind, now.Sub(v.clock.said.Add(time.Since(v.clock.heard))))
		}
	}
	if len(behind) == 0 {
		return now
	}
	slices.Sort(behind)
	return now.Add(-max(0, behind[len(behind)/2]))
}

// lapseTime returns the time by which entries leave the blocklist. It is the hosts that would admit those certificates again,
// so the authority's own clock is not enough. Until they have had the time to report, no entry of the policy in force leaves.
func (a *authority) lapseTime(inForce *policy.Signed) time.Time {
	now := a.presence.atMost(a.Now())
	if inForce == nil || a.Now().Sub(a.servingSince) >= dropGrace {
		return now
	}
	for i := range inForce.Blocklist {
		if at := inForce.Lapse(i); !at.IsZero() && !at.After(now) {
			now = at.Add(-time.Second)
		}
	}
	return now
}
