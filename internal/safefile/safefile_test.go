package safefile

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

func TestAFilesNameIsSyncedAfterItsRename(t *testing.T) {
	const variable = "SAFEFILE_TRACED_DIR"
	if dir := os.Getenv(variable); dir != "" {
		path := filepath.Join(dir, "file")
		if err := errors.Join(Create(path, nil), Replace(path, nil)); err != nil {
			t.Fatal(err)
		}
		return
	}
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(variable, dir)
	calls, err := exec.CommandContext(t.Context(), "strace", "-fqqy", "--signal=none", "--trace=fsync,/^rename", os.Args[0], "-test.run="+t.Name()).CombinedOutput()
	synced := regexp.MustCompile(`rename.*\n.*fsync\(\d+<` + regexp.QuoteMeta(dir) + `>`)
	if err != nil || len(synced.FindAll(calls, -1)) != 2 {
		t.Errorf("%v\n%s", err, calls)
	}
}

// fsync gives EINVAL there, as it does for the directories of some network and FUSE file systems.
func TestADirectoryThatCannotBeSyncedIsNoError(t *testing.T) {
	if err := syncDir("/proc"); err != nil {
		t.Error(err)
	}
}
