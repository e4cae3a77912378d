package traffic

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ErrCorrupt says that a file arrived with a wrong byte.
var ErrCorrupt = errors.New("a byte is wrong")

// redial is how often a Session tries to connect while its host has no route to the server.
const redial = 20 * time.Millisecond

// Session is a lasting connection to a Server, which moves one checked file after another. It holds no thread,
// so a process can have thousands.
type Session struct {
	// Received counts the bytes that Get has checked. Any goroutine may read it.
	Received atomic.Int64

	socket  int      // until Connect
	conn    *os.File // from then on
	release func() bool
}

// Sessions makes IPv4 sockets in the endpoint's namespace. The caller must close each.
func (e Endpoint) Sessions(n int, congestion string) (sessions []*Session, err error) {
	err = e.do(func() error {
		for range n {
			fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
			if err != nil {
				return err
			}
			sessions = append(sessions, &Session{socket: fd})
			if err := errors.Join(
				unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, congestion),
				unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
			); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		for _, s := range sessions {
			s.Close()
		}
		return nil, fmt.Errorf("make a socket with %s: %w", congestion, err)
	}
	return sessions, nil
}

// Connect waits for a route, and begins the connection. Once ctx ends, whatever the session is doing fails.
func (s *Session) Connect(ctx context.Context, server netip.AddrPort) error {
	to := &unix.SockaddrInet4{Addr: server.Addr().As4(), Port: int(server.Port())}
	err := unix.Connect(s.socket, to)
	for errors.Is(err, unix.EHOSTUNREACH) && Sleep(ctx, redial) {
		err = unix.Connect(s.socket, to)
	}
	if !errors.Is(err, unix.EINPROGRESS) {
		return fmt.Errorf("connect to %v: %w", server, err)
	}
	s.conn = os.NewFile(uintptr(s.socket), "to "+server.String())
	s.release = context.AfterFunc(ctx, func() { _ = s.conn.SetDeadline(time.Now()) }) // fails only once closed
	return nil
}

// Close ends the session, whether or not it has connected.
func (s *Session) Close() {
	if s.conn == nil {
		socket(s.socket).close()
		return
	}
	s.release()
	_ = s.conn.Close()
}

// Wait is the longest that a file's receiver waited for a byte. It Began so long after the file did, with so many bytes Received.
type Wait struct {
	Length, Began time.Duration
	Received      int64
}

// Longer returns the longer of two.
func (w Wait) Longer(other Wait) Wait {
	if other.Length > w.Length {
		return other
	}
	return w
}

// receipt answers a put.
type receipt struct {
	Corrupt bool
	Stall   Wait
}

// Get fetches and checks a file. It returns the longest wait for a byte, the first included.
func (s *Session) Get(seed uint64, size int64) (stall Wait, err error) {
	asked := time.Now()
	if err := s.ask(request{get, seed, size}); err != nil {
		return Wait{Length: time.Since(asked)}, err
	}
	return receiveFile(s.conn, seed, size, asked, &s.Received)
}

// Put sends a file, and waits until the server has checked it. It returns the server's longest wait for a byte, or
// the wait for the connection if that was longer.
func (s *Session) Put(seed uint64, size int64) (stall Wait, err error) {
	asked := time.Now()
	err = s.ask(request{put, seed, size})
	stall.Length = time.Since(asked)
	if err == nil {
		err = sendFile(s.conn, seed, size)
	}
	if err != nil {
		return stall, err
	}
	theirs, err := s.awaitReceipt()
	return stall.Longer(theirs), err
}

func (s *Session) ask(req request) error { return binary.Write(s.conn, binary.BigEndian, req) }

func (s *Session) awaitReceipt() (stall Wait, err error) {
	var r receipt
	err = binary.Read(s.conn, binary.BigEndian, &r)
	if r.Corrupt {
		err = ErrCorrupt
	}
	return r.Stall, err
}

// Sending is what one end's kernel has counted of its sending.
type Sending struct {
	Busy time.Duration // it had bytes to send, or unacknowledged
	// Limited is the part of Busy in which the receiver's window or its own buffer held it back.
	Limited          time.Duration
	Segments, Resent uint32
}

// Sent returns the client's count.
func (s *Session) Sent() (Sending, error) { return sending(s.conn) }

// Served asks the server for its count.
func (s *Session) Served() (theirs Sending, err error) {
	if err := s.ask(request{Kind: tell}); err != nil {
		return theirs, err
	}
	err = binary.Read(s.conn, binary.BigEndian, &theirs)
	return theirs, err
}

func sending(c syscall.Conn) (counted Sending, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return counted, err
	}
	err = control(raw, func(s socket) error {
		info, err := unix.GetsockoptTCPInfo(int(s), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			counted = Sending{
				Busy: time.Duration(info.Busy_time) * time.Microsecond, Limited: time.Duration(info.Rwnd_limited+info.Sndbuf_limited) * time.Microsecond,
				Segments: info.Data_segs_out, Resent: info.Total_retrans,
			}
		}
		return err
	})
	return counted, err
}

// stream is a connection in Go's poller.
type stream interface {
	io.Writer
	syscall.Conn
}

func answerSession(c stream, req request) error {
	switch req.Kind {
	case get:
		return sendFile(c, req.Seed, req.Size)
	case put:
		stall, err := receiveFile(c, req.Seed, req.Size, time.Now(), new(atomic.Int64))
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		return binary.Write(c, binary.BigEndian, receipt{Corrupt: err != nil, Stall: stall})
	case tell:
		counted, err := sending(c)
		return errors.Join(err, binary.Write(c, binary.BigEndian, counted))
	default:
		return fmt.Errorf("a request of kind %d in a session", req.Kind)
	}
}

func sendFile(c io.Writer, seed uint64, size int64) error {
	for sent := int64(0); sent < size; {
		n, err := c.Write(pattern()[phase(seed, sent):][:min(maxChunk, size-sent)])
		if err != nil {
			return err
		}
		sent += int64(n)
	}
	return nil
}

// receiveFile reads a whole file even if a byte is wrong. It holds a buffer only while the socket has something.
func receiveFile(c syscall.Conn, seed uint64, size int64, began time.Time, total *atomic.Int64) (stall Wait, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return stall, err
	}
	var got int64
	last := began
	var wrong error
	waitErr := raw.Read(func(fd uintptr) (done bool) {
		buf := readBuffers.Get().(*[128 << 10]byte)
		defer readBuffers.Put(buf)
		for got < size {
			n, readErr := unix.Read(int(fd), buf[:min(int64(len(buf)), size-got)])
			if errors.Is(readErr, unix.EAGAIN) {
				return false
			}
			if n <= 0 {
				err = errors.Join(io.ErrUnexpectedEOF, readErr)
				break
			}
			if firstWrong(seed, got, buf[:n]) >= 0 {
				wrong = ErrCorrupt
			}
			now := time.Now()
			got, stall, last = got+int64(n), stall.Longer(Wait{now.Sub(last), last.Sub(began), got}), now
			total.Add(int64(n))
		}
		return true
	})
	return stall.Longer(Wait{time.Since(last), last.Sub(began), got}), errors.Join(wrong, waitErr, err)
}
