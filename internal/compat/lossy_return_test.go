package compat_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/knownbug"
)

// A link that was left for its silence has the shorter proof, which a lossy one passes by luck.
func TestAFirstLinkThatComesBackLossyIsNotTakenAgain(t *testing.T) {
	var symptom error
	for seed := range uint64(5) {
		r := newRigWithBackup()
		r.rand = rand.New(rand.NewPCG(seed, 1))
		r.setFirstLink(way{loss: 1})
		if r.exchange(2 * time.Second); r.port < ports {
			t.Fatalf("seed %d stays on the dead link", seed)
		}
		r.setFirstLink(way{loss: 0.1})
		for elapsed := time.Duration(0); elapsed < 2*time.Minute; elapsed += 50 * ms {
			if r.exchange(50 * ms); r.port < ports {
				symptom = errors.Join(symptom, fmt.Errorf("seed %d is back on the lossy link after %v", seed, elapsed))
				break
			}
		}
	}
	knownbug.Always(t, "lossy-first-link-is-taken-again", symptom)
}
