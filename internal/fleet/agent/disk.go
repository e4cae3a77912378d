package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"laneway/internal/fleet/gossip"
	"laneway/internal/statedir"
)

const (
	// storeWait is how long a report waits for the disk, so that it can say that the state is there.
	storeWait = time.Second
	// storeStall is how long a write may take before the status tells of it.
	storeStall = 5 * time.Second

	storeTrouble = "The fleet's policy and certificate are in force, but not on disk"
)

// storeSoon has keepStored look at the state in force, and does not block.
func (a *Agent) storeSoon() { signal(a.changed) }

// keepStored writes the state in force until ctx ends. Nothing else waits for it, so a disk that stalls holds up no revocation.
func (a *Agent) keepStored(ctx context.Context) {
	for {
		select {
		case <-a.changed:
			a.store()
		case <-ctx.Done():
			if len(a.changed) > 0 {
				a.store()
			}
			return
		}
	}
}

func (a *Agent) store() {
	state, _, _ := a.Daemon.InForce()
	done := make(chan error, 1)
	go func() { done <- a.write(state) }()
	var err error
	select {
	case err = <-done:
	case <-time.After(storeStall):
		a.note(&a.status.Unstored, fmt.Errorf("%s: the disk has not answered in %v", a.Dir.Path(stateFile), storeStall), storeTrouble)
		err = <-done
	}
	a.note(&a.status.Unstored, err, storeTrouble)
	a.lastWrite.Store(&write{state, err})
	signal(a.written)
}

// write is an attempt that has ended.
type write struct {
	state *State
	err   error
}

func (a *Agent) write(state *State) error {
	// A file that cannot be read just now may hold a newer policy.
	if a.Gate.Freshness() != gossip.Confirmed {
		if _, err := a.Dir.Read(stateFile); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, statedir.ErrDamaged) {
			return err
		}
	}
	return state.store(a.Dir)
}

// awaitWrite returns the attempt to store the state in force, or nil if that has not ended within storeWait.
func (a *Agent) awaitWrite(ctx context.Context) *write {
	for timeout := time.After(storeWait); ; {
		state, _, _ := a.Daemon.InForce()
		if w := a.lastWrite.Load(); w != nil && w.state == state {
			return w
		}
		a.storeSoon() // a reload makes a new state too
		select {
		case <-a.written:
		case <-timeout:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}
