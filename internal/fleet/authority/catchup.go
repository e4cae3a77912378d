package authority

import (
	"context"
	"net/http"
	"sync"
	"time"

	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

const (
	// secondOpinion is how long the other lighthouses have after one has vouched for the database, since that one may have been off.
	secondOpinion = 2 * time.Second
	// catchUpWait is how long a request waits for the authority to catch up.
	catchUpWait = secondOpinion + time.Second
)

var errCatchingUp = protocol.Refuse(http.StatusServiceUnavailable,
	"the authority signs nothing until a lighthouse has confirmed that its database is the newest: see 'laneway fleet status'")

// catchUp gathers the evidence that the database has lost nothing.
type catchUp struct {
	mu   sync.Mutex
	done bool
	// answers holds the first request of each lighthouse that had nothing which the database lacks.
	answers map[string]answer
	// heartbeats holds the other authorities' as they were first read. A backup has heartbeats too, but they stand still.
	heartbeats map[string]time.Time
}

type answer struct {
	at    time.Time
	empty bool // its ledger was, so it vouches for nothing
}

func (c *catchUp) finish() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.done = true
}

func (c *catchUp) restart() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.done, c.answers, c.heartbeats = false, nil, nil
}

func (c *catchUp) hear(host string, a answer) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answers == nil {
		c.answers = map[string]answer{}
	}
	if first, again := c.answers[host]; !again || first.empty {
		c.answers[host] = a
	}
}

// caughtUp reports whether the authority may sign.
func (a *authority) caughtUp(tx *store.Tx, others []*store.Authority) (bool, error) {
	if intact, err := a.intact(tx); err != nil {
		return false, err
	} else if !intact {
		a.Log.Warn("The database has been rolled back, so the authority catches up before it signs again")
		a.catchUp.restart()
		a.witnesses.forget()
		if err := tx.SetRestored(true); err != nil {
			return false, err
		}
	}
	c := &a.catchUp
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.done = c.done || c.anotherSigns(others); !c.done {
		var err error
		if c.done, err = c.lighthousesAgree(tx); !c.done {
			return false, err
		}
	}
	return true, tx.SetRestored(false)
}

// intact reports whether the database still has all that this run has seen in it.
func (a *authority) intact(tx *store.Tx) (bool, error) {
	head, _ := a.head.load()
	return tx.Includes(head)
}

func (c *catchUp) anotherSigns(others []*store.Authority) bool {
	first := c.heartbeats == nil
	if first {
		c.heartbeats = map[string]time.Time{}
	}
	for _, other := range others {
		if first {
			c.heartbeats[other.ID] = other.Seen
		} else if other.Phase == store.Signing && !other.Seen.Equal(c.heartbeats[other.ID]) {
			return true
		}
	}
	return false
}

// lighthousesAgree needs every ledger for a database that is known to be old, since a change may have reached only one.
// Any other is most likely that of a plain restart, which one ledger ends, or none if none has been kept.
func (c *catchUp) lighthousesAgree(tx *store.Tx) (bool, error) {
	lighthouses, err := tx.Lighthouses()
	if err != nil {
		return false, err
	}
	restored, err := tx.Restored()
	if err != nil {
		return false, err
	}
	needsProof, vouched, allAnswered := restored, false, true
	for _, h := range lighthouses {
		a, answered := c.answers[h.ID]
		vouches := answered && !a.empty
		if vouches && !restored && time.Since(a.at) >= secondOpinion {
			return true, nil
		}
		needsProof = needsProof || h.Witness
		vouched = vouched || vouches
		allAnswered = allAnswered && (answered || !h.Witness)
	}
	return allAnswered && (vouched || !needsProof), nil
}

// ready returns the edition in force, once there is one.
func (a *authority) ready(ctx context.Context) (*edition, error) {
	if e := a.edition.await(ctx, catchUpWait, func(e *edition) bool { return e != nil }); e != nil {
		return e, nil
	}
	return nil, errCatchingUp
}

// issue runs a transaction that may sign a certificate, and then gives a lighthouse time to store its outcome.
func (a *authority) issue(ctx context.Context, f func(*store.Tx, *store.Trust) error) error {
	var head int64
	err := a.update(ctx, func(tx *store.Tx, trust *store.Trust) error {
		intact, err := a.intact(tx)
		if e, _ := a.edition.load(); err == nil && (!intact || e == nil) {
			err = errCatchingUp
		}
		if err == nil {
			err = f(tx, trust)
		}
		head = tx.Head()
		return err
	})
	if err == nil {
		a.witnessed.await(ctx, store.WitnessWait, func(w store.Witnessed) bool { return w.Covers(head) })
	}
	return err
}

func (a *authority) update(ctx context.Context, f func(*store.Tx, *store.Trust) error) error {
	return a.Store.Update(ctx, func(tx *store.Tx) error {
		trust, err := tx.Trust()
		if err != nil {
			return err
		}
		return f(tx, trust)
	})
}
