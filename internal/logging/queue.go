package logging

import (
	"bytes"
	"errors"
	"io"
	"sync"
	"time"
)

const (
	// maxQueued is how many bytes of lines can wait for a reader that has stalled.
	maxQueued = 1 << 20
	// stallAfter is how long a line may take to write before its reader counts as stalled, and flushLimit how long Flush waits.
	stallAfter = 50 * time.Millisecond
	flushLimit = time.Second
)

var errQueueFull = errors.New("the log's reader has stalled")

// Queue is a writer that a stalled reader cannot block. While the reader keeps up, a line has been written when Write returns.
type Queue struct {
	w io.Writer

	mu    sync.Mutex
	lines [][]byte
	size  int
	// emptied is closed when the last line has been written. It is nil while there are none.
	emptied chan struct{}
}

// NewQueue returns a Queue in front of w.
func NewQueue(w io.Writer) *Queue { return &Queue{w: w} }

// Write takes one line, or refuses it if too many wait.
func (q *Queue) Write(line []byte) (int, error) {
	q.mu.Lock()
	if q.size+len(line) > maxQueued {
		q.mu.Unlock()
		return 0, errQueueFull
	}
	q.lines, q.size = append(q.lines, bytes.Clone(line)), q.size+len(line)
	first := q.emptied == nil
	if first {
		q.emptied = make(chan struct{})
		go q.empty()
	}
	q.mu.Unlock()
	if first {
		q.wait(stallAfter)
	}
	return len(line), nil
}

// Flush gives the reader a last chance to take what waits.
func (q *Queue) Flush() { q.wait(flushLimit) }

func (q *Queue) wait(limit time.Duration) {
	q.mu.Lock()
	emptied := q.emptied
	q.mu.Unlock()
	if emptied != nil {
		select {
		case <-emptied:
		case <-time.After(limit):
		}
	}
}

func (q *Queue) empty() {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.lines) > 0 {
		line := q.lines[0]
		q.mu.Unlock()
		_, _ = q.w.Write(line) // there is nowhere to report it
		q.mu.Lock()
		q.lines, q.size = q.lines[1:], q.size-len(line)
	}
	close(q.emptied)
	q.lines, q.emptied = nil, nil
}
