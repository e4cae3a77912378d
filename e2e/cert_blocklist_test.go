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

// sharedList is a host that reads a directory, with its blocklist in a subfolder.
type sharedList struct {
	node
	list string
}

// newSharedList starts one with a single entry.
func newSharedList(t *testing.T) sharedList {
	_, n := newFleet(t, lab.Options{}, software(t, ours))
	dir := n[0].ConfigPath()
	a := sharedList{n[0], dir + "/share/blocklist.yml"}
	check(t, errors.Join(a.Configure(lab.Settings{"state.dir": a.File("remembered")}), a.Stop(), os.Rename(dir, a.File("own.yml")),
		os.MkdirAll(dir+"/share", 0o700), os.Rename(a.File("own.yml"), dir+"/own.yml"), a.writeList(), a.Start()))
	a.wantEntries(1, "at first")
	return a
}

func (a sharedList) writeList(more ...string) error {
	return os.WriteFile(a.list, []byte("pki: {blocklist: ["+strings.Join(append(more, strings.Repeat("5a", 32)), ", ")+"]}"), 0o600)
}

func (a sharedList) wantEntries(entries int, when string) {
	a.t.Helper()
	if got := a.status().Host.BlocklistEntries; got != entries {
		a.t.Errorf("%s, the blocklist has %d entries", when, got)
	}
}

func TestABlocklistOutlastsItsFoldersMount(t *testing.T) {
	t.Parallel()
	a := newSharedList(t)
	check(t, os.Remove(a.list))
	wantOutput(t, a.command(0, "reload"), "share: held a blocklist")
	a.wantEntries(1, "after a reload")
	for range 2 {
		check(t, errors.Join(a.Stop(), a.Start()))
		a.wantEntries(1, "after a restart")
	}
	check(t, os.WriteFile(a.list, nil, 0o600))
	a.command(0, "reload")
	check(t, errors.Join(os.Remove(a.list), a.Stop(), a.Start()))
	a.wantEntries(0, "once it was emptied on purpose")
}

func TestAnOutdatedRecordOfTheBlocklistAdmitsNobody(t *testing.T) {
	t.Parallel()
	a := newSharedList(t)
	// With its temporary name taken the record cannot be written, as on a full disk.
	check(t, errors.Join(os.MkdirAll(a.File("remembered")+"/.blocklists.tmp/taken", 0o700), a.writeList(strings.Repeat("6b", 32))))
	a.command(0, "reload")
	check(t, os.Remove(a.list))
	a.command(0, "reload")
	a.wantEntries(2, "after a reload")
	a.upgrade()
	a.wantEntries(2, "after an upgrade")
	check(t, os.RemoveAll(a.File("remembered")+"/.blocklists.tmp/taken"))
	eventually(t, patience, func() error {
		if record, _ := os.ReadFile(a.File("remembered") + "/blocklists"); !strings.Contains(string(record), strings.Repeat("6b", 32)) {
			return errors.New("the record stays outdated, though the disk takes it again")
		}
		return nil
	})
}

func TestWhatARefusedReloadRevokedOutlastsItsFoldersMount(t *testing.T) {
	t.Parallel()
	for _, step := range []string{"reload", "restart"} {
		a := newSharedList(t)
		check(t, a.writeList(strings.Repeat("6b", 32), "typo"))
		a.command(1, "reload")
		if check(t, os.Remove(a.list)); step == "reload" {
			a.command(0, "reload")
		} else {
			check(t, errors.Join(a.Stop(), a.Start()))
		}
		a.wantEntries(2, "after a "+step)
	}
}
