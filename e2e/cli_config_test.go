package e2e

import (
	"strings"
	"testing"

	"laneway/internal/lab"
)

func TestAMistypedBlocklistIsRefusedInTestAtStartAndInAReload(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	refused := func(err error, says string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("got %v, want %q", err, says)
		}
	}
	test := func(flags ...string) error {
		_, err := a.Host.Run(t.Context(), a.Binary(), append(flags, "-test", "-config", a.ConfigPath())...)
		return err
	}
	check(t, test("-strict"))

	revoked := b.Identity.Fingerprints[0]
	check(t, a.Configure(lab.Settings{"pki.blocklist": []string{revoked[1:]}}))
	refused(test(), "64 hex digits, not 63")
	wantOutput(t, a.command(1, "reload"), "nothing has changed: .*64 hex digits, not 63")
	check(t, a.Stop())
	refused(a.Start(), "64 hex digits, not 63")

	check(t, a.Configure(lab.Settings{"pki.blocklist": nil}))
	check(t, a.Start())
	a.reach(b, patience)
	check(t, a.Configure(lab.Settings{"pki.blocklist": []string{" " + strings.ToUpper(revoked)}}))
	check(t, test())
	refused(test("-strict"), "write it in lower case")
	a.command(0, "reload")
	if peers := a.status().Peers; len(peers) > 0 {
		t.Errorf("the revoked host stays: %+v", peers)
	}
}
