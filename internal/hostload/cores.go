package hostload

import (
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"laneway/internal/rawcall"
)

// cores is the running totals of the CPUs that the daemon may use.
type cores struct {
	idle      float64 // seconds, on average
	throttled uint64  // periods in which its cgroup, or one above that, ran out of quota
}

func (c cores) scarceSince(before cores, seconds float64) bool {
	return c.idle-before.idle < spareShare*seconds || c.throttled > before.throttled
}

// These files are read raw, and only as far as needed. Package procfs takes ten calls for each, and scans every field, which was over 2% of a render host's CPU.

const (
	// userHZ is the unit of /proc/stat, and statLine more than one core's line there takes.
	userHZ, statLine = 100, 160
	// The fields of that line which count idle time.
	idleField, ioWaitField = 4, 5
)

func readCores() cores {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &allowed) // with none, no core is known to be idle
	lines := 1
	for left := allowed.Count(); left > 0; lines++ {
		if allowed.IsSet(lines - 1) {
			left--
		}
	}
	stat, _ := rawcall.ReadFile("/proc/stat", make([]byte, lines*statLine))
	return cores{idle: meanIdle(string(stat), &allowed), throttled: throttled(cgroupMount, ownCgroups())}
}

// meanIdle returns the seconds for which some cores have been idle, by /proc/stat.
func meanIdle(stat string, of *unix.CPUSet) (seconds float64) {
	for line := range strings.Lines(stat) {
		name, _, _ := strings.Cut(line, " ")
		if n, err := strconv.ParseUint(strings.TrimPrefix(name, "cpu"), 10, 16); err == nil && of.IsSet(int(n)) {
			seconds += float64(field(line, idleField)+field(line, ioWaitField)) / userHZ / float64(of.Count())
		}
	}
	return seconds
}

// field returns a line's nth number, counted from 0, or 0 if it has none.
func field(line string, n int) uint64 {
	for text := range strings.FieldsSeq(line) {
		if n--; n < 0 {
			value, _ := strconv.ParseUint(text, 10, 63)
			return value
		}
	}
	return 0
}

// waitTime is how long the threads have been ready to run without running. That covers too few cores,
// busy neighbours and a cgroup's quota alike.
func waitTime() (sum time.Duration) {
	const tasks = "/proc/self/task"
	var room [64]byte
	threads, _ := os.ReadDir(tasks)
	for _, thread := range threads {
		text, _ := rawcall.ReadFile(path.Join(tasks, thread.Name(), "schedstat"), room[:])
		sum += time.Duration(field(string(text), 1))
	}
	return sum
}

var throttledLine = regexp.MustCompile(`(?m)^nr_throttled (\d+)$`)

// throttled sums the counts of the cgroups, and of those above them.
func throttled(mount string, groups []procfs.Cgroup) (periods uint64) {
	var room [512]byte
	for _, dir := range cgroupDirs(mount, "cpu", groups) {
		text, _ := rawcall.ReadFile(path.Join(dir, "cpu.stat"), room[:])
		if m := throttledLine.FindSubmatch(text); m != nil {
			n, _ := strconv.ParseUint(string(m[1]), 10, 64)
			periods += n
		}
	}
	return periods
}
