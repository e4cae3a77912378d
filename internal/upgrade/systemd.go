package upgrade

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// storeName is the device's name in systemd's descriptor store.
	storeName = "tun"
	// firstStoredFD is SD_LISTEN_FDS_START.
	firstStoredFD = 3
	notifySocket  = "NOTIFY_SOCKET"
)

// StoredQueue returns the queue that systemd has kept since a crash, if there is one.
func StoredQueue() (fd int, ok bool) {
	i := slices.Index(strings.Split(os.Getenv("LISTEN_FDNAMES"), ":"), storeName)
	if i < 0 || os.Getenv("LISTEN_PID") != strconv.Itoa(os.Getpid()) {
		return 0, false
	}
	unix.CloseOnExec(firstStoredFD + i)
	return firstStoredFD + i, true
}

// StoreQueue has systemd hold a queue, in place of any other, so that the device and its routes outlive a crash.
func StoreQueue(fd int) error {
	return cmp.Or(Notify(DropQueue), notify("FDSTORE=1\nFDPOLL=0\nFDNAME="+storeName, unix.UnixRights(fd)))
}

// DropQueue is the state that undoes StoreQueue.
const DropQueue = "FDSTOREREMOVE=1\nFDNAME=" + storeName

// Notify sends a state to systemd, if that started the daemon.
func Notify(state string) error { return notify(state, nil) }

// supervised reports whether systemd, or something that speaks its protocol, started the daemon.
func supervised() bool { return os.Getenv(notifySocket) != "" }

// notify is sd_pid_notify_with_fds.
func notify(state string, rights []byte) error {
	path := os.Getenv(notifySocket)
	if path == "" {
		return nil
	}
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		defer unix.Close(fd)
		err = unix.Sendmsg(fd, []byte(state), rights, &unix.SockaddrUnix{Name: path}, 0)
	}
	if err != nil {
		return fmt.Errorf("notify systemd: %w", err)
	}
	return nil
}
