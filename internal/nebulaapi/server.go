package nebulaapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"laneway/internal/config"
	"laneway/internal/logging"
)

const (
	// maxClients bounds each socket's connections. Any more wait to be accepted.
	maxClients = 64
	// clientTimeout is how long a client may take to send its request, or to read the answer.
	clientTimeout = 10 * time.Second
	// grace is how long a socket that closes waits for the requests under way.
	grace = 250 * time.Millisecond
)

// Server keeps the two sockets as the configuration has them. Its methods belong to one goroutine.
type Server struct {
	host          Host
	log           *logging.Logger
	defaultSocket string

	controlSocket, infoSocket endpoint
}

// endpoint is a socket that is served, or zero.
type endpoint struct {
	config config.LocalSocket
	stop   func()
}

// NewServer returns a Server with no socket open. defaultSocket is what DefaultFor has returned.
func NewServer(host Host, log *logging.Logger, defaultSocket string) *Server {
	return &Server{host: host, log: log, defaultSocket: defaultSocket}
}

// Reload opens, moves or closes the sockets, and tries again any that it could not open before.
func (s *Server) Reload(c config.LocalAPI) error {
	asked := c.Control.Path != "" || c.Control.Group != ""
	c.Control.Path = cmp.Or(c.Control.Path, s.defaultSocket)
	c.Control.Enabled = c.Control.Enabled && (asked || s.defaultSocket != "")
	s.controlSocket.closeUnless(c.Control)
	s.infoSocket.closeUnless(c.Info)

	err := s.open(&s.controlSocket, "local_api.control", c.Control, s.startControl)
	if err != nil && !asked { // which is no fault, as only one daemon of a machine can have the default
		s.log.Info("Not serving 'ctl' at its default path. To have it, set local_api.control.socket", "reason", err)
		err = nil
	}
	return errors.Join(err, s.open(&s.infoSocket, "local_api.info", c.Info, s.startInfo))
}

// Close removes the sockets. Their directories stay, since a container that has one mounted would not see its successor.
func (s *Server) Close() {
	_ = s.Reload(config.LocalAPI{}) // only opening can fail
}

func (e *endpoint) closeUnless(c config.LocalSocket) {
	if e.stop != nil && e.config != c {
		e.stop()
		*e = endpoint{}
	}
}

func (s *Server) open(e *endpoint, key string, c config.LocalSocket, start func(net.Listener) (stop func())) error {
	if e.stop != nil || !c.Enabled {
		return nil
	}
	l, err := s.listen(c)
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	*e = endpoint{c, start(netutil.LimitListener(l, maxClients))}
	return nil
}

func (s *Server) startInfo(l net.Listener) (stop func()) {
	server := &http.Server{
		Handler: http.HandlerFunc(s.serveInfo), MaxHeaderBytes: maxRequest,
		ReadTimeout: clientTimeout, WriteTimeout: clientTimeout,
	}
	server.SetKeepAlivesEnabled(false)  // or idle clients would hold all of maxClients
	go func() { _ = server.Serve(l) }() // it ends when l closes
	return func() {
		_ = l.Close() // which Shutdown would not do before Serve has begun
		ctx, cancel := context.WithTimeout(context.Background(), grace)
		defer cancel()
		_ = server.Shutdown(ctx)
		_ = server.Close()
	}
}

func (s *Server) startControl(l net.Listener) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		var clients sync.WaitGroup
		defer clients.Wait()
		for {
			switch conn, err := l.Accept(); {
			case err == nil:
				clients.Go(func() { s.serveControl(ctx, conn) })
			case errors.Is(err, net.ErrClosed):
				return
			default: // descriptors or memory have run out
				time.Sleep(grace)
			}
		}
	}()
	// Connections are left open, since the reload that closes the socket may have come by one.
	return func() {
		_ = l.Close()
		defer time.AfterFunc(grace, cancel).Stop()
		<-ctx.Done()
	}
}

// serveControl ignores the connection's errors: they mean that the client has left.
func (s *Server) serveControl(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	_ = conn.SetReadDeadline(time.Now().Add(clientTimeout))
	res := s.answer(ctx, conn)
	_ = conn.SetWriteDeadline(time.Now().Add(clientTimeout))
	_ = json.NewEncoder(conn).Encode(res)
}
