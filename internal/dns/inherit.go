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
	departed, connected := s.zone.save(now)
	return append(departed, connected...)
}

func (z *zone) save(now mono.Time) (departed, connected []handover.Name) {
	z.mu.RLock()
	defer z.mu.RUnlock()
	for e := z.departed.Front(); e != nil; e = e.Next() {
		r := e.Value.(*record)
		departed = append(departed, r.save(r.expires.Sub(now)))
	}
	for _, holders := range z.names {
		for _, r := range holders {
			if r.connected() {
				connected = append(connected, r.save(nameLifetime))
			}
		}
	}
	return departed, connected
}

func (r *record) save(left time.Duration) handover.Name {
	return handover.Name{
		Name: r.name, Addrs: r.addrs, Left: left, Fingerprint: r.fingerprint, NotBefore: r.notBefore, NotAfter: r.notAfter, CertPEM: r.certPEM,
		Recalled: r.recalled, Awaited: r.presence == answering || r.presence == awaited,
	}
}

// Learning returns for how much longer a name that is not known gets SERVFAIL.
func (s *Server) Learning(now mono.Time) time.Duration {
	s.zone.mu.RLock()
	defer s.zone.mu.RUnlock()
	return max(0, s.zone.learnsUntil.Sub(now))
}

// LearnFor sets that time.
func (s *Server) LearnFor(d time.Duration, now mono.Time) {
	s.zone.mu.Lock()
	defer s.zone.mu.Unlock()
	s.zone.learnsUntil = now.Add(d)
}

// Inherit takes what Save gave. It comes after SetHost, and before PeerUp tells of the hosts whose tunnels were inherited.
func (s *Server) Inherit(saved []handover.Name, now mono.Time) {
	z := &s.zone
	z.mu.Lock()
	defer z.mu.Unlock()
	if z.self == nil {
		return
	}
	for _, n := range saved {
		// 0.2.0 lists every name that an address has had, the latest last.
		if len(n.Addrs) > 0 {
			if earlier := z.hostAt(n.Addrs[0]); earlier != nil {
				z.end(earlier, now)
			}
		}
		r := &record{name: n.Name, fingerprint: n.Fingerprint, notBefore: n.NotBefore, notAfter: n.NotAfter, certPEM: n.CertPEM, recalled: n.Recalled}
		if n.Awaited {
			r.presence = awaited
		}
		z.add(r)
		z.setAddrs(r, n.Addrs)
		z.expireAt(r, now.Add(n.Left))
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
