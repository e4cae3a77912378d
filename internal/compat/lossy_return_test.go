package compat_test

import (
	"math/rand/v2"
	"testing"
	"time"
)

// newRigAfterAnOutage has left its first link for silence.
func newRigAfterAnOutage(t *testing.T, seed uint64) *rig {
	r := newRigWithBackup()
	r.rand = rand.New(rand.NewPCG(seed, 1))
	r.setFirstLink(way{loss: 1})
	if r.exchange(2 * time.Second); r.port < ports {
		t.Fatalf("seed %d stays on the dead link", seed)
	}
	return r
}

// returnTime returns how long the tunnel stays off its first link, up to a limit.
func (r *rig) returnTime(limit time.Duration) (elapsed time.Duration) {
	for ; elapsed < limit && r.port >= ports; elapsed += 50 * ms {
		r.exchange(50 * ms)
	}
	return elapsed
}

func TestAFirstLinkThatComesBackLossyIsNotTakenAgain(t *testing.T) {
	for seed := range uint64(5) {
		r := newRigAfterAnOutage(t, seed)
		r.setFirstLink(way{loss: 0.1})
		if took := r.returnTime(2 * time.Minute); took < 2*time.Minute {
			t.Errorf("seed %d is back on the lossy link after %v", seed, took)
		}
	}
}

func TestAFirstLinkThatComesBackAsLossyAsTheBackupIsTaken(t *testing.T) {
	for seed := range uint64(20) {
		r := newRigAfterAnOutage(t, seed)
		r.setLink(0, way{loss: 0.06})
		r.setLink(1, way{loss: 0.06})
		if r.returnTime(time.Minute) == time.Minute {
			t.Errorf("seed %d is still on the backup", seed)
		}
	}
}
