package summary

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"laneway/internal/fleet/protocol"
)

// unwantedPause is how long a host leaves an authority alone that takes no summaries, as that may be upgraded.
const unwantedPause = 10 * time.Minute

// Sender sends a Draft as often as the authority allows. Its zero value is ready.
type Sender struct {
	Draft
	unwanted atomic.Bool
	// These belong to the caller of Send. The last was sent at sent, and the next may be at next.
	sent, next time.Time
	// unanswered is nil, or one to send again, which ended at end. It is when a path has died that one is both lost and needed.
	unanswered *protocol.Summary
	end        time.Time
}

// Wanted reports whether the draft is worth filling. Any goroutine may call it.
func (s *Sender) Wanted() bool { return !s.unwanted.Load() }

// Send is called just after a sync, on its connection. It does nothing unless a summary is due.
func (s *Sender) Send(ctx context.Context, client *protocol.Client) {
	now := time.Now()
	due := s.sent.IsZero() || now.Sub(s.sent) >= Heartbeat || s.hasNews() || s.unanswered != nil || !s.Wanted()
	if !due || now.Before(s.next) {
		return
	}
	if s.unanswered == nil {
		s.unanswered = &protocol.Summary{ID: rand.Uint64()}
		s.unanswered.Body, s.end = s.Take(now)
	}
	s.unanswered.Age, s.sent = now.Sub(s.end), now
	receipt, err := client.Summarise(ctx, *s.unanswered)
	switch {
	case err == nil:
		s.unwanted.Store(false)
		s.unanswered, s.next = nil, time.Now().Add(min(receipt.Wait, MaxAge/2))
	case protocol.HasStatus(err, http.StatusNotFound):
		s.unwanted.Store(true)
		s.unanswered, s.next = nil, now.Add(unwantedPause)
	case protocol.IsFinal(err) && !protocol.HasStatus(err, http.StatusConflict): // which asks only for a sync first
		s.unanswered = nil
	}
}
