package store

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki/pkitest"
)

// Hosts never take an entry off their blocklists.
func TestNoHostIsLeftWithACertificateThatWasOnceBlocked(t *testing.T) {
	c := pkitest.NewCA("ca").Peer(pkitest.Host{Name: "desk", Networks: []string{"10.0.0.7/24"}, Groups: []string{"artist", "gpu"}}).Cert
	h := &Host{ID: HostID(c.PublicKey())}
	h.Assign([]cert.Certificate{c}, time.Now(), Seen)
	s := openForTest(t, filepath.Join(t.TempDir(), "fleet.db"))
	for i, groups := range [][]string{c.Groups(), {"artist"}, c.Groups()} {
		h.SetGrant(groups, time.Now())
		must(h, s.Update(t.Context(), func(tx *Tx) error { return tx.PutHost(h) }))
		h = must(Read(t.Context(), s, func(tx *Tx) (*Host, error) { return tx.Host(h.ID) }))
		if h.Blocks(c) != (i == 1) || h.Withholds(c) != (i > 0) {
			t.Errorf("with the grant %q, it is blocked: %t, and needs a successor: %t", groups, h.Blocks(c), h.Withholds(c))
		}
	}
}
