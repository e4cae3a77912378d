package affinity_test

import (
	"os"
	"os/exec"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/affinity"
)

func maskOf(t *testing.T, thread int) (mask unix.CPUSet) {
	if err := unix.SchedGetaffinity(thread, &mask); err != nil {
		t.Error(err)
	}
	return mask
}

func TestAThreadFollowsAProcessThatIsMovedMeanwhile(t *testing.T) {
	all, last := maskOf(t, os.Getpid()), 1023
	for !all.IsSet(last) {
		last--
	}
	var thread int
	affinity.OnNth(0, func() {
		thread = unix.Gettid()
		if mask := maskOf(t, 0); mask.Count() != 1 || thread == os.Getpid() {
			t.Errorf("thread %d of process %d may use %d CPUs", thread, os.Getpid(), mask.Count())
		}
		if out, err := exec.Command("taskset", "-apc", strconv.Itoa(last), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
	})
	if mask := maskOf(t, thread); mask.Count() != 1 || !mask.IsSet(last) {
		t.Errorf("the thread is back on %d CPUs", mask.Count())
	}
	if err := unix.SchedSetaffinity(os.Getpid(), &all); err != nil {
		t.Fatal(err)
	}
	affinity.On(last, func() { thread = unix.Gettid() })
	if maskOf(t, thread) != all {
		t.Error("the thread has stayed on one CPU")
	}
}
