package authority

import (
	"context"
	"net/http"
	"slices"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// holders answers lookups. The database has no index of fingerprints, and all of a site's hosts may ask at once.
type holders struct {
	*authority

	turn turn
	head int64             // of the database, when ids was last brought up to date
	ids  map[string]string // of hosts, by fingerprint
}

func (x *holders) lookUp(ctx context.Context, _ caller, l *protocol.Lookup) (*policy.Holders, error) {
	if len(l.Fingerprints) > protocol.MaxLookup {
		return nil, protocol.Refuse(http.StatusBadRequest, "a lookup takes %d fingerprints at most", protocol.MaxLookup)
	}
	x.turn.Lock()
	defer x.turn.Unlock()
	found := policy.Holders{}
	return &found, x.Store.View(ctx, func(tx *store.Tx) error {
		if err := x.update(tx); err != nil {
			return err
		}
		for _, fingerprint := range slices.DeleteFunc(l.Fingerprints, func(f string) bool { return x.ids[f] == "" }) {
			h, err := tx.Host(x.ids[fingerprint])
			if err != nil {
				return err
			} else if h == nil {
				continue
			}
			if holder, ok := h.Holders(x.Now())[fingerprint]; ok {
				found[fingerprint] = holder
			}
		}
		return nil
	})
}

// maxIndexed is the size at which the index is made afresh, without the certificates that have left the record.
const maxIndexed = 1 << 20

func (x *holders) update(tx *store.Tx) error {
	if x.ids == nil || tx.Head() < x.head || len(x.ids) > maxIndexed {
		x.ids, x.head = map[string]string{}, 0
	}
	changed, err := tx.HostsAfter(x.head)
	if err != nil {
		return err
	}
	for _, id := range changed {
		all, err := issuedTo(tx, id)
		if err != nil {
			return err
		}
		for _, i := range all {
			x.ids[i.Fingerprint] = id
		}
	}
	x.head = tx.Head()
	return nil
}

func issuedTo(tx *store.Tx, id string) ([]store.Issued, error) {
	h, err := tx.Host(id)
	if h == nil {
		return nil, err
	}
	return h.Issued, err
}
