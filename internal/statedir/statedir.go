// Package statedir keeps the small files that a daemon remembers across a restart.
//
// The directory is optional, and its files may be missing, damaged, restored from a backup or left from another
// network. A caller must check what it reads, and carry on without it.
package statedir

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"laneway/internal/safefile"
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
	if err := safefile.MkdirAll(string(d)); err != nil {
		return err
	}
	return d.checkClosed()
}

// change runs edit while no other writer is in the directory.
func (d Dir) change(edit func() error) error {
	lock, err := safefile.Lock(string(d))
	if err != nil {
		return err
	}
	defer lock.Close()
	return edit()
}
