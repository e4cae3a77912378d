package chaos

import (
	"context"
	"time"

	"laneway/internal/lab/traffic"
)

// watchQueues records when each path's queue overflows, until ctx ends.
func (r *run) watchQueues(ctx context.Context) error {
	type queue struct {
		total  uint32
		latest int // in the record, from 1
	}
	var queues [paths][2]queue
	for last := r.Now(); traffic.Sleep(ctx, 100*time.Millisecond); {
		forward, reverse, err := r.lab.QueueDrops()
		if err != nil {
			return err
		}
		now := r.Now()
		r.Locked(func() {
			for side, totals := range [][]uint32{forward, reverse} {
				for path, total := range totals {
					q, all := &queues[path][side], r.record.Overflows
					if total <= q.total {
						q.latest = 0
						continue
					}
					if q.latest == 0 {
						all = append(all, Overflow{Path: path, Reverse: side == 1, Span: Span{First: last}})
						r.record.Overflows, q.latest = all, len(all)
					}
					o := &all[q.latest-1]
					o.Last, o.Drops, q.total = now, o.Drops+total-q.total, total
				}
			}
		})
		last = now
	}
	return nil
}
