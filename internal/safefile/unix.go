//go:build unix

package safefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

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

func chownLike(path string, other fs.FileInfo) error {
	st := other.Sys().(*syscall.Stat_t)
	return os.Chown(path, int(st.Uid), int(st.Gid))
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
