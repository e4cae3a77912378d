package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os/exec"
	"sync"
	"time"

	"laneway/internal/lab"
)

type dial func() (io.ReadWriteCloser, error)

// An iface returns how a client reaches the server, or for expose how the server reaches the client.
type iface func(s *site, client node) dial

func loopback(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), port)
}

func (n node) service() netip.AddrPort { return netip.AddrPortFrom(n.addr, serverPort) }

// call connects, and makes each exchange of a request and so many bytes of its answer.
func call(from node, to netip.AddrPort, exchanges ...exchange) dial {
	return func() (io.ReadWriteCloser, error) {
		c, err := from.Dial(context.Background(), to)
		for _, e := range exchanges {
			if err == nil {
				_, err = e.on(c)
			}
		}
		return c, err
	}
}

type exchange struct {
	request string
	answer  int
}

func (e exchange) on(c io.ReadWriter) (answer []byte, err error) {
	answer = make([]byte, e.answer)
	if _, err = io.WriteString(c, e.request); err == nil {
		_, err = io.ReadFull(c, answer)
	}
	return answer, err
}

var socksGreeting = exchange{"\x05\x01\x00", 2}

func socksAddress(to netip.AddrPort) string {
	return "\x01" + string(binary.BigEndian.AppendUint16(to.Addr().AsSlice(), to.Port()))
}

var interfaces = map[string]iface{
	"direct":  func(s *site, n node) dial { return call(n, s.server.service()) },
	"forward": func(_ *site, n node) dial { return call(n, loopback(forwardPort)) },
	"expose":  func(s *site, n node) dial { serve(n.Host); return call(s.server, n.service()) },
	"socks": func(s *site, n node) dial {
		return call(n, loopback(socksPort), socksGreeting, exchange{"\x05\x01\x00" + socksAddress(s.server.service()), 10})
	},
	"http": func(s *site, n node) dial {
		request := fmt.Sprintf("CONNECT %v HTTP/1.1\r\nHost: %[1]v\r\n\r\n", s.server.service())
		return call(n, loopback(httpPort), exchange{request, len("HTTP/1.1 200 OK\r\n\r\n")})
	},
	"nc": func(s *site, n node) dial {
		return func() (io.ReadWriteCloser, error) {
			cmd := exec.Command(s.program, "nc", "--socket", n.socket, s.server.addr.String(), fmt.Sprint(serverPort))
			c := piped{Reader: must(cmd.StdoutPipe()), WriteCloser: must(cmd.StdinPipe())}
			_, err := n.Spawn(cmd, lab.Limits{})
			return c, err
		}
	},
	"direct-udp":  func(s *site, n node) dial { return callUDP(n, s.server.service(), "") },
	"forward-udp": func(_ *site, n node) dial { return callUDP(n, loopback(forwardPort), "") },
	"socks-udp": func(s *site, n node) dial {
		return func() (io.ReadWriteCloser, error) {
			control, err := call(n, loopback(socksPort), socksGreeting)()
			if err != nil {
				return nil, err
			}
			controls <- control
			bound := must(exchange{"\x05\x03\x00" + socksAddress(loopback(0)), 10}.on(control))
			return callUDP(n, loopback(binary.BigEndian.Uint16(bound[8:])), "\x00\x00\x00"+socksAddress(s.server.service()))()
		}
	},
}

// controls keeps the connections of SOCKS associations open.
var controls = make(chan io.Closer, 1<<16)

type piped struct {
	io.Reader
	io.WriteCloser
}

// datagrams puts a header before each. A read fails after a second.
type datagrams struct {
	*net.UDPConn
	header string
}

func (d datagrams) Write(b []byte) (int, error) {
	return d.UDPConn.Write(append([]byte(d.header), b...))
}

func (d datagrams) Read(b []byte) (int, error) {
	_ = d.SetReadDeadline(time.Now().Add(time.Second)) // the read finds any failure
	n, err := d.UDPConn.Read(b)
	return copy(b, b[min(n, len(d.header)):n]), err
}

func callUDP(from node, to netip.AddrPort, header string) dial {
	return func() (io.ReadWriteCloser, error) {
		d := datagrams{header: header}
		err := from.Do(func() (err error) {
			if d.UDPConn, err = net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(to)); err != nil {
				return err
			}
			return d.SetReadBuffer(4 << 20)
		})
		return d, err
	}
}

// connect returns once every client has had a byte from the server.
func (s *site) connect(by iface) {
	serve(s.server.Host)
	var all sync.WaitGroup
	for _, n := range s.clients {
		d := by(s, n)
		s.dials = append(s.dials, d)
		all.Go(func() {
			for ; move(d, pull, 1, nil) != nil; time.Sleep(10 * time.Millisecond) {
				if time.Since(s.began) > time.Minute {
					panic(n.Name + " has no answer")
				}
			}
		})
	}
	all.Wait()
	s.figures["first-s"] = time.Since(s.began).Seconds()
}
