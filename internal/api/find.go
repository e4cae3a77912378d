package api

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

// maxListed bounds the sockets named in an error.
const maxListed = 10

// askTime is how long each of several sockets has to show what it serves.
const askTime = time.Second

// nebulaSocket matches the usual paths of local_api. Under a unit that was written for Nebula, ours is beside them.
var nebulaSocket = regexp.MustCompile(`/nebula/(ctl|info)\.sock$`)

// socketsIn lists the control sockets in dirs, and the directories that are closed to this user.
func socketsIn(dirs []string) (sockets, closed []string) {
	for _, dir := range slices.Compact(slices.Sorted(slices.Values(dirs))) {
		if plantable(dir) {
			continue
		}
		entries, err := os.ReadDir(dir)
		if errors.Is(err, fs.ErrPermission) {
			closed = append(closed, dir)
		}
		for _, entry := range entries {
			path := filepath.Join(dir, entry.Name())
			if entry.Type() == fs.ModeSocket && !nebulaSocket.MatchString(path) {
				sockets = append(sockets, path)
			}
		}
	}
	return sockets, closed
}

// Daemons returns the process IDs of those that run from dirs, in the caller's network namespace.
func Daemons(dirs []string) (pids []int) {
	sockets, _ := socketsIn(dirs)
	for _, path := range sockets {
		if pid, ok := DaemonAt(path); ok {
			pids = append(pids, pid)
		}
	}
	return pids
}

// DaemonAt returns the process that holds a socket, if one in the caller's network namespace does.
func DaemonAt(socket string) (pid int, ok bool) {
	pid, live := probe(socket)
	return pid, live && sameNetwork(pid)
}

// Find returns the socket of the one daemon running from dirs or, of several,
// the one in the caller's network namespace.
func Find(dirs []string) (string, error) {
	var live, near []string
	sockets, closed := socketsIn(dirs)
	for _, path := range sockets {
		if pid, ok := probe(path); ok {
			if live = append(live, path); sameNetwork(pid) {
				near = append(near, path)
			}
		}
	}
	if len(live) > 1 {
		live = withoutOtherServices(live)
		near = slices.DeleteFunc(near, func(path string) bool { return !slices.Contains(live, path) })
	}
	switch {
	case len(live) == 1:
		return live[0], nil
	case len(near) == 1:
		return near[0], nil
	case len(live) > 1:
		return "", fmt.Errorf("%d daemons are running, so choose one with --socket, such as %s",
			len(live), strings.Join(live[:min(len(live), maxListed)], ", "))
	case len(closed) > 0:
		return "", fmt.Errorf("%w: the daemon's socket is in %s, which is closed to this user, so try sudo", fs.ErrPermission, closed[0])
	}
	return "", fmt.Errorf("%w with a socket in %s; if control.socket is set, pass it as --socket",
		ErrNotRunning, strings.Join(dirs, " or "))
}

// withoutOtherServices drops the sockets that answer, but not as this API does, such as those of local_api.
func withoutOtherServices(paths []string) []string {
	var all sync.WaitGroup
	for i, path := range paths {
		all.Go(func() {
			if isOtherService(path) {
				paths[i] = ""
			}
		})
	}
	all.Wait()
	return slices.DeleteFunc(paths, func(path string) bool { return path == "" })
}

// isOtherService is false of a silent socket, which may be a frozen daemon's.
func isOtherService(path string) bool {
	conn, err := net.Dial("unix", path)
	if err != nil {
		return false
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(askTime))
	_, _ = io.WriteString(conn, "GET /v1/status?no_peers=true HTTP/1.0\r\n\r\n") // a failure shows in the read
	answer := bufio.NewReader(conn)
	if _, err := answer.Peek(1); err != nil {
		return false
	}
	reply, err := http.ReadResponse(answer, nil)
	if err != nil {
		return true
	}
	defer reply.Body.Close()
	return reply.StatusCode == http.StatusNotFound
}

// plantable reports whether any user could have made dir, as under /tmp, and it is not ours alone.
func plantable(dir string) bool {
	parent, err := os.Stat(filepath.Dir(dir))
	return err == nil && parent.Mode().Perm()&0o002 != 0 && checkPrivate(dir) != nil
}

func sameNetwork(pid int) bool {
	ours, _ := os.Readlink("/proc/self/ns/net")
	theirs, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", pid))
	return err == nil && ours == theirs
}
