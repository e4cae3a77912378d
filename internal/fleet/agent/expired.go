package agent

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/pki"
)

// RenewExpired asks the authority for a certificate if this host's ended while it was off, since
// a daemon cannot start without one. Otherwise it returns s.
func (s *State) RenewExpired(ctx context.Context, cfg *config.Config, m pki.Material, version string) (*State, error) {
	i := slices.IndexFunc(s.certs, func(c cert.Certificate) bool { return time.Now().After(c.NotAfter()) })
	if i < 0 {
		return s, nil
	}
	client := newClient(func() (*State, *config.Config) { return s, cfg })
	defer client.Close()
	failed := func(err error) error {
		return fmt.Errorf("pki.cert: %w, and cannot be renewed: %w", pki.CheckValidity(s.certs[i], time.Now()), err)
	}
	if err := client.Identify(ctx, m.Curve, m.Key); err != nil {
		return nil, failed(err)
	}
	update, err := client.Sync(ctx, s.report(version))
	if err != nil {
		return nil, failed(err)
	}
	return s.updated(update)
}
