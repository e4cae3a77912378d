package certcmd

import (
	"os"
	"os/exec"
	"strings"
	"testing"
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
