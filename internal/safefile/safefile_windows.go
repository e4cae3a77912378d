package safefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// A file here takes its owner and its rights from its directory, and NTFS journals its name.

// Lock waits until no other writer works in a directory. Closing the result lets the next one in.
func Lock(path string) (*os.File, error) {
	f, err := os.OpenFile(filepath.Join(path, ".lock"), os.O_RDWR|os.O_CREATE, 0o600) // a directory takes no lock
	if err != nil {
		return nil, err
	}
	if err := windows.LockFileEx(windows.Handle(f.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK, 0, 1, 0, new(windows.Overlapped)); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "lock", Path: path, Err: err}, f.Close())
	}
	return f, nil
}

// CreateForDirOwner is Create.
func CreateForDirOwner(path string, data []byte) error { return Create(path, data) }

// GiveToDirOwner has nothing to do.
func GiveToDirOwner(string, []string) error { return nil }

func chownLike(string, fs.FileInfo) error { return nil }

func syncDir(string) error { return nil }
