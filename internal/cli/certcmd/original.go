package certcmd

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"laneway/internal/safefile"
)

// stampFile tells a network's directory from a copy of it, which may be older. It has a line for the directory and one
// for itself: the format's version, an inode number and a time of birth. A copy made of hard links changes the first,
// and one that is restored in place the second.
const stampFile = "original.stamp"

// restamp fails in a copy of the directory. Otherwise it makes a new stamp, so that a backup that is
// copied over this directory is found out too. The caller holds the directory's lock.
func restamp(dir string) error {
	path := filepath.Join(dir, stampFile)
	if written, err := os.ReadFile(path); !errors.Is(err, fs.ErrNotExist) {
		actual, statErr := stampOf(path)
		if err := errors.Join(err, statErr); err != nil {
			return err
		}
		if string(written) != actual {
			return fmt.Errorf(`this directory is a copy, and may lack hosts and revocations that were added since. `+
				"If it is the newest, or its authority has caught up, remove %s", path)
		}
	}
	return safefile.PutInPlace(path, nil, func(temp string) error {
		stamp, err := stampOf(temp)
		if err == nil {
			err = os.WriteFile(temp, []byte(stamp), 0o600)
		}
		if err != nil {
			return err
		}
		return os.Rename(temp, path)
	})
}
