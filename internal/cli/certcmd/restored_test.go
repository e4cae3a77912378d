package certcmd

import (
	"errors"
	"os"
	"testing"

	"laneway/internal/knownbug"
)

func TestInitInARestoredDirectoryGivesNoAddressTwice(t *testing.T) {
	t.Chdir(t.TempDir())
	run := ours(Init)
	run.must(t, "--dir farm --lighthouse 192.0.2.1 north")
	if err := os.CopyFS("backup", os.DirFS("farm")); err != nil {
		t.Fatal(err)
	}
	run.must(t, "--dir farm --lighthouse 192.0.2.1 since")
	run.must(t, "--dir backup --lighthouse 192.0.2.1 after")
	_, since := loadHost(t, "farm/since")
	_, after := loadHost(t, "backup/after")
	var symptom error
	if since.Networks()[0] == after.Networks()[0] {
		symptom = errors.New("a host enrolled since the backup has the same address")
	}
	knownbug.Always(t, "restored-directory-readmits", symptom)
}
