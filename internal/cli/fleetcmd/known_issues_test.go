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

func TestTrustDatabaseForgetsNoEphemeralHostThatLapsedInTheOutage(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	r.add("spot", "--ephemeral")
	backup := r.backUp()
	r.stop()
	r.ahead.Store(int64(2 * ephemeralLifetime))
	r.restoreWithoutLedger(backup, north)
	var symptom error
	if r.awaitSigning(); !r.row("spot").Joined {
		symptom = errors.New("it is forgotten before it could ask for a renewal")
	}
	knownbug.Always(t, "lost-ledger-forgets-running-spot-hosts", symptom)
}

func TestAFailoverBlocksNoCertificateThatOnlyAnAbsentLedgerExplains(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	var symptom error
	if r.blocks(r.failOverAfterPromotion(true)) {
		symptom = errors.New("the sound certificate is blocked")
	}
	knownbug.Always(t, "failover-with-no-witness-blocks-a-promoted-host", symptom)
}

func TestAHostGainsAGroupThatOnlyAPolicyTellsOf(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, server, pc := r.lighthouse(), r.add("server").start(), r.add("pc", "--groups", "render")
	backup, first := r.backUp(), pc.cert()
	r.run("groups", "pc", "gpu")
	server.await("refusing the first certificate", func() bool { return !server.admits(first) })
	r.restoreWithoutLedger(backup, north)
	r.awaitSigning()
	pc.launch()
	pc.await("renewed", func() bool { return server.admits(pc.cert()) })
	var symptom error
	if len(pc.cert().Groups()) == 0 {
		symptom = errors.New("it has lost its old group, and lacks the new one")
	}
	knownbug.Always(t, "lost-change-of-groups-revokes", symptom)
}
