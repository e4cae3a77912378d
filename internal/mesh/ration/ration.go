// Package ration decides how hard a host may look for a working path.
//
// A dead path and a long queue are both silent. Looking hard is the quickest way
// around the first, and makes the second longer. When many peers fall silent at
// once a queue is the likelier cause, so the host waits longer and sends little,
// until some search shows that a path has really died.
package ration

import (
	"math"
	"net/netip"
	"time"

	"laneway/internal/mono"
)

const (
	// Few is how many peers may be silent within memory before they are a crowd.
	Few    = 5
	memory = 3 * time.Second
	// spareTime outlasts the longest wait between two tries.
	spareTime = 10 * time.Second
	// proofTime is how long a dead path, or a late answer, decides the question.
	proofTime = 1500 * time.Millisecond

	// mostPatience leaves time to find a path within the promised 3 s.
	leastPatience = 300 * time.Millisecond
	mostPatience  = 1500 * time.Millisecond
)

// Ration is a host's view of its silent peers. The zero Ration has seen none.
type Ration struct {
	// PathDied, if set, is told of each Found that counts.
	PathDied func(now mono.Time)

	silent [Few]silence
	// Each of these holds until its time.
	crowded, found, late mono.Time
	// lag is the longest wait for a late answer, as of lagAt.
	lag   time.Duration
	lagAt mono.Time
}

// silence is a peer that has lately left something unanswered.
type silence struct {
	peer netip.Addr
	at   mono.Time
	// inCrowd says that it was one of many, and slow that it has since answered late.
	inCrowd, slow bool
}

// Share is one peer's way to a Ration.
type Share struct {
	*Ration
	peer netip.Addr
}

// For returns a peer's Share.
func (r *Ration) For(peer netip.Addr) Share { return Share{r, peer} }

// NoteSilence records that the peer has left something unanswered.
func (s Share) NoteSilence(now mono.Time) {
	slot := s.slot(now)
	if slot == nil {
		slot = &s.silent[0]
		for i := range s.silent {
			if s.silent[i].at < slot.at {
				slot = &s.silent[i]
			}
		}
		if now.Sub(slot.at) < memory {
			s.crowded = now.Add(memory)
		}
		*slot = silence{peer: s.peer}
	}
	slot.at, slot.inCrowd = now, slot.inCrowd || now < s.crowded
}

// Spare takes the peer for overloaded, until it has left nothing unanswered for a while.
func (s Share) Spare(now mono.Time) {
	s.NoteSilence(now)
	slot := s.slot(now)
	slot.inCrowd, slot.slow = true, true
}

func (s Share) slot(now mono.Time) *silence {
	for i := range s.silent {
		if slot := &s.silent[i]; slot.peer == s.peer && now.Sub(slot.at) < spareTime {
			return slot
		}
	}
	return nil
}

// Crowded reports whether many peers are silent, and no path is known to have died.
func (r *Ration) Crowded(now mono.Time) bool { return now < r.crowded && now >= r.found }

// Frugal reports whether searches for the peer must be narrow and slow. The
// last of a crowd to stay silent is the most overloaded, so it is still spared.
func (s Share) Frugal(now mono.Time) bool {
	slot := s.slot(now)
	return s.Crowded(now) || slot != nil && slot.inCrowd && now >= s.found
}

// Queued reports whether a frugal host has seen the queue. If not, one wide search is still worth its cost.
func (s Share) Queued(now mono.Time) bool {
	slot := s.slot(now)
	return s.Frugal(now) && (now < s.late || slot != nil && slot.slow)
}

// Patience returns how much longer than usual to wait for an answer.
func (s Share) Patience(now mono.Time) time.Duration {
	if !s.Frugal(now) {
		return 0
	}
	return min(leastPatience+s.lagNow(now)*3/2, mostPatience)
}

// Found notes that one path answered while another stayed silent. A full queue
// can do that too, so it counts only if no answer has just come late.
func (r *Ration) Found(now mono.Time) {
	if now < r.late {
		return
	}
	if r.found = now.Add(proofTime); r.PathDied != nil {
		r.PathDied(now)
	}
}

// Late notes an answer that came after it was given up, and how long it took.
func (r *Ration) Late(took time.Duration, now mono.Time) {
	r.found, r.late = 0, now.Add(proofTime)
	r.lag, r.lagAt = max(r.lagNow(now), min(took, mostPatience)), now
}

// Wary reports whether any answer has come late in the time that an overloaded host may take to recover.
func (r *Ration) Wary(now mono.Time) bool { return now.Sub(r.lagAt) < 3*spareTime }

func (r *Ration) lagNow(now mono.Time) time.Duration {
	return time.Duration(float64(r.lag) * math.Exp(-float64(now.Sub(r.lagAt))/float64(memory)))
}
