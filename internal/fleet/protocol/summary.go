package protocol

import (
	"context"
	"time"
)

const (
	// SummaryPath is that of a Summary, and MaxSummary bounds its body.
	SummaryPath = "/v1/summary"
	MaxSummary  = 4 << 10
	// summaryTime is short, as the host hears of no revocation meanwhile.
	summaryTime = 4 * time.Second
)

// Summary tells of a host's traffic. It must follow a Sync on the same connection.
type Summary struct {
	Body []byte `json:"body,omitempty"` // see package summary
	// ID is random, and the same if the summary is sent again.
	ID uint64 `json:"id"`
	// Age is the time since its end, so the host's clock need not be right.
	Age time.Duration `json:"age_ns,omitempty"`
}

// Receipt answers a Summary.
type Receipt struct {
	// Wait is the time before the authority will keep another from this host.
	Wait time.Duration `json:"wait_ns"`
}

// Summarise is refused with status 404 by an authority that keeps no summaries.
func (c *Client) Summarise(ctx context.Context, s Summary) (*Receipt, error) {
	return call[Receipt](ctx, c, SummaryPath, s, summaryTime)
}
