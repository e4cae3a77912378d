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
	files  []string
	listed time.Time
}

// Limit returns how much Go's runtime may have, given what it has mapped: the least that the machine, the cgroups and RLIMIT_DATA allow.
func (m *Memory) Limit(mapped uint64) uint64 {
	limit := uint64(math.MaxUint64)
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) == nil {
		limit = uint64(machine.Totalram) * uint64(machine.Unit) //nolint:unconvert // it has 32 bits on some machines
	}
	if time.Since(m.listed) >= cgroupsLife {
		m.files, m.listed = limitFiles(cgroupMount, ownCgroups()), time.Now()
	}
	limit = min(limit, lowestLimit(m.files))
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

// limitFiles lists where the cgroups, and those above them, may have a limit. A file can appear later, as its controller is enabled.
func limitFiles(mount string, groups []procfs.Cgroup) (files []string) {
	for _, g := range groups {
		names := []string{"memory.max", "memory.high"}
		if g.HierarchyID != 0 {
			names = []string{"memory.limit_in_bytes"}
		}
		for _, dir := range cgroupDirs(mount, "memory", []procfs.Cgroup{g}) {
			for _, name := range names {
				files = append(files, path.Join(dir, name))
			}
		}
	}
	return files
}

func lowestLimit(files []string) uint64 {
	limit := uint64(math.MaxUint64)
	var room [32]byte
	for _, file := range files {
		text, _ := rawcall.ReadFile(file, room[:])
		if n, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limit = min(limit, n)
		}
	}
	return limit
}
