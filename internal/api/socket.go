package api

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	systemDir = "/run/laneway"
	// maxPath is what fits a sockaddr_un.
	maxPath = 107
	// maxName leaves room in maxPath for the directory.
	maxName = 40
)

var (
	errInUse   = errors.New("another daemon is using it")
	unsafeName = regexp.MustCompile(`[^A-Za-z0-9_.-]|^[.-]`)
)

// Dirs lists where default sockets live. A daemon takes the first that it can
// have to itself, and a client searches them all.
func Dirs() []string {
	var dirs []string
	if dir, _, _ := strings.Cut(os.Getenv("RUNTIME_DIRECTORY"), ":"); dir != "" {
		dirs = append(dirs, dir)
	}
	dirs = append(dirs, systemDir)
	if dir := os.Getenv("XDG_RUNTIME_DIR"); dir != "" {
		dirs = append(dirs, filepath.Join(dir, "laneway"))
	}
	return append(dirs, "/tmp/laneway-"+strconv.Itoa(os.Geteuid()))
}

// ListenDefault opens NAME.sock in the first usable directory, or NAME-2.sock
// and so on while running daemons hold the earlier names.
func ListenDefault(dirs []string, name string) (*net.UnixListener, error) {
	name = unsafeName.ReplaceAllString(name, "_")
	name = name[:min(len(name), maxName)]
	var failures []error
	for _, dir := range dirs {
		err := claimDir(dir)
		if err == nil {
			var l *net.UnixListener
			l, err = Listen(filepath.Join(dir, name+".sock"))
			for n := 2; errors.Is(err, errInUse); n++ {
				l, err = Listen(filepath.Join(dir, fmt.Sprintf("%s-%d.sock", name, n)))
			}
			if err == nil {
				return l, nil
			}
		}
		failures = append(failures, err)
	}
	return nil, fmt.Errorf("no default directory is usable, so name a path: %w", errors.Join(failures...))
}

// claimDir refuses a directory in which another user could swap our socket for theirs.
func claimDir(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return checkPrivate(dir)
}

func checkPrivate(dir string) error {
	var st unix.Stat_t
	if err := unix.Lstat(dir, &st); err != nil {
		return &fs.PathError{Op: "lstat", Path: dir, Err: err}
	}
	if st.Mode&unix.S_IFMT != unix.S_IFDIR || int(st.Uid) != os.Geteuid() || st.Mode&0o022 != 0 {
		return fmt.Errorf("%s is not a directory that only this user can write to", dir)
	}
	return nil
}

// Listen opens a control socket that only its owner can connect to. It replaces
// a socket that a dead daemon left, but never a live one or another kind of file.
// Closing the listener removes the socket.
func Listen(path string) (*net.UnixListener, error) {
	if len(path) > maxPath {
		return nil, fmt.Errorf("%s: a socket's path can be at most %d bytes long", path, maxPath)
	}
	if strings.HasPrefix(path, "@") {
		return nil, fmt.Errorf("%s: an abstract socket would be open to every user", path)
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	// A socket that is bound but not yet listening looks stale. So any number of daemons may bind at once, but none while one removes.
	if err := lock(dir, unix.LOCK_SH); err != nil {
		return nil, err
	}
	if l, err := bind(path); !errors.Is(err, unix.EADDRINUSE) {
		return l, err
	}
	if err := lock(dir, unix.LOCK_EX); err != nil {
		return nil, err
	}
	if err := removeStale(path); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return bind(path)
}

func bind(path string) (*net.UnixListener, error) {
	// Linux gives the file the mode that the socket had before bind, so it is never open to others.
	config := net.ListenConfig{Control: func(_, _ string, c syscall.RawConn) error {
		var chmod error
		err := c.Control(func(fd uintptr) { chmod = unix.Fchmod(int(fd), 0o600) })
		return errors.Join(err, chmod)
	}}
	l, err := config.Listen(context.Background(), "unix", path)
	if err != nil {
		return nil, err
	}
	return l.(*net.UnixListener), nil
}

// lock does not wait for long, since anyone who can read a directory can hold its lock.
func lock(dir *os.File, how int) error {
	for deadline := time.Now().Add(DefaultTimeout); ; time.Sleep(time.Millisecond) {
		err := unix.Flock(int(dir.Fd()), how|unix.LOCK_NB)
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(deadline) {
			return &fs.PathError{Op: "lock", Path: dir.Name(), Err: err}
		}
	}
}

func removeStale(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return errors.New("it exists and is not a socket")
	}
	if _, live := probe(path); live {
		return errInUse
	}
	return os.Remove(path)
}

// probe reports whether something holds a socket, and its process ID if that can be learnt.
// A frozen daemon counts as live: the kernel accepts for it.
func probe(path string) (pid int, live bool) {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, true
	}
	defer unix.Close(fd)
	if err := unix.Connect(fd, &unix.SockaddrUnix{Name: path}); err != nil {
		return 0, !errors.Is(err, unix.ECONNREFUSED) && !errors.Is(err, unix.ENOENT)
	}
	cred, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, true
	}
	return int(cred.Pid), true
}
