package netstack

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const (
	// An idle connection is probed well within the firewall's tcp_timeout, and ends if its peer has gone.
	keepAliveIdle, keepAliveGap = 2 * time.Minute, 15 * time.Second
	backlog                     = 1024
	// sendMemory holds 5 Gbit/s for 100 ms. gVisor bounds only each connection's buffer.
	sendMemory, leastShare = 64 << 20, 32 << 10
)

// Conn is a TCP connection in the overlay.
type Conn struct {
	*gonet.TCPConn
	endpoint tcpip.Endpoint
	writers  *atomic.Int64 // the stack's
}

func (s *Stack) newConn(events *waiter.Queue, e tcpip.Endpoint) *Conn {
	idle, gap := tcpip.KeepaliveIdleOption(keepAliveIdle), tcpip.KeepaliveIntervalOption(keepAliveGap)
	_, _ = e.SetSockOpt(&idle), e.SetSockOpt(&gap) // TCP has both
	e.SocketOptions().SetKeepAlive(true)
	return &Conn{gonet.NewTCPConn(events, e), e, &s.writers}
}

// Read lets the receive buffer grow, which gVisor leaves to its caller.
func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.TCPConn.Read(b)
	if n > 0 {
		c.endpoint.ModerateRecvBuf(n)
	}
	return n, err
}

// Write keeps the send buffer to an equal share of sendMemory, among the connections that have more to send.
func (c *Conn) Write(b []byte) (int, error) {
	share, options := max(sendMemory/c.writers.Add(1), leastShare), c.endpoint.SocketOptions()
	defer c.writers.Add(-1)
	if options.GetSendBufferSize() > share {
		options.SetSendBufferSize(share, false) // which lets it grow again
	}
	return c.TCPConn.Write(b)
}

// Reset closes the connection so that its peer sees an error.
func (c *Conn) Reset() {
	c.endpoint.SocketOptions().SetLinger(tcpip.LingerOption{Enabled: true})
	c.endpoint.Close()
}

// Dial connects from this host's overlay address.
func (s *Stack) Dial(ctx context.Context, to netip.AddrPort) (*Conn, error) {
	events := new(waiter.Queue)
	e, err := s.stack.NewEndpoint(tcp.ProtocolNumber, familyOf(to.Addr()), events)
	if err != nil {
		return nil, translate(err)
	}
	entry, connected := waiter.NewChannelEntry(waiter.WritableEvents)
	events.EventRegister(&entry)
	defer events.EventUnregister(&entry)
	err = e.Connect(fullAddress(to))
	if _, started := err.(*tcpip.ErrConnectStarted); started {
		select {
		case <-connected:
			err = e.LastError()
		case <-ctx.Done():
			e.Close()
			return nil, context.Cause(ctx)
		}
	}
	if err != nil {
		e.Close()
		return nil, translate(err)
	}
	return s.newConn(events, e), nil
}

// Listener takes the calls to one port of all this host's overlay addresses.
type Listener struct {
	stack    *Stack
	endpoint tcpip.Endpoint
	ready    <-chan struct{}
	closed   chan struct{}
}

// Listen opens a port.
func (s *Stack) Listen(port uint16) (*Listener, error) {
	events := new(waiter.Queue)
	e, err := s.stack.NewEndpoint(tcp.ProtocolNumber, bothFamilies, events)
	if err != nil {
		return nil, translate(err)
	}
	e.SocketOptions().SetReuseAddress(true)
	if err = e.Bind(tcpip.FullAddress{Port: port}); err == nil {
		err = e.Listen(backlog)
	}
	if err != nil {
		e.Close()
		return nil, translate(err)
	}
	entry, ready := waiter.NewChannelEntry(waiter.ReadableEvents)
	events.EventRegister(&entry)
	return &Listener{s, e, ready, make(chan struct{})}, nil
}

// Accept waits for a connection. One goroutine at a time may call it.
func (l *Listener) Accept() (*Conn, error) {
	for {
		e, events, err := l.endpoint.Accept(nil)
		if err == nil {
			return l.stack.newConn(events, e), nil
		}
		select {
		case <-l.ready:
		case <-l.closed:
			return nil, net.ErrClosed
		}
	}
}

// Close may be called once.
func (l *Listener) Close() error {
	close(l.closed)
	l.endpoint.Close()
	return nil
}
