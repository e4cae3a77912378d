package ledger

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identify returns what a file keeps when it is renamed or mounted elsewhere, and no copy of it has.
func identify(path string) (string, error) {
	var extended unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 && extended.Btime.Sec != 0 {
		return fmt.Sprintf("born %d.%09d", extended.Btime.Sec, extended.Btime.Nsec), nil
	}
	var plain unix.Stat_t
	err := unix.Stat(path, &plain)
	return fmt.Sprint("inode ", plain.Ino), os.NewSyscallError("stat", err)
}
