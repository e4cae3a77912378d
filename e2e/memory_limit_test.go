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

	"laneway/internal/knownbug"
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
	load := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 32, Grace: time.Second}, traffic.UDPOptions{})
	time.Sleep(2 * time.Second)
	var symptom error
	if !a.Running() {
		symptom = errors.New("the daemon has died")
	}
	a.Kill()
	load.stop()
	load.done.Wait()
	knownbug.Sometimes(t, "memory-limit-ends-a-sender", symptom)
}
