package authority

import (
	"cmp"
	"context"

	"laneway/internal/fleet/store"
)

// maxReadGroup bounds the work of one transaction, and readGroups is how many run at a time.
const maxReadGroup, readGroups = 128, 2

// hostRead is what one request reads about its caller.
type hostRead struct {
	id   string
	run  func(*store.Tx) error
	done chan error
}

// hostReads lets a crowd share its round trips to the database.
// It has no buffer: requests wait to send, and can give up until a group has them. A group is taken before its
// transaction begins, so each read sees all that was committed before it was queued.
type hostReads chan *hostRead

// viewHost is Store.View for a function that reads little but the host with an ID.
func (a *authority) viewHost(ctx context.Context, id string, run func(*store.Tx) error) error {
	r := &hostRead{id: id, run: run, done: make(chan error, 1)}
	select {
	case a.reads <- r:
	case <-ctx.Done():
		return ctx.Err()
	}
	return <-r.done
}

// readInGroups works off the queue until ctx ends.
func (a *authority) readInGroups(ctx context.Context) {
	for {
		select {
		case first := <-a.reads:
			a.readGroup(ctx, a.reads.groupOf(first))
		case <-ctx.Done():
			return
		}
	}
}

func (q hostReads) groupOf(first *hostRead) []*hostRead {
	group := []*hostRead{first}
	for len(group) < maxReadGroup {
		select {
		case r := <-q:
			group = append(group, r)
		default:
			return group
		}
	}
	return group
}

func (a *authority) readGroup(ctx context.Context, group []*hostRead) {
	ids, errs := make([]string, len(group)), make([]error, len(group))
	for i, r := range group {
		ids[i] = r.id
	}
	err := a.Store.View(ctx, func(tx *store.Tx) error {
		if err := tx.ExpectHosts(ids); err != nil {
			return err
		}
		for i, r := range group {
			errs[i] = r.run(tx)
		}
		return nil
	})
	for i, r := range group {
		r.done <- cmp.Or(err, errs[i])
	}
}
