package chaos

import (
	"context"
	"time"

	"laneway/internal/lab/traffic"
)

// recordQueues records when each path's queue, and each host's UDP sockets, overflow, until ctx ends.
func (r *run) recordQueues(ctx context.Context) error {
	type count struct {
		total  uint32
		latest int // the overflow that is going on, from 1
	}
	counts := map[Queue]count{}
	for last := r.Now(); traffic.Sleep(ctx, 100*time.Millisecond); {
		now := r.Now()
		err := r.readQueues(func(q Queue, total uint32) {
			c := counts[q]
			if total <= c.total {
				counts[q] = count{total: c.total}
				return
			}
			r.Locked(func() {
				if c.latest == 0 {
					r.record.Overflows = append(r.record.Overflows, Overflow{Queue: q, Span: Span{First: last}})
					c.latest = len(r.record.Overflows)
				}
				o := &r.record.Overflows[c.latest-1]
				o.Last, o.Drops = now, o.Drops+total-c.total
			})
			counts[q] = count{total, c.latest}
		})
		if last = now; err != nil {
			return err
		}
	}
	return nil
}

// readQueues gives see what each queue has dropped since the run began.
func (r *run) readQueues(see func(q Queue, total uint32)) error {
	forward, reverse, err := r.lab.QueueDrops()
	if err != nil {
		return err
	}
	for path := range forward {
		see(Queue{Path: path}, forward[path])
		see(Queue{Path: path, Reverse: true}, reverse[path])
	}
	for _, h := range r.lab.Hosts {
		total, err := h.SocketDrops()
		if err != nil {
			return err
		}
		see(Queue{Host: h.Name}, total)
	}
	return nil
}
