package fabric

import (
	"errors"
	"io"
	"sync"
	"time"
)

// Handled is what a delay line has done.
type Handled struct {
	Dropped  uint64 // segments that met a full queue, in a plain fabric
	Released uint64 // frames
	Overdue  uint64 // those that left over a millisecond late, because the machine was too busy
	Behind   uint64 // those that left over 5 ms late
}

// delayLines is all of a fabric's lines, wherever they run. One goroutine at a time may use it.
type delayLines interface {
	// set gives a slot's line its conditions, and starts it if need be.
	set(slot int, p Path) error
	// handled returns each slot's totals.
	handled() ([]Handled, error)
	io.Closer
}

// lineThreads runs lines in this process.
type lineThreads struct {
	options Options
	open    func(slot int) (tap int, err error)
	workers []*worker // each started when first needed
	lines   []*line   // by slot, likewise
}

func newLineThreads(o Options, threads int, open func(slot int) (int, error)) *lineThreads {
	return &lineThreads{o, open, make([]*worker, threads), make([]*line, o.slots())}
}

func (t *lineThreads) set(slot int, p Path) error {
	if t.lines[slot] == nil {
		if err := t.start(slot); err != nil {
			return err
		}
	}
	t.lines[slot].path.Store(&p)
	return nil
}

func (t *lineThreads) start(slot int) (err error) {
	// Load mostly runs one way, so each direction's lines are dealt out in turn.
	w := &t.workers[(slot/2+slot%2*t.options.Paths)%len(t.workers)]
	if *w == nil {
		var tick time.Duration
		if t.options.Plain {
			tick = plainTick
		}
		if *w, err = newWorker(tick); err != nil {
			return err
		}
	}
	tap, err := t.open(slot)
	if err != nil {
		return err
	}
	t.lines[slot] = newLine(t.options, slot)
	(*w).add(t.lines[slot], tap)
	return nil
}

func (t *lineThreads) handled() ([]Handled, error) {
	all := make([]Handled, len(t.lines))
	for slot, l := range t.lines {
		if l != nil {
			all[slot] = Handled{uint64(l.drops.Load()), l.released.Load(), l.overdue.Load(), l.behind.Load()}
		}
	}
	return all, nil
}

// Close stops the workers, and removes their devices.
func (t *lineThreads) Close() error {
	errs := make([]error, len(t.workers))
	var wg sync.WaitGroup // closing a TAP device waits on the kernel
	for i, w := range t.workers {
		if w != nil {
			wg.Go(func() { errs[i] = w.Close() })
		}
	}
	wg.Wait()
	return errors.Join(errs...)
}
