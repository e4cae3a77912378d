package proxy

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/config"
	"laneway/internal/netstack"
)

// The numbers of RFC 1928, and of RFC 1929 for passwords.
const (
	socksVersion, passwordVersion = 5, 1

	methodNone, methodPassword, noMethod = 0, 2, 0xff
	commandConnect, commandAssociate     = 1, 3
	kindIPv4, kindName, kindIPv6         = 1, 3, 4

	succeeded          = 0
	failed             = 1
	networkUnreachable = 3
	hostUnreachable    = 4
	refused            = 5
	unknownCommand     = 7
	unknownKind        = 8
)

var errKind = errors.New("unknown kind of address")

// socksReader reads no more than it is asked for, since a client's data may follow. After a failure it yields zeros.
type socksReader struct {
	from io.Reader
	err  error
}

func (r *socksReader) take(n int) []byte {
	b := make([]byte, n)
	if r.err == nil {
		_, r.err = io.ReadFull(r.from, b)
	}
	return b
}

func (r *socksReader) byte() byte      { return r.take(1)[0] }
func (r *socksReader) counted() []byte { return r.take(int(r.byte())) }

func (r *socksReader) address() (to config.HostPort) {
	switch kind := r.byte(); {
	case kind == kindIPv4:
		to.Host = netip.AddrFrom4([4]byte(r.take(4))).String()
	case kind == kindIPv6:
		to.Host = netip.AddrFrom16([16]byte(r.take(16))).String()
	case kind == kindName:
		to.Host = string(r.counted())
	case r.err == nil:
		r.err = errKind
	}
	to.Port = binary.BigEndian.Uint16(r.take(2))
	return to
}

func socksReply(code byte, bound netip.AddrPort) []byte {
	addr, kind := cmp.Or(bound.Addr().Unmap(), netip.IPv4Unspecified()), byte(kindIPv4)
	if addr.Is6() {
		kind = kindIPv6
	}
	return binary.BigEndian.AppendUint16(append([]byte{socksVersion, code, 0, kind}, addr.AsSlice()...), bound.Port())
}

// serveSOCKS ignores the errors of its writes, as the read that follows each fails too.
func (s *Server) serveSOCKS(c *net.TCPConn) {
	defer c.Close()
	keepOpen := context.AfterFunc(s.ctx, func() { _ = c.Close() })
	defer keepOpen()
	_ = c.SetDeadline(time.Now().Add(requestTime))
	r := &socksReader{from: c}
	if !s.greet(c, r) {
		return
	}
	request, to := r.take(3), r.address()
	_ = c.SetDeadline(time.Time{})
	switch {
	case errors.Is(r.err, errKind):
		_, _ = c.Write(socksReply(unknownKind, netip.AddrPort{}))
	case r.err != nil || request[0] != socksVersion:
	case request[1] == commandConnect:
		remote, err := s.Dial(s.ctx, to)
		_, _ = c.Write(socksReply(codeOf(err), netip.AddrPort{}))
		if err == nil {
			s.Join(newKernelStream(c, nil), remote)
		}
	case request[1] == commandAssociate:
		s.associate(c, to.Port)
	default:
		_, _ = c.Write(socksReply(unknownCommand, netip.AddrPort{}))
	}
}

// greet reports whether the client may make a request. Its user name counts for nothing.
func (s *Server) greet(c io.Writer, r *socksReader) bool {
	if r.byte() != socksVersion {
		return false
	}
	switch methods := r.counted(); {
	case slices.Contains(methods, methodNone) && !s.needsPassword() && r.err == nil:
		_, _ = c.Write([]byte{socksVersion, methodNone})
		return true
	case !slices.Contains(methods, methodPassword):
		_, _ = c.Write([]byte{socksVersion, noMethod})
		return false
	}
	_, _ = c.Write([]byte{socksVersion, methodPassword})
	version, _, password := r.byte(), r.counted(), r.counted()
	if r.err != nil || version != passwordVersion || !s.admits(string(password)) {
		_, _ = c.Write([]byte{passwordVersion, failed})
		return false
	}
	_, _ = c.Write([]byte{passwordVersion, succeeded})
	return true
}

func codeOf(err error) byte {
	switch {
	case err == nil:
		return succeeded
	case errors.Is(err, netstack.ErrRefused):
		return refused
	case errors.Is(err, netstack.ErrNoRoute):
		return networkUnreachable
	default:
		return hostUnreachable
	}
}

// associate carries UDP until c ends. It takes datagrams only from c's address, and from the port that was named, or else the first.
func (s *Server) associate(c *net.TCPConn, port uint16) {
	l, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(endOf(c.LocalAddr()).Addr(), 0)))
	if err != nil {
		_, _ = c.Write(socksReply(failed, netip.AddrPort{}))
		return
	}
	_, _ = c.Write(socksReply(succeeded, l.LocalAddr().(*net.UDPAddr).AddrPort()))
	s.running.Go(func() {
		_, _ = io.Copy(io.Discard, c)
		_ = l.Close()
	})
	targets := sessions{log: s.log}
	defer targets.close()
	client := endOf(c.RemoteAddr()).Addr()
	for buf := make([]byte, maxDatagram); ; {
		n, from, err := l.ReadFromUDPAddrPort(buf)
		if err != nil {
			return
		}
		to, payload, ok := parseDatagram(buf[:n])
		if !ok || from.Addr().Unmap() != client || port != 0 && from.Port() != port {
			continue
		}
		port = from.Port()
		// A reply names its sender as the client did.
		header := string(buf[:n-len(payload)])
		targets.send(header, payload, func() (net.Conn, error) { return s.dialUDP(to) }, func(reply []byte) {
			_, _ = l.WriteToUDPAddrPort(append([]byte(header), reply...), from)
		})
	}
}

func endOf(a net.Addr) netip.AddrPort {
	end := a.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(end.Addr().Unmap(), end.Port())
}

// parseDatagram refuses fragments, as the RFC allows.
func parseDatagram(b []byte) (to config.HostPort, payload []byte, ok bool) {
	rest := bytes.NewBuffer(b)
	r := socksReader{from: rest}
	fragment, to := r.take(3)[2], r.address()
	return to, rest.Bytes(), r.err == nil && fragment == 0
}
