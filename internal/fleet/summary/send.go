package summary

import (
	"context"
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
}

// Wanted reports whether the draft is worth filling. Any goroutine may call it.
func (s *Sender) Wanted() bool { return !s.unwanted.Load() }

// Send is called just after a sync, on its connection. It does nothing unless a summary is due. One that fails is lost.
func (s *Sender) Send(ctx context.Context, client *protocol.Client) {
	now := time.Now()
	due := s.sent.IsZero() || now.Sub(s.sent) >= Heartbeat || s.hasNews() || !s.Wanted()
	if !due || now.Before(s.next) {
		return
	}
	encoded, end := s.Take(now)
	receipt, err := client.Summarise(ctx, protocol.Summary{Body: encoded, Age: now.Sub(end)})
	s.sent = now
	switch {
	case err == nil:
		s.unwanted.Store(false)
		s.next = time.Now().Add(min(receipt.Wait, MaxAge/2))
	case protocol.HasStatus(err, http.StatusNotFound):
		s.unwanted.Store(true)
		s.next = now.Add(unwantedPause)
	}
}
