package authority

import (
	"cmp"
	"context"
	"net/http"
	"sync"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

const (
	// groupTime bounds the work of one transaction, behind which a revocation may wait. maxGroup does so on a clock that stands still.
	groupTime, maxGroup = 40 * time.Millisecond, 1000
	// foreseen is how many grants share each read of the database.
	foreseen = 64
	// maxBacklog is the work that may be queued. With ledgerWait, it leaves a host the time to hear the answer.
	maxBacklog = 5 * time.Second
	// firstCost is what a grant is taken to cost until a crowd has shown it.
	firstCost = 500 * time.Microsecond
	// ledgerWait leaves a host the time to hear why its join waits.
	ledgerWait = 7 * time.Second
)

// grant is a join or a renewal, from when it is queued until it is confirmed.
type grant struct {
	// id is the host's, and name the one that it is likely to get, if it is new.
	id, name string
	// run writes only once it can no longer refuse, as it shares its transaction.
	run    func(*store.Tx, *store.Trust) (*store.Host, error)
	gone   <-chan struct{} // closed if nobody wants it any longer
	queued time.Time

	// done is closed once the rest is set.
	done chan struct{}
	err  error // why nothing has been granted
	host *store.Host
	head int64 // of the database, with the grant
	// confirmed says that the ledgers have stored it within ledgerWait.
	confirmed bool
}

// grants queues them, so that a crowd shares its flushes to disk, and takes one turn among the writers.
type grants struct {
	mu      sync.Mutex
	waiting []*grant
	cost    time.Duration // of each, lately, with its share of the flush and of the other writers' turns
	more    chan struct{}
}

// errBusy asks a host back for when half the queue has gone.
func errBusy() *protocol.Refusal {
	refusal := protocol.Refuse(http.StatusTooManyRequests, "the authority is busy with other hosts: try again in a few seconds")
	refusal.Stay, refusal.RetryAfter = true, int(maxBacklog/2/time.Second) // all of them wait for the one database
	return refusal
}

// add returns a grant that is done already if the queue is too long.
func (q *grants) add(gone <-chan struct{}, id, name string, run func(*store.Tx, *store.Trust) (*store.Host, error)) *grant {
	g := &grant{id: id, name: name, run: run, gone: gone, queued: time.Now(), done: make(chan struct{})}
	q.mu.Lock()
	defer q.mu.Unlock()
	if backlog := q.cost * time.Duration(len(q.waiting)); backlog >= maxBacklog || len(q.waiting) >= maxConnections {
		g.refuse(errBusy())
		return g
	}
	if q.waiting = append(q.waiting, g); len(q.more) == 0 {
		q.more <- struct{}{}
	}
	return g
}

func (g *grant) refuse(err error) {
	g.err = err
	close(g.done)
}

func (g *grant) await(ctx context.Context) error {
	select {
	case <-g.done:
		return g.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// next returns nil if none waits. It passes over those whose answers would come too late, so that they spend nothing.
func (q *grants) next() *grant {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) > 0 {
		g := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		if !isClosed(g.gone) && time.Since(g.queued) <= maxBacklog {
			return g
		}
		g.refuse(errBusy())
	}
	return nil
}

// foresee reads what the next grants will ask the database about.
func (q *grants) foresee(tx *store.Tx) error {
	var ids, names []string
	q.mu.Lock()
	for _, g := range q.waiting[:min(foreseen, len(q.waiting))] {
		ids = append(ids, g.id)
		if g.name != "" {
			names = append(names, g.name)
		}
	}
	q.mu.Unlock()
	return cmp.Or(tx.ExpectHosts(ids), tx.ExpectNames(names))
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// finished takes the size and time of a group, and reports whether more wait. Only then does it show what a crowd costs.
func (q *grants) finished(size int, took time.Duration) (more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if more = len(q.waiting) > 0; more && took >= groupTime && size > 0 {
		q.cost += (min(took/time.Duration(size), 2*q.cost) - q.cost) / 8 // which one stall moves little
	}
	return more
}

// grantInGroups works off the queue until ctx ends.
func (a *authority) grantInGroups(ctx context.Context) {
	var confirming sync.WaitGroup
	defer confirming.Wait()
	for {
		select {
		case <-a.grants.more:
		case <-ctx.Done():
			return
		}
		for more := true; more; {
			began := time.Now()
			granted, tried := a.commitGroup(ctx)
			if len(granted) > 0 {
				confirming.Go(func() { a.confirmGroup(ctx, granted) })
			}
			more = a.grants.finished(tried, time.Since(began))
		}
	}
}

// commitGroup returns the grants that are in the database, and refuses the others that it has tried.
func (a *authority) commitGroup(ctx context.Context) (granted []*grant, tried int) {
	var group []*grant
	var head int64
	err := a.issue(ctx, func(tx *store.Tx, trust *store.Trust) error {
		for began := time.Now(); len(group) < maxGroup && time.Since(began) < groupTime; head = tx.Head() {
			if len(group)%foreseen == 0 {
				if err := a.grants.foresee(tx); err != nil {
					return err
				}
			}
			g, before := a.grants.next(), tx.Head()
			if g == nil {
				break
			}
			group = append(group, g)
			g.host, g.err = g.run(tx, trust)
			if g.err != nil && tx.Head() != before {
				return g.err
			}
		}
		return nil
	})
	if err != nil && len(group) == 0 { // so the rest would fare no better
		for g := a.grants.next(); g != nil; g = a.grants.next() {
			g.refuse(err)
		}
	}
	for _, g := range group {
		switch g.head = head; {
		case err != nil: // a refusal too may rest on what has been rolled back
			g.refuse(err)
		case g.err != nil:
			g.refuse(g.err)
		default:
			granted = append(granted, g)
		}
	}
	return granted, len(group)
}

func (a *authority) confirmGroup(ctx context.Context, group []*grant) {
	head := group[0].head
	a.awaitConfirmed(ctx, head)
	err := a.Store.Ahead().View(ctx, func(tx *store.Tx) error { return admin.CheckConfirmed(tx, head, store.NoSuccessor) })
	for _, g := range group {
		g.confirmed = err == nil
		close(g.done)
	}
}

func (a *authority) awaitConfirmed(ctx context.Context, head int64) {
	a.confirmed.await(ctx, ledgerWait, func(confirmed int64) bool { return confirmed >= head })
}
