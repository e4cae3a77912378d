package hostload

import (
	"math"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// MemoryLimit returns how much Go's runtime may have, given what it has mapped: the least that the machine, the cgroups and RLIMIT_DATA allow.
func MemoryLimit(mapped uint64) uint64 {
	limit := uint64(math.MaxUint64)
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) == nil {
		limit = uint64(machine.Totalram) * uint64(machine.Unit) //nolint:unconvert // it has 32 bits on some machines
	}
	self, err := procfs.Self()
	if err != nil {
		return limit
	}
	groups, _ := self.Cgroups()
	limit = min(limit, cgroupMemory(cgroupMount, groups))
	var data unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_DATA, &data) == nil && data.Cur != unix.RLIM_INFINITY {
		status, _ := self.NewStatus()
		others := status.VmData - min(mapped, status.VmData) // threads' stacks count too
		limit = min(limit, data.Cur-min(others, data.Cur))
	}
	return limit
}

// cgroupMemory returns the lowest limit of the cgroups and those above them.
func cgroupMemory(mount string, groups []procfs.Cgroup) uint64 {
	limit := uint64(math.MaxUint64)
	for _, dir := range cgroupDirs(mount, "memory", groups) {
		for _, name := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			text, _ := os.ReadFile(path.Join(dir, name))
			if n, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				limit = min(limit, n)
			}
		}
	}
	return limit
}
