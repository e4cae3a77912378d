package authority

import (
	"cmp"
	"slices"
	"sync"

	"laneway/internal/fleet/store"
)

// checkNotOvertaken is for a join that was never confirmed, so that another copy of the database may have given out the same.
func (a *authority) checkNotOvertaken(tx *store.Tx, h *store.Host, token *store.Token) error {
	at, atErr := tx.HostsAt(h.Current.Addrs[0])
	named, err := tx.HostsNamed(h.Current.Name)
	if err := cmp.Or(atErr, err); err != nil || h.Membership.Adopted {
		return err
	}
	const overtaken = "this host's join was not finished, and its %s has gone to another host since: join again with another name, in an empty directory"
	rival := func(other *store.Host) bool {
		return other.ID != h.ID && !other.ShutOut() && other.Source == store.Chosen
	}
	switch {
	case slices.ContainsFunc(at, rival):
		return forbid(overtaken, "address")
	case slices.ContainsFunc(named, rival):
		return forbid(overtaken, "name")
	case token == nil || token.Hash != h.Membership.Token:
		return nil
	}
	if overspent, err := a.soundTokens.overspent(tx, token); err != nil || !overspent {
		return err
	}
	return forbid(overtaken, "token")
}

// soundTokens has those that have counted every host which joined with them. Only a merge can change that, and it
// begins a round. Counting reads every host, which a crowd that repeats its joins would do once for each.
type soundTokens struct {
	mu     sync.Mutex
	round  string
	hashes map[string]bool
}

// overspent reports whether more hosts have joined with a token than it admits.
func (s *soundTokens) overspent(tx *store.Tx, token *store.Token) (bool, error) {
	round, err := tx.Round()
	if err != nil {
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.round != round.ID || len(s.hashes) >= maxConnections {
		s.round, s.hashes = round.ID, map[string]bool{}
	}
	if s.hashes[token.Hash] {
		return false, nil
	}
	joined, err := tx.JoinedWith(token.Hash)
	s.hashes[token.Hash] = err == nil && joined <= token.Used
	return joined > token.Uses, err
}
