package proxy

import (
	"io"
	"net"

	"laneway/internal/config"
	"laneway/internal/netstack"
)

func (s *Server) forwardTCP(m config.PortMap) (io.Closer, error) {
	return s.listenTCP(m.From, func(c *net.TCPConn) {
		local := newKernelStream(c, nil)
		if remote, err := s.Dial(s.ctx, m.To); err != nil {
			local.Reset()
		} else {
			s.Join(local, remote)
		}
	})
}

func (s *Server) exposeTCP(m config.PortMap) (io.Closer, error) {
	l, err := s.stack.Listen(m.From.Port())
	if err != nil {
		return nil, err
	}
	serve(s, l.Accept, func(remote *netstack.Conn) {
		dialer := net.Dialer{Timeout: dialTime}
		if c, err := dialer.DialContext(s.ctx, "tcp", m.To.String()); err != nil {
			s.log.Info("Cannot reach what a port exposes", "port", m.From.Port(), "error", err)
			remote.Reset()
		} else {
			s.Join(newKernelStream(c.(*net.TCPConn), nil), remote)
		}
	})
	return l, nil
}

func (s *Server) forwardUDP(m config.PortMap) (io.Closer, error) {
	l, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(m.From))
	if err == nil {
		s.mapUDP(l, func() (net.Conn, error) { return s.dialUDP(m.To) })
	}
	return l, err
}

func (s *Server) exposeUDP(m config.PortMap) (io.Closer, error) {
	l, err := s.stack.ListenUDP(m.From.Port())
	if err == nil {
		s.mapUDP(l, func() (net.Conn, error) { return net.Dial("udp", m.To.String()) })
	}
	return l, err
}

// mapUDP gives each sender a socket of its own, until l is closed.
func (s *Server) mapUDP(l net.PacketConn, dial func() (net.Conn, error)) {
	s.running.Go(func() {
		senders := sessions{log: s.log}
		defer senders.close()
		for buf := make([]byte, maxDatagram); ; {
			n, from, err := l.ReadFrom(buf)
			if err != nil { // only closing fails a socket that is not connected
				return
			}
			senders.send(from.String(), buf[:n], dial, func(reply []byte) { _, _ = l.WriteTo(reply, from) })
		}
	})
}
