package archive

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// leastFree is left on the disk for the database.
const leastFree = 256 << 20

func checkDisk(dir string) error {
	var disk unix.Statfs_t
	if err := unix.Statfs(dir, &disk); err != nil {
		return os.NewSyscallError("statfs", err)
	}
	if disk.Bavail*uint64(disk.Bsize) < leastFree {
		return fmt.Errorf("the disk of %s has less than %d MiB free", dir, leastFree>>20)
	}
	return nil
}
