package certcmd

import (
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// stampOf returns what stampFile should hold.
func stampOf(file string) (stamp string, _ error) {
	for _, path := range []string{filepath.Dir(file), file} {
		var st unix.Statx_t
		if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &st); err != nil {
			return "", &fs.PathError{Op: "statx", Path: path, Err: err}
		}
		stamp += fmt.Sprintf("1 %d %d.%09d\n", st.Ino, st.Btime.Sec, st.Btime.Nsec)
	}
	return stamp, nil
}

// fileID returns a device and an inode.
func fileID(path string) ([2]uint64, error) {
	var stat unix.Stat_t
	err := unix.Stat(path, &stat)
	return [2]uint64{stat.Dev, stat.Ino}, err
}
