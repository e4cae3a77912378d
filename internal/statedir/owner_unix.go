//go:build unix

package statedir

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func (d Dir) checkClosed() error {
	var st unix.Stat_t
	if err := unix.Stat(string(d), &st); err != nil {
		return &fs.PathError{Op: "stat", Path: string(d), Err: err}
	}
	switch {
	case st.Mode&unix.S_IFMT != unix.S_IFDIR || int(st.Uid) != os.Geteuid():
		return fmt.Errorf("%s must be a directory of user %d: chown it, or name a new folder inside it", d, os.Geteuid())
	case st.Mode&unix.S_IWOTH != 0:
		return fmt.Errorf("any user can write to %[1]s: run 'chmod 700 %[1]s', or name a new folder inside it", d)
	case st.Mode&unix.S_IWGRP != 0:
		return d.shutGroupOut()
	}
	return nil
}

// shutGroupOut undoes Kubernetes' fsGroup, which opens a whole volume to its group at each mount. A directory that another user does use is left as it is.
func (d Dir) shutGroupOut() error {
	if err := d.checkOwners(); err != nil {
		return err
	}
	if err := os.Chmod(string(d), 0o700); err != nil {
		return err
	}
	return d.checkOwners()
}

func (d Dir) checkOwners() error {
	entries, err := os.ReadDir(string(d))
	for _, e := range entries {
		var st unix.Stat_t
		path := filepath.Join(string(d), e.Name())
		if unix.Lstat(path, &st) == nil && st.Uid != 0 && int(st.Uid) != os.Geteuid() {
			return fmt.Errorf("%q is of user %d, whose group can write there: remove it, or give the daemon a directory of its own", path, st.Uid)
		}
	}
	return err
}
