package upgrade

import (
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// maxRights is SCM_MAX_FD, the most descriptors that one write can carry.
const maxRights = 253

// line is the stream between the two processes, which can carry descriptors too. The kernel closes those that an earlier release does not ask for.
type line struct {
	*net.UnixConn
	// outgoing go with the next bytes written, and incoming have come with all reads so far.
	outgoing, incoming []int
}

// newLine takes over fd, which must be a Unix socket.
func newLine(fd int) (*line, error) {
	file := os.NewFile(uintptr(fd), "handover")
	defer file.Close()
	conn, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	return &line{UnixConn: conn.(*net.UnixConn)}, nil
}

// Write goes on without the descriptors if the kernel refuses them.
func (l *line) Write(b []byte) (int, error) {
	sent := 0
	for len(l.outgoing) > 0 && sent < len(b) {
		rights := l.outgoing[:min(len(l.outgoing), maxRights)]
		if _, _, err := l.WriteMsgUnix(b[sent:sent+1], unix.UnixRights(rights...), nil); err != nil {
			l.outgoing = nil
			break
		}
		l.outgoing, sent = l.outgoing[len(rights):], sent+1
	}
	n, err := l.UnixConn.Write(b[sent:])
	return sent + n, err
}

// Read takes what has come even after the deadline, which may have passed while this process was paused.
func (l *line) Read(b []byte) (int, error) {
	control := make([]byte, unix.CmsgSpace(4*maxRights))
	n, size, _, _, err := l.ReadMsgUnix(b, control)
	if errors.Is(err, os.ErrDeadlineExceeded) && l.hasUnread() {
		_ = l.SetReadDeadline(time.Time{}) // it is open
		n, size, _, _, err = l.ReadMsgUnix(b, control)
		_ = l.SetReadDeadline(time.Now())
	}
	if err != nil {
		return 0, err
	}
	messages, _ := unix.ParseSocketControlMessage(control[:size]) // the kernel wrote them
	for i := range messages {
		fds, _ := unix.ParseUnixRights(&messages[i])
		l.incoming = append(l.incoming, fds...)
	}
	return n, nil
}

func (l *line) hasUnread() bool {
	queued := 0
	raw, _ := l.SyscallConn() // it is open
	_ = raw.Control(func(fd uintptr) { queued, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	return queued > 0
}
