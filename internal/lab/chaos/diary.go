package chaos

import (
	"sync"
	"time"
)

// Diary is the clock of a run, and the lock under which its goroutines write
// their record and report progress.
type Diary struct {
	start    time.Time
	progress func(at time.Duration, what string)
	mu       sync.Mutex
}

// NewDiary returns a Diary that tells progress, if it is not nil, of all that is said.
func NewDiary(start time.Time, progress func(at time.Duration, what string)) *Diary {
	return &Diary{start: start, progress: progress}
}

// Now returns the time since the start.
func (d *Diary) Now() time.Duration { return time.Since(d.start) }

// Locked calls f while no other such call runs.
func (d *Diary) Locked(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

// Say reports a stage or a fault.
func (d *Diary) Say(what string) {
	if d.progress != nil {
		d.Locked(func() { d.progress(d.Now(), what) })
	}
}
