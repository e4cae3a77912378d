package fleetcmd

import (
	"errors"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/knownbug"
)

func TestASnapshotFromBeforeALighthouseGrantsNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, leaked := r.lighthouse(), r.token()
	snapshot, rollBack := r.snapshot(), north.copyState()
	south := r.secondLighthouse()
	r.run("token", "withdraw", leaked)
	south.stop()
	rollBack()
	r.restore(snapshot).serve()
	north.launch()
	r.awaitSigning()
	var symptom error
	if _, err := r.applicant(leaked).join(t.Context(), "thief"); err == nil {
		symptom = errors.New("a withdrawn token works")
	}
	knownbug.Sometimes(t, "snapshot-before-a-lighthouse-grants", symptom)
}

func TestTrustDatabaseOutlastsAnotherLighthousesReturn(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, south := r.twoLighthouses()
	backup := r.backUp()
	r.add("late")
	r.awaitEveryLedger()
	south.stop()
	r.restoreWithoutLedger(backup, north)
	r.awaitSigning()
	south.launch()
	south.await("done with handing back", func() bool { return r.row("late").Joined })
	_, err := r.try("policy")
	knownbug.Sometimes(t, "late-lighthouse-undoes-trust-database", err)
}

func TestAnExpiredLighthouseThatOffersNoLedgerIsRenewed(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	south := r.addExpired("south")
	token, err := protocol.ParseToken(r.token())
	check(t, err)
	r.ahead.Store(int64(-2 * time.Minute))
	r.promote(south).stop()
	r.ahead.Store(0)

	// As it starts, 0.2.0 asks for a certificate before it opens its ledger.
	state, _, _ := south.InForce()
	old := protocol.NewClient(&protocol.Dialer{Key: token.Key, Addresses: func() []config.HostPort { return state.Policy.Authorities }})
	defer old.Close()
	expired, err := south.cert().MarshalPEM()
	check(t, errors.Join(err, old.Identify(t.Context(), south.material.Curve, south.material.Key)))
	_, err = old.Sync(t.Context(), protocol.Sync{Certificate: string(expired), Header: state.Policy.Bytes[:policy.HeaderLen]})
	knownbug.Sometimes(t, "expired-old-lighthouse-stops-the-fleet", err)
}
