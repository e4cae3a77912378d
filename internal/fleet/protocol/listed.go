package protocol

import "context"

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

// Holders answers a Lookup, by fingerprint. It has only the certificates on record that the fleet itself would admit.
type Holders map[string]Holder

// Holder is enough of a certificate to know its renewals by.
type Holder struct {
	Key    string   `json:"key"` // the public one, in hex
	Name   string   `json:"name"`
	Groups []string `json:"groups,omitempty"`
}

// Lookup is refused with status 404 by 0.2.0.
func (c *Client) Lookup(ctx context.Context, l Lookup) (*Holders, error) {
	return call[Holders](ctx, c, ListedPath, l, replyTime)
}
