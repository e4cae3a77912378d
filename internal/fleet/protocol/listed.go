package protocol

import (
	"context"

	"laneway/internal/fleet/policy"
)

const (
	// ListedPath is that of a Lookup.
	ListedPath = "/v1/listed"
	// MaxLookup keeps a Lookup within MaxRequest.
	MaxLookup = 512
)

// Lookup asks whose certificates the entries of a host's own blocklist are.
type Lookup struct {
	Fingerprints []string `json:"fingerprints"`
}

// Lookup returns only the certificates on record that the fleet itself would admit. 0.2.0 refuses it with status 404.
func (c *Client) Lookup(ctx context.Context, l Lookup) (*policy.Holders, error) {
	return call[policy.Holders](ctx, c, ListedPath, l, replyTime)
}
