package hostload

import (
	"os"
	"path"
	"regexp"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cores is the running totals of the CPUs that the daemon may use.
type cores struct {
	idle      float64 // seconds, on average
	throttled uint64  // periods in which its cgroup, or one above that, ran out of quota
}

func (c cores) scarceSince(before cores, seconds float64) bool {
	return c.idle-before.idle < spareShare*seconds || c.throttled > before.throttled
}

func readCores() (c cores) {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &allowed) // with none, no core is known to be idle
	fs, _ := procfs.NewDefaultFS()
	stat, _ := fs.Stat()
	for n, cpu := range stat.CPU {
		if allowed.IsSet(int(n)) {
			c.idle += (cpu.Idle + cpu.Iowait) / float64(allowed.Count())
		}
	}
	c.throttled = throttled(cgroupMount, ownCgroups())
	return c
}

var throttledLine = regexp.MustCompile(`(?m)^nr_throttled (\d+)$`)

// throttled sums the counts of the cgroups, and of those above them.
func throttled(mount string, groups []procfs.Cgroup) (periods uint64) {
	for _, dir := range cgroupDirs(mount, "cpu", groups) {
		text, _ := os.ReadFile(path.Join(dir, "cpu.stat"))
		if m := throttledLine.FindSubmatch(text); m != nil {
			n, _ := strconv.ParseUint(string(m[1]), 10, 64)
			periods += n
		}
	}
	return periods
}
