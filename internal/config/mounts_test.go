package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// walkBesideAShare walks a directory that links to a folder with no YAML in it. DIR in a table stands for that folder's parent.
func walkBesideAShare(t *testing.T, tables map[string]string) error {
	dir, err := realPath(writeTree(t, map[string]string{"etc/a.yml": minimalPKI, "the share/NOT_MOUNTED": "", "units/a.target.wants/other": "", "mounts": "none / tmpfs rw 0 0\n"}))
	for name, text := range tables {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, name), []byte(strings.ReplaceAll(text, "DIR", dir)), 0o600))
	}
	if err := errors.Join(err, os.Symlink("the share", dir+"/alias"), os.Symlink("../alias", dir+"/etc/fleet"), os.Symlink(".", dir+"/link")); err != nil {
		t.Fatal(err)
	}
	w := walker{report: &report{}, mounts: mountTables{dir + "/fstab", strings.Replace(systemMounts.units, "/etc/systemd/system", dir+"/units", 1), dir + "/mounts"}}
	return w.walk(dir+"/etc", nil)
}

func TestAFolderThatAwaitsItsMountIsRefused(t *testing.T) {
	const entry = "files:/fleet\tDIR/the\\040share/ nfs ro 0 0\n"
	for name, c := range map[string]struct {
		tables  map[string]string
		refused bool
	}{
		"in fstab":           {map[string]string{"fstab": "# a note\n" + entry}, true},
		"in a unit":          {map[string]string{"units/a.target.wants/a.mount": "[Mount]\r\nWhere=DIR/the share\r\n"}, true},
		"in a disabled unit": {map[string]string{"units/a.mount": "[Mount]\nWhere=DIR/the share\n"}, false},
		"noauto":             {map[string]string{"fstab": strings.Replace(entry, " ro ", " ro,noauto ", 1)}, false},
		"noauto_da_alloc":    {map[string]string{"fstab": strings.Replace(entry, " ro ", " noauto_da_alloc ", 1)}, true},
		"through a link":     {map[string]string{"fstab": strings.Replace(entry, "DIR", "DIR/link", 1)}, true},
		"by another name":    {map[string]string{"fstab": "files:/fleet DIR/alias nfs ro 0 0"}, true},
		"mounted and empty":  {map[string]string{"fstab": entry, "mounts": entry}, false},
		"commented out":      {map[string]string{"fstab": "#" + entry + "# DIR/the\\040share\n"}, false},
		"on another mount":   {map[string]string{"fstab": "/dev/vda DIR ext4 rw 0 0"}, false},
		"no /proc":           {map[string]string{"fstab": entry, "mounts": ""}, false},
	} {
		if err := walkBesideAShare(t, c.tables); (err != nil) != c.refused || c.refused && !strings.Contains(err.Error(), "fleet: nothing is mounted") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzMountPoints(f *testing.F) {
	f.Add("a /b\\040c nfs\nWhere=/d\\777")
	f.Fuzz(func(t *testing.T, text string) {
		file := writeTree(t, map[string]string{"table": text}) + "/table"
		for _, point := range append(mountPoints(file, tableEntry), mountPoints(file, unitEntry)...) {
			if !filepath.IsAbs(point) {
				t.Errorf("%q is no mount point", point)
			}
		}
	})
}
