package agent

import (
	"context"
	"encoding/hex"
	"maps"
	"net/http"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
)

// onlyOwn returns, sorted, the entries of a host's own blocklist that the fleet lacks. It decides the rest, or no host could regain a group.
func (s *State) onlyOwn(blocklist []string) []string {
	own := map[string]bool{}
	for _, entry := range blocklist {
		for _, fingerprint := range pki.FingerprintsIn(entry) {
			own[fingerprint] = true
		}
	}
	if len(own) == 0 {
		return nil
	}
	for _, fingerprint := range s.Revoked() {
		delete(own, fingerprint)
	}
	return slices.Sorted(maps.Keys(own))
}

// barred returns what the authority has told of the entries that only the host's own blocklist has.
func (s *State) barred(blocklist []string) policy.Holders {
	if len(s.listed) == 0 {
		return nil
	}
	found := policy.Holders{}
	for _, fingerprint := range s.onlyOwn(blocklist) {
		if h, ok := s.listed[fingerprint]; ok {
			found[fingerprint] = h
		}
	}
	return found
}

// expelsOrRenews adds to Expels the renewals of the certificates that the host's own blocklist names.
func (s *State) expelsOrRenews(blocklist []string) func(cert.Certificate) bool {
	byName := map[string][]policy.Holder{}
	for _, h := range s.barred(blocklist) {
		byName[h.Name] = append(byName[h.Name], h)
	}
	return func(c cert.Certificate) bool {
		return s.Expels(c) || slices.ContainsFunc(byName[c.Name()], func(h policy.Holder) bool {
			return h.RenewedBy(policy.Holder{
				Key: hex.EncodeToString(c.PublicKey()), Name: c.Name(), Groups: c.Groups(),
				Addrs: pki.AddrsOf(c.Networks()), Subnets: c.UnsafeNetworks(), Version: c.Version(),
			})
		})
	}
}

func (s *State) withListed(found policy.Holders) *State {
	next := *s
	next.listed = policy.Holders{}
	maps.Copy(next.listed, s.listed)
	maps.Copy(next.listed, found)
	return &next
}

// lookUpListed asks the authority about the host's own blocklist, if that has changed.
func (s *session) lookUpListed(ctx context.Context) error {
	state, cfg, _ := s.Daemon.InForce()
	if slices.Equal(cfg.PKI.Blocklist, s.lookedUp) {
		return nil
	}
	unknown := slices.DeleteFunc(state.onlyOwn(cfg.PKI.Blocklist), func(f string) bool { return state.listed[f].Key != "" })
	for some := range slices.Chunk(unknown, protocol.MaxLookup) {
		found, err := s.client.Lookup(ctx, protocol.Lookup{Fingerprints: some})
		if protocol.HasStatus(err, http.StatusNotFound) { // until it is upgraded
			return nil
		} else if err != nil {
			return err
		}
		if len(*found) > 0 {
			s.amend(ctx, func(now *State) *State { return now.withListed(*found) })
		}
	}
	s.lookedUp = cfg.PKI.Blocklist
	return nil
}
