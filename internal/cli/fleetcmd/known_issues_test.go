package fleetcmd

import (
	"errors"
	"testing"

	"laneway/internal/knownbug"
)

func TestASnapshotFromBeforeALighthouseGrantsNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	_, leaked := r.restoreFirstMachine(north.snapshotState)
	r.serve()
	north.launch()
	r.awaitSigning()
	var symptom error
	if _, err := r.applicant(leaked).join(t.Context(), "thief"); err == nil {
		symptom = errors.New("a withdrawn token works")
	}
	knownbug.Sometimes(t, "snapshot-before-a-lighthouse-grants", symptom)
}
