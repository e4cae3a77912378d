package netns

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// ReceiveOn turns on RPS, over the given CPUs. Without it a veth hands each packet to the CPU that
// happened to send or dequeue it, and two CPUs can pass each other.
func (d Device) ReceiveOn(cpus []int) error {
	return d.Do(func(netlink.Link) error {
		// sysfs shows the devices of whoever mounted it. This mount is attached
		// nowhere, and ends with its descriptor.
		fs, err := unix.Fsopen("sysfs", unix.FSOPEN_CLOEXEC)
		if err != nil {
			return fmt.Errorf("open sysfs: %w", err)
		}
		defer unix.Close(fs)
		if err := unix.FsconfigCreate(fs); err != nil {
			return fmt.Errorf("create sysfs: %w", err)
		}
		root, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, 0)
		if err != nil {
			return fmt.Errorf("mount sysfs: %w", err)
		}
		defer unix.Close(root)
		queues, err := filepath.Glob(fmt.Sprintf("/proc/self/fd/%d/class/net/%s/queues/rx-*/rps_cpus", root, d.Name))
		if len(queues) == 0 {
			return errors.Join(errors.New("the kernel has no RPS"), err)
		}
		for _, path := range queues {
			err = errors.Join(err, os.WriteFile(path, []byte(CPUMask(cpus)), 0))
		}
		return err
	})
}

// CPUs lists the processors that this process may use.
func CPUs() []int {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(unix.Getpid(), &set) // cannot fail for our own process
	cpus := make([]int, 0, set.Count())
	for cpu := 0; len(cpus) < cap(cpus); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// Confine moves this whole process to some processors. A lab built after that does its routing there too.
func Confine(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := eachThread(func(id int) error { return unix.SchedSetaffinity(id, &set) }); err != nil {
		return fmt.Errorf("confine the lab to CPUs %v: %w", cpus, err)
	}
	return nil
}

// Nice returns this process's nice value.
func Nice() int {
	raw, _ := unix.Getpriority(unix.PRIO_PROCESS, unix.Getpid()) // cannot fail for our own process
	return 20 - raw
}

// SetNice gives this whole process a nice value.
func SetNice(nice int) error {
	if err := eachThread(func(id int) error { return unix.Setpriority(unix.PRIO_PROCESS, id, nice) }); err != nil {
		return fmt.Errorf("set the lab's nice value to %d: %w", nice, err)
	}
	return nil
}

// eachThread passes over those that end meanwhile.
func eachThread(do func(id int) error) error {
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name()) // the kernel names them by number
		if err := do(id); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return err
}

// CPUMask formats ascending CPU numbers as sysfs wants: 32-bit words, highest first.
func CPUMask(cpus []int) string {
	words := make([]uint32, cpus[len(cpus)-1]/32+1)
	for _, cpu := range cpus {
		words[len(words)-1-cpu/32] |= 1 << (cpu % 32)
	}
	parts := make([]string, len(words))
	for i, w := range words {
		parts[i] = fmt.Sprintf("%x", w)
	}
	return strings.Join(parts, ",")
}

// segment makes the kernel cut every super-packet that leaves link. A veth
// offers its peer's GRO only what comes from a device without TSO.
func segment(link netlink.Link) error {
	return cmp.Or(netlink.LinkSetGSOMaxSegs(link, 1), ethtoolSet(link, unix.ETHTOOL_STSO, 0))
}

func rejoin(link netlink.Link) error { return ethtoolSet(link, unix.ETHTOOL_SGRO, 1) }

func ethtoolSet(link netlink.Link, command, value uint32) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	request := struct {
		name [unix.IFNAMSIZ]byte
		data *[2]uint32
		_    [16]byte
	}{data: &[2]uint32{command, value}}
	copy(request.name[:], link.Attrs().Name)
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return fmt.Errorf("ethtool command %#x: %w", command, errno)
	}
	return nil
}
