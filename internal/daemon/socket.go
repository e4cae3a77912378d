package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/pki"
)

// controlSocket is the local API's. It goes on listening while nobody serves it, so a client waits out an upgrade.
type controlSocket struct {
	fd   int
	file *os.File
	path string
	// shared says that another process has the socket too, and so it must not be removed.
	shared bool
	// server is the latest, and draining counts the earlier ones that still have a request.
	server   *http.Server
	draining sync.WaitGroup
}

func openControlSocket(c config.Control, id *pki.Identity) (*controlSocket, error) {
	listen := func() (*net.UnixListener, error) { return api.Listen(c.Socket) }
	if c.Socket == "" {
		listen = func() (*net.UnixListener, error) { return api.ListenDefault(api.Dirs(), id.Name()) }
	}
	l, err := listen()
	if err != nil {
		return nil, err
	}
	defer l.Close()
	raw, _ := l.SyscallConn() // it is open
	var fd int
	_ = raw.Control(func(own uintptr) { fd, err = unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0) })
	if err != nil {
		return nil, err
	}
	l.SetUnlinkOnClose(false)
	return &controlSocket{fd: fd, file: os.NewFile(uintptr(fd), "control.socket"), path: l.Addr().String()}, nil
}

func inheritControlSocket(fd int) (*controlSocket, error) {
	path := socketPathOf(fd)
	if path == "" {
		return nil, errors.New("no control socket was handed over")
	}
	return &controlSocket{fd: fd, file: os.NewFile(uintptr(fd), "control.socket"), path: path, shared: true}, nil
}

// socketPathOf returns "" for what is no Unix socket.
func socketPathOf(fd int) string {
	addr, _ := unix.Getsockname(fd)
	if local, ok := addr.(*unix.SockaddrUnix); ok {
		return local.Name
	}
	return ""
}

// serve accepts requests until ctx ends. Those already accepted may finish later.
func (s *controlSocket) serve(ctx context.Context, handler http.Handler) error {
	_ = unix.Listen(s.fd, unix.SOMAXCONN) // clients take the last process to call this for the daemon
	l, err := net.FileListener(s.file)
	if err == nil {
		s.drain()
		s.server = &http.Server{
			Handler:           handler,
			BaseContext:       func(net.Listener) context.Context { return ctx },
			ReadHeaderTimeout: api.DefaultTimeout,
		}
		defer context.AfterFunc(ctx, func() { _ = l.Close() })()
		err = s.server.Serve(l)
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("control.socket: %w", err)
}

// close waits for the requests that may still use the parts.
func (s *controlSocket) close() {
	if !s.shared {
		_ = os.Remove(s.path)
	}
	_ = s.file.Close()
	s.drain()
	s.draining.Wait()
}

// drain lets go of the latest server, and so of its parts, once its requests have ended.
func (s *controlSocket) drain() {
	if server := s.server; server != nil {
		s.draining.Go(func() {
			grace, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			_ = server.Shutdown(grace) // a client that will not read its answer cannot hold up the exit
			_ = server.Close()
		})
	}
}
