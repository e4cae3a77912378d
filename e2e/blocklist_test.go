package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"laneway/internal/lab"
)

func TestARefusedReloadStillRevokes(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, software(t, ours), software(t, ours))
	a, b := n[0], n[1]
	a.reach(b, patience)
	check(t, a.Configure(lab.Settings{"pki.blocklist": []string{"typo", strings.Repeat("5a", 64), b.Identity.Fingerprints[0]}}))
	wantOutput(t, a.command(1, "reload"), "only the blocklist has grown, by 2: .*typo")
	if peers := a.status().Peers; len(peers) > 0 {
		t.Errorf("the revoked host has a tunnel: %+v", peers)
	}
	check(t, a.Configure(lab.Settings{"pki.blocklist": []string{"typo"}}))
	wantOutput(t, a.command(1, "reload"), "nothing has changed")
	if h := a.status().Host; h.BlocklistEntries != 2 || h.ReloadError == "" {
		t.Errorf("the host is %+v", h)
	}
	check(t, a.Configure(lab.Settings{"pki.blocklist": nil}))
	a.command(0, "reload")
	a.reach(b, patience)
}

func TestABlocklistOutlastsItsFoldersMount(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, software(t, ours))
	a := n[0]
	dir, list := a.ConfigPath(), a.ConfigPath()+"/share/blocklist.yml"
	want := func(entries int, when string) {
		t.Helper()
		if got := a.status().Host.BlocklistEntries; got != entries {
			t.Errorf("%s, the blocklist has %d entries", when, got)
		}
	}
	check(t, errors.Join(a.Stop(), os.Rename(dir, a.File("own.yml")), os.MkdirAll(dir+"/share", 0o700), os.Rename(a.File("own.yml"), dir+"/own.yml"),
		os.WriteFile(list, []byte("pki: {blocklist: ["+strings.Repeat("5a", 32)+"]}"), 0o600), a.Start()))
	want(1, "at first")
	check(t, os.Remove(list))
	wantOutput(t, a.command(0, "reload"), "share: held a blocklist")
	want(1, "after a reload")
	for range 2 {
		check(t, errors.Join(a.Stop(), a.Start()))
		want(1, "after a restart")
	}
	check(t, os.WriteFile(list, nil, 0o600))
	a.command(0, "reload")
	check(t, errors.Join(os.Remove(list), a.Stop(), a.Start()))
	want(0, "once it was emptied on purpose")
}
