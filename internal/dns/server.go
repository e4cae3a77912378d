// Package dns answers a lighthouse's DNS queries: the overlay addresses of the
// hosts that have connected to it, by the names in their certificates.
package dns

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"
	"golang.org/x/sys/unix"

	"laneway/internal/bound"
	"laneway/internal/config"
	"laneway/internal/handover"
	"laneway/internal/mono"
	"laneway/internal/pki"
)

const (
	maxTCPClients = 256
	tcpCloseTime  = 100 * time.Millisecond
	acceptPause   = 20 * time.Millisecond
)

// Server is a zone and, while lighthouse.serve_dns is set, the listener that
// serves it by UDP and TCP. It is safe for concurrent use.
type Server struct {
	log  *slog.Logger
	zone zone

	mu        sync.Mutex
	listener  *listener           // nil while not serving
	inherited *handover.DNSSocket // until the first Reload

	storing sync.Mutex
	stored  atomic.Uint64 // the changes of the zone that the disk has
}

type listener struct {
	configured config.HostPort
	udp, tcp   *running // tcp is nil if its port was taken
}

type running struct {
	*dns.Server
	done chan struct{}
}

// NewServer returns a Server that does nothing until SetHost or Reload.
func NewServer(log *slog.Logger) *Server {
	return &Server{log: log}
}

// SetHost has a lighthouse keep names from here on, even while DNS is off, so that turning it on finds them.
func (s *Server) SetHost(cfg *config.Config, id *pki.Identity) {
	if cfg.Lighthouse.AmLighthouse {
		s.zone.setSelf(id, cfg.Lighthouse.DNSSuffix)
	}
}

// Reload starts, moves or stops the listener to match cfg. If it cannot listen,
// the Server stays silent until a later Reload succeeds.
func (s *Server) Reload(cfg *config.Config, id *pki.Identity) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.SetHost(cfg, id)
	c := &cfg.Lighthouse
	wanted := c.AmLighthouse && c.ServeDNS
	if wanted && s.listener != nil && s.listener.configured == c.DNS && s.listener.tcp != nil {
		return nil
	}
	if !wanted {
		s.stop()
		return nil
	}
	if err := s.start(c.DNS); err != nil {
		return fmt.Errorf("lighthouse.dns: %w", err)
	}
	return nil
}

func (s *Server) start(addr config.HostPort) error {
	conn, err := s.replaceSocket(addr)
	if err != nil {
		return err
	}
	l := &listener{configured: addr}
	if l.udp, err = s.run(&dns.Server{PacketConn: conn}); err != nil {
		conn.Close()
		return err
	}
	s.listener = l
	s.log.Info("Serving DNS", "address", conn.LocalAddr().String())
	stream, err := net.Listen("tcp", addr.String())
	if err != nil {
		return fmt.Errorf("serving UDP alone: %w", err)
	}
	if l.tcp, err = s.run(&dns.Server{Listener: netutil.LimitListener(pausingListener{stream}, maxTCPClients)}); err != nil {
		stream.Close()
	}
	return err
}

// pausingListener waits after a failure, such as a lack of descriptors. miekg/dns would try again at once, and so take a core.
type pausingListener struct{ net.Listener }

func (l pausingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil && !errors.Is(err, net.ErrClosed) {
		time.Sleep(acceptPause)
	}
	return conn, err
}

// run returns once a server has started, since Shutdown fails on one that has not.
func (s *Server) run(server *dns.Server) (*running, error) {
	r := &running{server, make(chan struct{})}
	started := make(chan error, 2)
	server.Handler, server.NotifyStartedFunc = dns.HandlerFunc(s.serve), func() { started <- nil }
	go func() {
		defer close(r.done)
		err := server.ActivateAndServe()
		if err != nil {
			s.log.Error("DNS has stopped", "error", err)
		}
		started <- err
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return r, nil
}

func (s *Server) stop() {
	if s.inherited != nil {
		_ = unix.Close(s.inherited.FD)
		s.inherited = nil
	}
	if l := s.listener; l != nil {
		_ = l.udp.Shutdown() // It fails only if the server has already stopped.
		if l.tcp != nil {
			// A client that reads no answers must not hold up a reload or an upgrade.
			ctx, cancel := context.WithTimeout(context.Background(), tcpCloseTime)
			defer cancel()
			_ = l.tcp.ShutdownContext(ctx)
		}
		<-l.udp.done // by when its socket is closed
		s.listener = nil
	}
}

// Close stops the listener and waits for it.
func (s *Server) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stop()
}

// Addr returns the listener's address, or the zero value if there is none.
func (s *Server) Addr() netip.AddrPort {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listener == nil {
		return netip.AddrPort{}
	}
	return s.listener.udp.PacketConn.LocalAddr().(*net.UDPAddr).AddrPort()
}

// PeerUp records a connected peer. Of two with one name, the newer certificate wins.
func (s *Server) PeerUp(peer *pki.Peer) { s.zone.up(peer, mono.Now()) }

// PeerDown withdraws a peer's certificate. Its name goes on resolving for a week.
func (s *Server) PeerDown(peer *pki.Peer) { s.zone.down(peer, mono.Now()) }

// WeighRivals asks of each connected host that shares its name whether it has stopped answering. One that has gives way to the others.
// An error leaves the rest as they were.
func (s *Server) WeighRivals(isSilent func(*pki.Peer) (bool, error)) {
	s.zone.weigh(s.zone.rivals(), isSilent)
}

// HasRivals reports whether WeighRivals may have anything to weigh.
func (s *Server) HasRivals() bool {
	s.zone.mu.RLock()
	defer s.zone.mu.RUnlock()
	return len(s.zone.shared) > 0
}

// WeighNamesakes is WeighRivals for the name of a peer that has just come up.
func (s *Server) WeighNamesakes(peer *pki.Peer, isSilent func(*pki.Peer) (bool, error)) {
	s.zone.weigh(s.zone.namesakes(peer), isSilent)
}

// Sweep forgets the names of hosts that left long ago.
func (s *Server) Sweep(now mono.Time) { s.zone.sweep(now) }

// Overflows counts the names that were forgotten sooner, to make room.
func (s *Server) Overflows() *bound.Counts { return &s.zone.overflows }

// Lookup returns the first address of the host that has a name, or the zero Addr. A lighthouse knows it even while it serves no DNS.
func (s *Server) Lookup(name string) netip.Addr {
	s.zone.mu.RLock()
	defer s.zone.mu.RUnlock()
	if name = queryName(name); name != "" {
		if addrs := s.zone.resolve(name); len(addrs) > 0 {
			return addrs[0]
		}
	}
	return netip.Addr{}
}

// Names returns how many names are held, some of which may no longer resolve.
func (s *Server) Names() int {
	s.zone.mu.RLock()
	defer s.zone.mu.RUnlock()
	return len(s.zone.names)
}

func (s *Server) serve(w dns.ResponseWriter, query *dns.Msg) {
	client := w.RemoteAddr().(interface{ AddrPort() netip.AddrPort }).AddrPort().Addr().Unmap()
	if err := w.WriteMsg(s.zone.answer(query, client)); err != nil {
		s.log.Debug("Cannot answer a DNS query", "client", client, "error", err)
	}
}
