package safefile

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

func renameNoReplace(temp, path string) error {
	err := unix.Renameat2(unix.AT_FDCWD, temp, unix.AT_FDCWD, path, unix.RENAME_NOREPLACE)
	if errors.Is(err, unix.EINVAL) { // NFS lacks that flag, and FAT lacks links
		err = os.Link(temp, path)
	}
	return err
}
