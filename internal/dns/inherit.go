package dns

import (
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/handover"
	"laneway/internal/mono"
)

// Save lists the names for the process that replaces this one, as if every host had left by now.
func (s *Server) Save(now mono.Time) []handover.Name {
	z := &s.zone
	z.mu.RLock()
	defer z.mu.RUnlock()
	saved := make([]handover.Name, 0, len(z.names))
	for e := z.departed.Front(); e != nil; e = e.Next() {
		r := e.Value.(*record)
		saved = append(saved, r.save(r.expires.Sub(now)))
	}
	for _, r := range z.names {
		if r.place == nil {
			saved = append(saved, r.save(nameLifetime))
		}
	}
	return saved
}

func (r *record) save(left time.Duration) handover.Name {
	return handover.Name{Name: r.name, Addrs: r.addrs, Left: left, Fingerprint: r.fingerprint, NotAfter: r.notAfter}
}

// Inherit takes what Save gave. It comes after SetHost, and before PeerUp tells of the hosts whose tunnels were inherited.
func (s *Server) Inherit(saved []handover.Name, now mono.Time) {
	z := &s.zone
	z.mu.Lock()
	defer z.mu.Unlock()
	for _, n := range saved {
		if z.self != nil && z.names[n.Name] == nil {
			r := &record{name: n.Name, addrs: n.Addrs, fingerprint: n.Fingerprint, notAfter: n.NotAfter}
			z.names[n.Name] = r
			z.expireAt(r, now.Add(n.Left))
		}
	}
}

// SaveSocket returns a copy of the listener's socket, in which queries wait after Close, or nil if there is none to be had.
func (s *Server) SaveSocket() (saved *handover.DNSSocket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.listener == nil {
		return nil
	}
	raw, _ := s.listener.udp.PacketConn.(*net.UDPConn).SyscallConn() // it fails only for nil
	_ = raw.Control(func(own uintptr) {
		if fd, err := unix.FcntlInt(own, unix.F_DUPFD_CLOEXEC, 0); err == nil {
			saved = &handover.DNSSocket{FD: fd, Configured: s.listener.configured.String()}
		}
	})
	return saved
}

// InheritSocket takes over what SaveSocket gave. The next Reload serves it, or closes it if the config has changed.
func (s *Server) InheritSocket(saved *handover.DNSSocket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.inherited = saved
}

// replaceSocket gives up the Server's socket, and returns one for addr.
func (s *Server) replaceSocket(addr config.HostPort) (net.PacketConn, error) {
	if s.inherited == nil || s.inherited.Configured != addr.String() {
		s.stop()
		return net.ListenPacket("udp", addr.String())
	}
	file := os.NewFile(uintptr(s.inherited.FD), "lighthouse.dns")
	defer file.Close()
	s.inherited = nil
	return net.FilePacketConn(file)
}
