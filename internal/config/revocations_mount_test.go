package config

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/knownbug"
)

// unmountedShare returns a configuration that has lost a real mount with a blocklist, and the record from before that.
func unmountedShare(t *testing.T) (dir string, earlier FolderBlocklists) {
	check := func(err error) {
		if err != nil {
			t.Fatalf("this test needs root: %v", err)
		}
	}
	dir = writeTree(t, map[string]string{"a.yml": minimalPKI, "share/blocklist.yml": "pki: {blocklist: []}"})
	runtime.LockOSThread() // never unlocked, so that its namespace ends with the test
	check(unix.Unshare(unix.CLONE_NEWNS))
	check(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	check(unix.Mount("tmpfs", dir+"/share", "tmpfs", 0, ""))
	check(os.WriteFile(dir+"/share/blocklist.yml", []byte("pki: {blocklist: ["+sha+"]}"), 0o600))
	earlier = loadKeeping(t, dir, nil).Blocklists
	check(unix.Unmount(dir+"/share", unix.MNT_DETACH))
	return dir, earlier
}

func loadKeeping(t *testing.T, dir string, earlier FolderBlocklists) *File {
	f, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	f.KeepUnmounted(earlier)
	return f
}

func TestYAMLUnderALostMountHidesNoBlocklist(t *testing.T) {
	dir, earlier := unmountedShare(t)
	for range 2 {
		f := loadKeeping(t, dir, earlier)
		if earlier = f.Blocklists; !slices.Equal(f.Config.PKI.Blocklist, []string{sha}) {
			t.Errorf("the list is %q", f.Config.PKI.Blocklist)
		}
	}
	if err := os.Rename(dir+"/share", dir+"/local"); err != nil {
		t.Fatal(err)
	}
	if f := loadKeeping(t, dir, earlier); len(f.Config.PKI.Blocklist)+len(f.Blocklists) > 0 {
		t.Errorf("once the folder is renamed, the list is %q", f.Config.PKI.Blocklist)
	}
}

func TestAStartWithNoRecordNoticesALostMount(t *testing.T) {
	dir, _ := unmountedShare(t)
	var symptom error
	if len(loadKeeping(t, dir, nil).Config.PKI.Blocklist) == 0 {
		symptom = errors.New("the blocklist is empty")
	}
	knownbug.Always(t, "blocklist-behind-broken-folder-link", symptom)
}
