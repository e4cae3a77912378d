// Package safefile writes files whole or not at all, for their owner alone, and lets writers take turns in a directory.
package safefile

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Lock waits until no other writer works in a directory. Closing the result lets the next one in.
func Lock(path string) (*os.File, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(dir.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "lock", Path: path, Err: err}, dir.Close())
	}
	return dir, nil
}

// ErrExists is the error for a file that is in the way. It matches fs.ErrExist.
func ErrExists(path string) error { return existsError(path) }

type existsError string

func (e existsError) Error() string {
	return string(e) + " already exists, and will not be overwritten"
}
func (existsError) Unwrap() error { return fs.ErrExist }

// Create makes a file that did not exist.
func Create(path string, data []byte) error {
	return PutInPlace(path, data, func(temp string) error { return renameToNew(temp, path) })
}

// CreateForDirOwner is Create, but root gives the file to the user who owns its directory.
func CreateForDirOwner(path string, data []byte) error {
	var dir unix.Stat_t
	if err := unix.Stat(filepath.Dir(path), &dir); err != nil {
		return &fs.PathError{Op: "stat", Path: filepath.Dir(path), Err: err}
	}
	return PutInPlace(path, data, func(temp string) error {
		if os.Geteuid() == 0 {
			if err := os.Lchown(temp, int(dir.Uid), int(dir.Gid)); err != nil {
				return err
			}
		}
		return renameToNew(temp, path)
	})
}

// GiveToDirOwner has root give to the user who owns a directory those of the named files below it that only another user can read.
// That user can make links there, so it leaves alone whatever is also outside the directory.
func GiveToDirOwner(dir string, names []string) (failed error) {
	var owner unix.Stat_t
	if err := unix.Stat(dir, &owner); err != nil {
		return &fs.PathError{Op: "stat", Path: dir, Err: err}
	}
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for _, name := range names {
		f, err := root.OpenFile(name, os.O_RDONLY|unix.O_NONBLOCK, 0)
		if err != nil { // it has gone, or leads outside
			continue
		}
		var st unix.Stat_t
		if unix.Fstat(int(f.Fd()), &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFREG && st.Nlink == 1 && st.Uid != owner.Uid && st.Mode&unix.S_IROTH == 0 {
			failed = errors.Join(failed, f.Chown(int(owner.Uid), -1))
		}
		f.Close()
	}
	return failed
}

func renameToNew(temp, path string) error {
	err := unix.Renameat2(unix.AT_FDCWD, temp, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EINVAL) { // NFS lacks that flag, and FAT lacks links
		err = os.Link(temp, path)
	}
	if errors.Is(err, fs.ErrExist) {
		return ErrExists(path)
	}
	return err
}

// Replace gives a file new contents, and keeps its owner and mode.
func Replace(path string, data []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	var st unix.Stat_t
	if err := unix.Stat(path, &st); err != nil {
		return &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return PutInPlace(path, data, func(temp string) error {
		if err := errors.Join(os.Chown(temp, int(st.Uid), int(st.Gid)), os.Chmod(temp, fs.FileMode(st.Mode).Perm())); err != nil {
			return err
		}
		return os.Rename(temp, path)
	})
}

// Write is Create or Replace, whichever applies.
func Write(path string, data []byte) error {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return Create(path, data)
	}
	return Replace(path, data)
}

// PutInPlace writes data beside path, and has move give it that name, so that path is never half written.
// The name is on disk as it returns, so that several files keep their order through a power cut.
func PutInPlace(path string, data []byte, move func(temp string) error) error {
	return put(path, filepath.Join(filepath.Dir(path), "."+rand.Text()+".tmp"), data, move)
}

// Overwrite is PutInPlace for a caller that holds the directory's Lock. Writers that are killed leave one temporary file at most.
func Overwrite(path string, data []byte) error {
	temp := filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".tmp")
	_ = os.Remove(temp) // if it stays, the next step says so
	return put(path, temp, data, func(temp string) error { return os.Rename(temp, path) })
}

// Remove deletes a file, and puts that on disk.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

func put(path, temp string, data []byte, move func(temp string) error) error {
	f, err := os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err == nil {
		defer os.Remove(temp)
		_, err = f.Write(data)
		if err = errors.Join(err, f.Sync(), f.Close()); err == nil {
			err = move(temp)
		}
	}
	if err == nil {
		err = syncDir(filepath.Dir(path))
	}
	if failure, ok := errors.AsType[*fs.PathError](err); ok {
		return &fs.PathError{Op: failure.Op, Path: path, Err: failure.Err}
	}
	return err
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) { // a drop box, which can be written to and not opened
		return nil
	} else if err != nil {
		return err
	}
	defer dir.Close()
	if err := dir.Sync(); !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) { // some file systems cannot sync a directory
		return err
	}
	return nil
}

// MkdirAll makes a directory and its parents, and puts their names on disk.
func MkdirAll(path string) error {
	parent := filepath.Dir(filepath.Clean(path))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := MkdirAll(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return syncDir(parent)
}
