// Package statedir keeps the small files that a daemon remembers across a restart.
//
// The directory is optional, and its files may be missing, damaged, restored from a backup or left from another
// network. A caller must check what it reads, and carry on without it.
package statedir

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"
)

// systemDir is what StateDirectory= in the unit makes. The daemon never makes it, so a trial run leaves nothing behind.
const systemDir = "/var/lib/laneway"

// maxLabel bounds the readable part of a default directory's name.
const maxLabel = 64

var punctuation = regexp.MustCompile(`[^A-Za-z0-9]+`)

// Dir is the path of one daemon's state directory. Its methods may be called by several goroutines and processes
// at once. They wait for the disk, so keep them off the control goroutine and the data path.
type Dir string

// None is the Dir of a host that has none. It holds no file, and Write returns ErrNone.
const None Dir = ""

// Find returns the state directory of the daemon that reads configPath, and creates nothing. Unless one is
// configured, it is named after that path, which tells the daemons of a machine apart and outlasts a certificate.
func Find(configured, configPath string) Dir {
	if configured != "" {
		return Dir(configured)
	}
	parent := defaultParent()
	if _, err := os.Stat(parent); err != nil {
		return None
	}
	path, err := filepath.Abs(configPath)
	if err != nil {
		return None
	}
	label := strings.Trim(punctuation.ReplaceAllString(path[max(0, len(path)-maxLabel):], "-"), "-")
	return Dir(filepath.Join(parent, fmt.Sprintf("%s-%.6x", label, sha256.Sum256([]byte(path)))))
}

func defaultParent() string {
	parent, _, _ := strings.Cut(os.Getenv("STATE_DIRECTORY"), ":")
	return cmp.Or(parent, systemDir)
}

// Defaults lists those of Find's directories that exist, whichever daemon's they are.
func Defaults() (all []Dir) {
	entries, _ := os.ReadDir(defaultParent()) // a host may have none
	for _, e := range entries {
		all = append(all, Dir(filepath.Join(defaultParent(), e.Name())))
	}
	return all
}

// Create makes the directory if it is missing. It refuses one in which another user could plant a file.
func (d Dir) Create() error {
	if d == None {
		return nil
	}
	if err := mkdirSynced(filepath.Clean(string(d))); err != nil {
		return err
	}
	var st unix.Stat_t
	if err := unix.Stat(string(d), &st); err != nil {
		return &fs.PathError{Op: "stat", Path: string(d), Err: err}
	}
	if st.Mode&unix.S_IFMT != unix.S_IFDIR || int(st.Uid) != os.Geteuid() || st.Mode&0o022 != 0 {
		return fmt.Errorf("%s must be a directory of user %d, to which no other can write", d, os.Geteuid())
	}
	return nil
}

// mkdirSynced is os.MkdirAll, but each new directory outlasts a loss of power.
func mkdirSynced(path string) error {
	if _, err := os.Stat(path); !os.IsNotExist(err) {
		return err
	}
	parent := filepath.Dir(path)
	if err := mkdirSynced(parent); err != nil {
		return err
	}
	dir, err := os.Open(parent)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(path, 0o700), dir.Sync(), dir.Close())
}

// change runs edit while no other writer is in the directory, and then puts the directory's entries on disk.
func (d Dir) change(edit func() error) error {
	dir, err := os.Open(string(d))
	if err != nil {
		return err
	}
	defer dir.Close() // which unlocks it
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return &fs.PathError{Op: "flock", Path: string(d), Err: err}
	}
	if err := edit(); err != nil {
		return err
	}
	return dir.Sync()
}
