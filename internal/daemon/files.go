package daemon

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// leastSpareFiles covers what a daemon opens once it runs: its listeners and watchers, their clients, and the files of a reload.
const leastSpareFiles = 32

// checkSpareFiles fails if the process could carry traffic, but could not be asked for its status or told of a revocation.
func checkSpareFiles() error {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return nil
	}
	spare := 0
	for fd := limit.Cur; fd > 0 && spare < leastSpareFiles; fd-- {
		if _, err := unix.FcntlInt(uintptr(fd-1), unix.F_GETFD, 0); err != nil {
			spare++
		}
	}
	if spare < leastSpareFiles {
		return fmt.Errorf("the limit of %d open files leaves too few for commands and reloads: raise it with LimitNOFILE or ulimit -n", limit.Cur)
	}
	return nil
}
