package admin

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"laneway/internal/fleet/store"
	"laneway/internal/pki/pkitest"
)

func TestARevocationReachesOnlyTheKeysThatHadTheNameByThen(t *testing.T) {
	for name, c := range map[string]struct {
		host    string
		after   time.Duration // from the certificate's beginning to the revocation
		revoked bool
	}{
		"earlier name":    {"WEB", time.Second, true},
		"earlier address": {"10.0.0.1", time.Second, true},
		"later name":      {"web", -time.Second, false},
		"later address":   {"10.0.0.1", -time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := store.Open(t.Context(), filepath.Join(t.TempDir(), "fleet.db"))
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			h, at := &store.Host{ID: "key"}, pkitest.NotBefore.Add(c.after)
			h.Learn(pkitest.NewCA("ca").Issue(pkitest.Host{Name: "web", Networks: []string{"10.0.0.1/24"}}).Certs, time.Now())
			err = s.Update(t.Context(), func(tx *store.Tx) (err error) {
				if err = errors.Join(tx.NoteRevoking(store.Revoking{Host: c.host, At: at}), tx.PutHost(h), RevokeAgain(tx)); err == nil {
					h, err = tx.Host(h.ID)
				}
				return err
			})
			if err != nil {
				t.Fatal(err)
			}
			if h.Revoked != c.revoked || h.Revoked && !h.Expelled.Equal(at) {
				t.Errorf("revoked: %t, as of %s", h.Revoked, h.Expelled)
			}
		})
	}
}
