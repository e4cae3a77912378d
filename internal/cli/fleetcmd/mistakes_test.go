package fleetcmd

import "testing"

func TestASlipInAFlagIsRefusedBeforeItDoesHarm(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.refuses("cannot be a host's name", "token", "--name", "render-1,render-2")
	r.refuses("m is minutes", "rotate-ca", "--duration", "12m")
	if p := r.policy(); len(p.Trusted) != 1 {
		t.Error("a change of CA has begun")
	}
}
