package compat_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/plane"
)

func newRigWithBackup() *rig {
	r := newRig(2 * ms)
	r.view.Pairs = func(costly bool) []plane.Path {
		if costly {
			return []plane.Path{{Addr: remote, Local: backup}}
		}
		return nil
	}
	r.exchange(2 * time.Second)
	return r
}

func (r *rig) setFirstLink(w way) {
	for port := range ports {
		r.out[port] = w
	}
}

// exchange sends data for a while, and reports whether any took the backup.
func (r *rig) exchange(d time.Duration) (byBackup bool) {
	for range d / (5 * ms) {
		r.send(1200, true)
		r.run(5 * ms)
		byBackup = byBackup || r.port >= ports
	}
	return byBackup
}

func TestALossyLinkIsLeftForABackupUnlessItIsFull(t *testing.T) {
	for queue, want := range map[time.Duration]bool{0: true, 30 * ms: false} {
		r := newRigWithBackup()
		r.setFirstLink(way{loss: 0.12, queue: queue})
		if got := r.exchange(20 * time.Second); got != want {
			t.Errorf("with a queue of %v, the backup is taken: %t\n%s", queue, got, r.transcript(0, "MOVED"))
		}
	}
}

func TestOneDelayedProbeDoesNotSlowTheReturn(t *testing.T) {
	r := newRigWithBackup()
	r.setFirstLink(way{loss: 1})
	r.exchange(time.Second)
	r.setFirstLink(way{queue: 800 * ms})
	for r.transcript(0, ""); r.transcript(0, "bytes from port 0") == ""; {
		r.exchange(5 * ms)
	}
	r.setFirstLink(way{loss: 1})
	r.exchange(time.Second)
	r.setFirstLink(way{})
	if r.exchange(8 * time.Second); r.port != 0 {
		t.Errorf("the tunnel is still on port %d", r.port)
	}
}

func TestABackupThatIsAsLossyIsNotTaken(t *testing.T) {
	for seed := range uint64(10) {
		r := newRigWithBackup()
		r.rand = rand.New(rand.NewPCG(seed, 1))
		for port := range 2 * ports {
			r.out[port] = way{loss: 0.1}
		}
		if r.exchange(time.Minute) {
			t.Errorf("seed %d takes the backup\n%s", seed, r.transcript(0, "OVE"))
		}
	}
}
