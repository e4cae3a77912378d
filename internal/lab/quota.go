package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

// quotaPeriod is the kernel's default for cpu.max, in microseconds.
const quotaPeriod = 100_000

// Throttle holds a daemon's process to a share of one core, as a container's CPU limit does, until lift is called.
// It works with either version of cgroups.
func (d *Daemon) Throttle(share float64) (lift func() error, err error) {
	root, file, unlimited := "/sys/fs/cgroup", "cpu.max", "max"
	if _, err := os.Stat(root + "/cpu/cpu.cfs_quota_us"); err == nil {
		root, file, unlimited = root+"/cpu", "cpu.cfs_quota_us", "-1"
	}
	group, err := os.MkdirTemp(root, "lanelab-")
	if err != nil {
		return nil, fmt.Errorf("a CPU quota needs a cgroup: %w", err)
	}
	process := d.Process()
	d.Host.lab.onClose(func() error {
		process.Kill() // only an empty group can be removed
		return os.Remove(group)
	})
	write := func(name, value string) error { return os.WriteFile(filepath.Join(group, name), []byte(value), 0) }
	if err := errors.Join(write(file, strconv.Itoa(int(share*quotaPeriod))), write("cgroup.procs", strconv.Itoa(process.Pid()))); err != nil {
		return nil, fmt.Errorf("hold %s to %v of a core: %w", d.Host.Name, share, err)
	}
	return func() error { return write(file, unlimited) }, nil
}
