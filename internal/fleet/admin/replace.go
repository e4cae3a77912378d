package admin

import (
	"cmp"
	"fmt"
	"slices"

	"laneway/internal/fleet/store"
)

// KeysToReplace returns those of a host's machine that are not shut out. The one in use comes last.
func KeysToReplace(tx *store.Tx, h *store.Host) ([]*store.Host, error) {
	others, othersErr := otherKeys(tx, h)
	rules, err := tx.Rules()
	keys := append(others, h)
	switch err := cmp.Or(othersErr, err, tx.SortByUse(keys)); {
	case err != nil:
		return nil, err
	case h.Ephemeral():
		return nil, fmt.Errorf("%s is ephemeral, and has no name or address to keep", describe(h))
	case slices.ContainsFunc(h.Current.Addrs, rules.IsLighthouse):
		return nil, fmt.Errorf("%s is a lighthouse, whose ledger the fleet may need: give it a new key with 'laneway cert sign', and join it", describe(h))
	}
	return keys, nil
}

// bindReplacement turns the name or address in a token's Replaces into the ID of that host.
func bindReplacement(tx *store.Tx, token *store.Token) error {
	if err := CheckCaughtUp(tx); err != nil { // or the name may be another machine's by now
		return err
	}
	h, err := findLive(tx, token.Replaces)
	if err != nil {
		return fmt.Errorf("--replace: %w", err)
	}
	if _, err := KeysToReplace(tx, h); err != nil {
		return fmt.Errorf("--replace: %w", err)
	}
	token.Replaces, token.Name = h.ID, h.Current.Name
	return nil
}
