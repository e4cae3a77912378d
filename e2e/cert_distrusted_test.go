package e2e

import (
	"testing"

	"laneway/internal/lab"
)

func TestARunningDaemonReportsWhatItsFilesWillBreak(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	if a.hasProblem("distrusted") {
		t.Fatalf("a sound host reports %+v", a.status().Health)
	}
	check(t, a.Configure(settingsOf(t, `
pki: {blocklist: [`+a.Identity.Fingerprints[0]+`]}
tun: {routes: [{route: 100.64.0.2/32, mtu: 65000}]}`)))
	a.command(0, "reload")
	wantOutput(t, a.command(0, "status"), "pki.cert: is in pki.blocklist")
	wantOutput(t, a.command(0, "doctor"), "pki.cert: is in pki.blocklist", "A route's MTU of 65000 fits no link")
}
