package certcmd

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"laneway/internal/knownbug"
)

func TestInitInARestoredDirectoryGivesNoAddressTwice(t *testing.T) {
	for _, restore := range []string{"rm -r farm && cp -a backup farm", "rm farm/since.* && cp -a backup/* farm", "rm -r farm && mv linked farm"} {
		t.Chdir(t.TempDir())
		const add = "--dir farm --lighthouse 192.0.2.1 "
		run := ours(plainInit)
		sh := func(script string) {
			if out, err := exec.Command("sh", "-c", script).CombinedOutput(); err != nil {
				t.Fatal(err, string(out))
			}
		}
		run.must(t, add+"north")
		sh("cp -a farm backup && cp -al farm linked")
		run.must(t, add+"since")
		sh(restore)
		run.must(t, add+"north")
		_, err := run(add + "after")
		if _, missing := os.Stat("farm/after.crt"); err == nil || !strings.Contains(err.Error(), "remove farm/"+stampFile) || missing == nil {
			t.Errorf("after %q, init returned %v", restore, err)
		}
		sh("rm farm/" + stampFile)
		run.must(t, add+"after")
	}
}

func TestInitWithNoFleetGivesNoAddressTwiceInASnapshot(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ours(plainInit)
	run.must(t, "--dir farm --lighthouse 192.0.2.1 north")
	// A disk's snapshot keeps a stamp that passes, which to init is the same as none.
	if err := errors.Join(os.CopyFS("snapshot", os.DirFS("farm")), os.Remove("snapshot/"+stampFile)); err != nil {
		t.Fatal(err)
	}
	const second = ".yml: 10.76.0.2"
	if out := run.must(t, "--dir farm --lighthouse 192.0.2.1 since"); !strings.Contains(out, second) {
		t.Fatal(out)
	}
	var twice error
	if out, _ := run("--dir snapshot --lighthouse 192.0.2.1 after"); strings.Contains(out, second) {
		twice = errors.New("10.76.0.2 is given twice")
	}
	knownbug.Always(t, "restored-directory-readmits", twice)
}
