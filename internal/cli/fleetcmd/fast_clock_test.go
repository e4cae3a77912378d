package fleetcmd

import (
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
