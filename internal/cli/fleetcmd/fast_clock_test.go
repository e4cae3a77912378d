package fleetcmd

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestAFastClockUndoesNoDemotion(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	a := r.applicant(r.token("--groups", "admin"))
	joined, err := a.join(t.Context(), "desk")
	check(t, err)
	r.run("groups", "desk", "guest")
	own := r.shows(a, joined.Certificate)
	r.ahead.Store(int64(100 * 24 * time.Hour))
	r.shows(a, own) // and it refuses what has not begun
	r.ahead.Store(0)
	if !r.policy().Blocks(certIn(t, joined.Certificate)) {
		t.Error("the admin's certificate is good again")
	}
	if c := certIn(t, r.shows(a, own)); c.Expired(time.Now()) {
		t.Errorf("it is sent a certificate that begins at %v", c.NotBefore())
	}
}

func TestAFastClockUndoesNoRevocationAndForgetsNoHost(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	right := *r
	right.ahead = new(atomic.Int64)
	north, stolen := right.lighthouse(), r.add("stolen", "--ephemeral")
	r.add("spot", "--ephemeral")
	r.run("revoke", "stolen")
	r.stop()
	r.ahead.Store(int64(13 * time.Hour))
	r.serve()
	for _, lasted := range []time.Duration{0, time.Hour} {
		if r.ahead.Add(int64(lasted)); !r.policy().Blocks(stolen.cert()) {
			t.Errorf("after %v the revoked host is off the blocklist", lasted)
		}
	}
	r.ahead.Store(0)
	if north.admits(stolen.cert()) || !r.row("spot").Joined {
		t.Errorf("the revoked host is admitted, or the other is %+v", r.row("spot"))
	}
}
