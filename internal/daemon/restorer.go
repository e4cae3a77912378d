package daemon

import (
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/tun"
)

// RestoreCommand is the hidden command that runs RunRestorer.
const RestoreCommand = "restore-device"

// The restorer's descriptors, and how long a daemon that stops waits for it.
const (
	restorerLineFD  = 3
	restorerQueueFD = 4
	restorerWait    = time.Second
)

// restorer is the daemon's end of a line to a small process that puts a persistent
// device right for its next user once the line closes, as it does even after SIGKILL.
type restorer struct{ line *os.File }

func startRestorer(device *tun.Device) (*restorer, error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	ours, theirs := os.NewFile(uintptr(ends[0]), "restorer"), os.NewFile(uintptr(ends[1]), "daemon")
	defer theirs.Close()
	// os/exec would make the queue blocking, for this process too.
	pid, err := syscall.ForkExec("/proc/self/exe", []string{os.Args[0], RestoreCommand}, &syscall.ProcAttr{
		Files: []uintptr{0, 1, 2, restorerLineFD: theirs.Fd(), restorerQueueFD: uintptr(device.Queues()[0].FD())},
	})
	if err != nil {
		_ = ours.Close()
		return nil, fmt.Errorf("after a crash, %s will keep offloads that Nebula cannot use: %w", device.Name(), err)
	}
	go func() { _, _ = unix.Wait4(pid, nil, 0, nil) }()
	return &restorer{ours}, nil
}

// finish sets the restorer off, and waits until it has let go of the device.
func (r *restorer) finish() {
	_ = r.line.SetDeadline(time.Now().Add(restorerWait))
	_, _ = r.line.Write([]byte{0})
	_, _ = io.Copy(io.Discard, r.line)
	_ = r.line.Close()
}

// RunRestorer is the whole life of the restorer.
func RunRestorer() error {
	// These reach every process of a terminal or a unit, and this one must go last.
	signal.Ignore(syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT)
	line := os.NewFile(restorerLineFD, "daemon")
	defer line.Close()
	_, _ = line.Read(make([]byte, 1))
	return tun.RestoreQueue(restorerQueueFD)
}
