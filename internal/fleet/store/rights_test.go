package store

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/knownbug"
	"laneway/internal/pki"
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

func TestANarrowedGatewayIsNoRenewalOfWhatTheLastReleaseRecorded(t *testing.T) {
	now := pkitest.NotBefore.Add(time.Hour)
	gateway := func(subnets ...string) []cert.Certificate {
		return pkitest.NewCA("ca").Issue(pkitest.Host{Name: "gw", Networks: []string{"10.0.0.7/24"}, UnsafeNetworks: subnets}).Certs
	}
	wide, narrow := gateway("192.168.1.0/24", "192.168.2.0/24"), gateway("192.168.1.0/24")
	row := func(assigned ...[]cert.Certificate) *Host {
		h := new(Host)
		for _, certs := range assigned {
			h.Assign(certs, now, Chosen)
		}
		return h
	}
	released := func(assigned ...[]cert.Certificate) *Host {
		h := row(assigned...)
		for i := range h.Issued {
			h.Issued[i].Subnets, h.Issued[i].Version = nil, 0
		}
		return h
	}
	judge := func(h *Host) error {
		listed, sound := h.Holders(now)[pki.Fingerprint(wide[0])], row(wide, narrow).Holders(now)
		if !listed.RenewedBy(sound[pki.Fingerprint(wide[0])]) {
			t.Errorf("a renewal passes %+v", listed)
		}
		if listed.RenewedBy(sound[pki.Fingerprint(narrow[0])]) {
			return errors.New("the narrowed gateway passes for a renewal")
		}
		return nil
	}
	narrowedSince, inDirectory, inLedger := released(wide), released(wide, narrow), released(wide, narrow)
	narrowedSince.Assign(narrow, now, Chosen)
	inDirectory.Record(wide...)
	inLedger.merge(narrowedSince)
	for name, h := range map[string]*Host{"still in use": released(wide), "replaced since": narrowedSince, "in the directory": inDirectory, "in a ledger": inLedger} {
		if err := judge(h); err != nil {
			t.Errorf("with the listed certificate %s, %v", name, err)
		}
	}
	knownbug.Always(t, "narrowed-gateway-passes-for-a-renewal", judge(released(wide, narrow)))
}
