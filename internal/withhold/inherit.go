package withhold

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
)

// Save appends the stranded segments of the queue that has a number.
func (q *Queue[H]) Save(saved []handover.Stranded, queue uint8, now mono.Time) []handover.Stranded {
	for flow, last := range q.stranded {
		s := handover.Stranded{Flow: flow, Seq: last.seq, Queue: queue, Age: now.Sub(last.sent)}
		if w := q.waiting[flow]; w != nil {
			s.Retry = w.reads[0]
		}
		saved = append(saved, s)
	}
	return saved
}

// Inherit takes one of those, and reports whether a Segment begins.
func (q *Queue[H]) Inherit(s handover.Stranded, now mono.Time) bool {
	put(&q.stranded, maxWatched, s.Flow, strandedSegment{s.Seq, now.Add(-s.Age)})
	return s.Retry != nil && q.keepRetry(s.Flow, s.Retry, now)
}
