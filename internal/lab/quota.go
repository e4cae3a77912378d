package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
)

const cgroupMount = "/sys/fs/cgroup"

// quotaPeriod is the kernel's default for cpu.max, in microseconds.
const quotaPeriod = 100_000

// Throttle holds a daemon's process to a share of one core, as a container's CPU limit does, until lift is called.
func (d *Daemon) Throttle(share float64) (lift func() error, err error) {
	root, file, unlimited := cgroupRoot("cpu"), "cpu.max", "max"
	if root != cgroupMount {
		file, unlimited = "cpu.cfs_quota_us", "-1"
	}
	limit, err := d.confine(root, file, strconv.Itoa(int(share*quotaPeriod)))
	if err != nil {
		return nil, fmt.Errorf("hold %s to %v of a core: %w", d.Host.Name, share, err)
	}
	return func() error { return os.WriteFile(limit, []byte(unlimited), 0) }, nil
}

// ForbidNewThreads leaves a daemon's process only the threads that it has, as on a machine that has run out of them.
func (d *Daemon) ForbidNewThreads() error {
	if _, err := d.confine(cgroupRoot("pids"), "pids.max", "0"); err != nil {
		return fmt.Errorf("limit the threads of %s: %w", d.Host.Name, err)
	}
	return nil
}

// cgroupRoot returns the hierarchy that has a controller, in either version of cgroups.
func cgroupRoot(controller string) string {
	own := filepath.Join(cgroupMount, controller)
	if _, err := os.Stat(filepath.Join(own, "tasks")); err == nil {
		return own
	}
	return cgroupMount
}

// confine puts a daemon's process in a new cgroup with one limit, and returns that limit's path.
func (d *Daemon) confine(root, file, value string) (limit string, err error) {
	group, err := os.MkdirTemp(root, "lanelab-")
	if err != nil {
		return "", fmt.Errorf("make a cgroup: %w", err)
	}
	process := d.Process()
	d.Host.lab.onClose(func() error {
		process.Kill() // only an empty group can be removed
		return os.Remove(group)
	})
	write := func(name, value string) error { return os.WriteFile(filepath.Join(group, name), []byte(value), 0) }
	return filepath.Join(group, file), errors.Join(write(file, value), write("cgroup.procs", strconv.Itoa(process.Pid())))
}
