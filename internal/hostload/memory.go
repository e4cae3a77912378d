package hostload

import (
	"math"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"laneway/internal/rawcall"
)

// cgroupsLife is how soon it is noticed that the daemon has been moved to another cgroup.
const cgroupsLife = time.Minute

// Memory finds the daemon's limit, cheaply enough to be asked every few seconds. It is for one goroutine at a time.
type Memory struct {
	cgroups []procfs.Cgroup
	listed  time.Time
}

// Limit returns how much Go's runtime may have, given what it has mapped: the least that the machine, the cgroups and RLIMIT_DATA allow.
func (m *Memory) Limit(mapped uint64) uint64 {
	limit := uint64(math.MaxUint64)
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) == nil {
		limit = uint64(machine.Totalram) * uint64(machine.Unit) //nolint:unconvert // it has 32 bits on some machines
	}
	if time.Since(m.listed) >= cgroupsLife {
		m.cgroups, m.listed = ownCgroups(), time.Now()
	}
	limit = min(limit, cgroupMemory(cgroupMount, m.cgroups))
	var data unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_DATA, &data) == nil && data.Cur != unix.RLIM_INFINITY {
		others := max(dataSize(), mapped) - mapped // threads' stacks count too
		limit = min(limit, data.Cur-min(others, data.Cur))
	}
	return limit
}

// dataSize returns what counts against RLIMIT_DATA, or 0 if that is unknown.
func dataSize() uint64 {
	self, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, _ := self.NewStatus()
	return status.VmData
}

// cgroupMemory returns the lowest limit of the cgroups and those above them.
func cgroupMemory(mount string, groups []procfs.Cgroup) uint64 {
	limit := uint64(math.MaxUint64)
	var room [32]byte
	for _, dir := range cgroupDirs(mount, "memory", groups) {
		for _, name := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
			text, _ := rawcall.ReadFile(path.Join(dir, name), room[:])
			if n, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
				limit = min(limit, n)
			}
		}
	}
	return limit
}
