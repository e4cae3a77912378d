package e2e

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func TestASenderOutlivesALimitOnItsMemory(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	pid := a.Process().Pid()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	check(t, err)
	idle, err := strconv.ParseUint(string(regexp.MustCompile(`VmData:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	check(t, err)
	limit := idle<<10 + 32<<20
	check(t, unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	eventually(t, patience, func() error {
		if !regexp.MustCompile(`table_mib=\d\d?\b`).MatchString(a.Log()) {
			return errors.New("the daemon has not noticed its limit")
		}
		return nil
	})
	load := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 32, Grace: 2 * patience}, traffic.UDPOptions{})
	time.Sleep(2 * time.Second)
	if !a.Running() {
		t.Fatal("the daemon has died")
	}
	load.finish()
}
