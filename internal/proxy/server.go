// Package proxy joins a machine's programs to a netstack.Stack: by SOCKS5, an HTTP proxy, and ports that are mapped either way.
package proxy

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/config"
	"laneway/internal/netstack"
)

const (
	// requestTime is how long a client has to say what it wants.
	requestTime = 10 * time.Second
	// dialTime bounds a lookup and a connection together.
	dialTime = 20 * time.Second
)

// Server has the listeners. One goroutine at a time may call Reload and Close.
type Server struct {
	stack    *netstack.Stack
	names    names
	log      *slog.Logger
	password atomic.Pointer[string]
	open     map[service]io.Closer

	ctx     context.Context // ends with Close, and so does every connection
	stop    context.CancelFunc
	running sync.WaitGroup
}

// service is one listener, as the configuration has it.
type service struct {
	key string
	config.PortMap
}

const socksKey, httpKey, forwardKey, exposeKey = "userspace.socks5", "userspace.http_proxy", "userspace.forward", "userspace.expose"

// New returns a server with no listeners. lookUp finds the address of an overlay host's name.
func New(stack *netstack.Stack, lookUp func(context.Context, string) (netip.Addr, error), log *slog.Logger) *Server {
	s := &Server{stack: stack, names: names{lookUp: lookUp}, log: log, open: map[service]io.Closer{}}
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.password.Store(new(string))
	return s
}

// Reload opens and closes listeners to suit cfg. Their TCP connections carry on. One failure does not hold back the rest.
func (s *Server) Reload(cfg config.Userspace) error {
	s.password.Store(&cfg.Password)
	wanted := servicesOf(cfg)
	for old, listener := range s.open {
		if !slices.Contains(wanted, old) {
			_ = listener.Close() // nothing is written through it
			delete(s.open, old)
		}
	}
	var errs []error
	for _, w := range wanted {
		if s.open[w] != nil {
			continue
		}
		if listener, err := s.listen(w); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", w.key, err))
		} else {
			s.open[w] = listener
		}
	}
	return errors.Join(errs...)
}

func servicesOf(cfg config.Userspace) (all []service) {
	for key, addr := range map[string]netip.AddrPort{socksKey: cfg.SOCKS5, httpKey: cfg.HTTPProxy} {
		if addr.IsValid() {
			all = append(all, service{key, config.PortMap{From: addr}})
		}
	}
	for _, m := range cfg.Forward {
		all = append(all, service{forwardKey, m})
	}
	for _, m := range cfg.Expose {
		all = append(all, service{exposeKey, m})
	}
	return all
}

func (s *Server) listen(w service) (io.Closer, error) {
	switch {
	case w.key == socksKey:
		return s.listenTCP(w.From, s.serveSOCKS)
	case w.key == httpKey:
		return s.listenHTTP(w.From)
	case w.key == forwardKey && w.UDP:
		return s.forwardUDP(w.PortMap)
	case w.key == forwardKey:
		return s.forwardTCP(w.PortMap)
	case w.UDP:
		return s.exposeUDP(w.PortMap)
	default:
		return s.exposeTCP(w.PortMap)
	}
}

// Close resets every connection.
func (s *Server) Close() {
	_ = s.Reload(config.Userspace{Password: *s.password.Load()}) // it opens nothing
	s.stop()
	s.running.Wait()
}

func (s *Server) listenTCP(addr netip.AddrPort, handle func(*net.TCPConn)) (io.Closer, error) {
	l, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(addr))
	if err == nil {
		serve(s, l.AcceptTCP, handle)
	}
	return l, err
}

// Dial connects to a host of the overlay, by its name or address.
func (s *Server) Dial(ctx context.Context, to config.HostPort) (*netstack.Conn, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, dialTime, errNoAnswer)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	addr, err := s.names.resolve(ctx, to)
	var c *netstack.Conn
	if err == nil {
		c, err = s.stack.Dial(ctx, addr)
	}
	if err != nil {
		s.log.Info("Cannot connect for a program", "to", to.String(), "error", err)
		return nil, fmt.Errorf("%s: %w", to, err)
	}
	return c, nil
}

var errNoAnswer = errors.New("no answer: the host is down, or a firewall drops the call")

func (s *Server) dialUDP(to config.HostPort) (net.Conn, error) {
	addr, err := s.names.resolve(s.ctx, to)
	if err != nil {
		return nil, err
	}
	return s.stack.DialUDP(addr)
}

// admits takes any password if none is set.
func (s *Server) admits(password string) bool {
	want, got := sha256.Sum256([]byte(*s.password.Load())), sha256.Sum256([]byte(password))
	return !s.needsPassword() || subtle.ConstantTimeCompare(want[:], got[:]) == 1
}

func (s *Server) needsPassword() bool { return *s.password.Load() != "" }
