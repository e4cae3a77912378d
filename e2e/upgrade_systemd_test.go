package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/lab"
)

// supervisor stands in for systemd's notification socket and its store of descriptors.
type supervisor struct {
	t      *testing.T
	socket *net.UnixConn
	stored *os.File
}

// await takes notifications until one has the given line.
func (s *supervisor) await(line string) {
	s.t.Helper()
	check(s.t, s.socket.SetReadDeadline(time.Now().Add(patience)))
	for text, control := make([]byte, 512), make([]byte, 64); ; {
		n, controlLen, _, _, err := s.socket.ReadMsgUnix(text, control)
		check(s.t, err)
		has := func(line string) bool { return strings.Contains("\n"+string(text[:n])+"\n", "\n"+line+"\n") }
		if has("FDSTOREREMOVE=1") && has("FDNAME=tun") && s.stored != nil {
			check(s.t, s.stored.Close())
			s.stored = nil
		} else if messages, _ := unix.ParseSocketControlMessage(control[:controlLen]); has("FDSTORE=1") && has("FDNAME=tun") {
			fds, err := unix.ParseUnixRights(&messages[0])
			check(s.t, err)
			s.stored = os.NewFile(uintptr(fds[0]), "stored")
		}
		if has(line) {
			return
		}
	}
}

func TestUnderSystemdTheDeviceOutlivesACrash(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "notify")
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: path})
	check(t, err)
	defer socket.Close()
	systemd, o := supervisor{t: t, socket: socket}, software(t, ours)
	o.Env = []string{"NOTIFY_SOCKET=" + path}
	_, n := newFleet(t, lab.Options{}, o, software(t, ours))
	a, b := n[0], n[1]
	systemd.await("READY=1")
	a.upgrade()
	systemd.await(fmt.Sprint("MAINPID=", a.Process().Pid()))

	routes := a.run("ip route")
	a.Kill()
	if after := a.run("ip route"); after != routes {
		t.Fatalf("after a crash the routes are\n%s", after)
	}
	cmd := exec.Command("sh", "-c", `LISTEN_PID=$$ LISTEN_FDS=1 LISTEN_FDNAMES=tun exec "$@"`, "sh", o.Binary, "-config", a.ConfigPath())
	cmd.Env, cmd.ExtraFiles = o.Env, []*os.File{systemd.stored}
	restarted, err := a.Host.Spawn(cmd, lab.Limits{})
	check(t, err)
	systemd.await("READY=1")
	a.reach(b, patience)
	if link := a.run("ip -d link show " + lab.TUN); strings.Contains(link, " numqueues 1 ") {
		t.Errorf("only the stored queue is in use: %s", link)
	}

	check(t, restarted.Signal(unix.SIGTERM))
	systemd.await("STOPPING=1")
	check(t, restarted.Wait())
	eventually(t, patience, func() error { // a child of another test may hold a copy for a moment
		if links := a.run("ip link"); strings.Contains(links, lab.TUN) {
			return fmt.Errorf("the device outlived a clean stop:\n%s", links)
		}
		return nil
	})
}
