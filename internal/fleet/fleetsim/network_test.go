package fleetsim

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// These are the kernel's times, under the options that a host and net/http set.
const (
	connectTime   = 2500 * time.Millisecond
	clientSilence = 6 * time.Second
	serverSilence = 30 * time.Second
	maxDelay      = 40 * time.Millisecond
)

// network carries TCP between machines. Its lock guards all of them and their connections.
type network struct {
	mu       sync.Mutex
	random   *rand.Rand
	machines map[netip.Addr]*machine
	sockets  []*socket
	changed  chan struct{} // closed at each change to who reaches whom
}

// machine is one address. Only those on the same side reach each other.
type machine struct {
	*network
	addr netip.Addr
	side int
	// frozen says that its kernel answers, but its programs read nothing.
	frozen   bool
	listener *listener
	lastPort uint16
}

func newNetwork(seed uint64) *network {
	return &network{random: rand.New(rand.NewPCG(seed, 0)), machines: map[netip.Addr]*machine{}, changed: make(chan struct{})}
}

func (n *network) newMachine() *machine {
	n.mu.Lock()
	defer n.mu.Unlock()
	m := &machine{network: n, addr: netip.AddrFrom4([4]byte{192, 0, 2, byte(len(n.machines) + 1)})}
	n.machines[m.addr] = m
	return m
}

func (n *network) delay() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return time.Millisecond + time.Duration(n.random.Int64N(int64(maxDelay)))
}

// change lets f alter the machines, and starts the timers of the connections that it cuts.
func (n *network) change(f func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	f()
	n.sockets = slices.DeleteFunc(n.sockets, func(s *socket) bool { return s.err != nil })
	for _, s := range n.sockets {
		switch {
		case !s.cut():
			s.givesUp = time.Time{}
		case s.givesUp.IsZero():
			s.givesUp = time.Now().Add(s.silence)
		}
	}
	close(n.changed)
	n.changed = make(chan struct{})
}

// reaches reports whether a datagram would be read now.
func (m *machine) reaches(to *machine) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.side == to.side && !m.frozen && !to.frozen
}

// process is the part of a machine's connections that ends together.
type process struct {
	*machine
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	// vanished says that its connections have ended with no word to the other ends.
	vanished bool
}

func (m *machine) newProcess(ctx context.Context) *process {
	p := &process{machine: m}
	p.ctx, p.cancel = context.WithCancel(ctx)
	return p
}

// kill ends a process that sends nothing more. Its kernel closes the connections, unless that has lost power too.
func (p *process) kill(powerCut bool) {
	p.change(func() {
		p.vanished, p.frozen = powerCut, false
		for _, s := range p.sockets {
			if s.owner == p {
				s.close()
			}
		}
		p.cancel()
	})
	p.running.Wait()
}

// sleep reports false if the process has ended meanwhile.
func (p *process) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-p.ctx.Done():
	}
	return p.ctx.Err() == nil
}

// dial is a protocol.Network. It has no UDP, so nobody gets directions.
func (p *process) dial(_ context.Context, kind, address string) (net.Conn, error) {
	p.mu.Lock()
	to := p.machines[netip.MustParseAddrPort(address).Addr()]
	p.mu.Unlock()
	if kind != "tcp" || to == nil || !p.sleep(p.delay()) {
		return nil, syscall.ENETUNREACH
	}
	s, err := p.connect(to)
	if err == syscall.ETIMEDOUT { //nolint:errorlint // it is not wrapped
		p.sleep(connectTime)
	}
	return s, err
}

func (p *process) connect(to *machine) (net.Conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := to.listener
	switch {
	case p.side != to.side || l != nil && l.vanished:
		return nil, syscall.ETIMEDOUT
	case l == nil || l.ctx.Err() != nil || len(l.backlog) == cap(l.backlog):
		return nil, syscall.ECONNREFUSED
	}
	p.lastPort++
	client := &socket{owner: p, port: p.lastPort, silence: clientSilence, wake: make(chan struct{}, 1)}
	client.peer = &socket{owner: l.process, peer: client, silence: serverSilence, wake: make(chan struct{}, 1)}
	p.sockets = append(p.sockets, client, client.peer)
	l.backlog <- client.peer
	return client, nil
}

type listener struct {
	*process
	backlog chan *socket
}

func (p *process) listen() net.Listener {
	l := &listener{p, make(chan *socket, 4096)}
	p.change(func() { p.listener = l })
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case s := <-l.backlog:
		return s, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error   { l.cancel(); return nil }
func (l *listener) Addr() net.Addr { return &net.TCPAddr{IP: l.addr.AsSlice()} }

// socket is one end of a connection. Its buffers have no bound, so writes never wait.
type socket struct {
	owner   *process
	port    uint16
	peer    *socket
	silence time.Duration

	inbox []segment
	err   error // why it has ended at this end
	// givesUp is zero unless it is cut off.
	givesUp, deadline time.Time
	wake              chan struct{}
}

// segment is the stream's end if it has no data.
type segment struct {
	data    []byte
	arrives time.Time
}

func (s *socket) cut() bool { return s.owner.side != s.peer.owner.side || s.peer.owner.vanished }

func (s *socket) notify() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

func (s *socket) Read(b []byte) (int, error) {
	for {
		s.owner.mu.Lock()
		n, next, err := s.take(b)
		changed := s.owner.changed
		s.owner.mu.Unlock()
		if n > 0 || err != nil {
			return n, err
		}
		select {
		case <-s.wake:
		case <-changed:
		case <-time.After(next):
		}
	}
}

// take says how long to wait if it has nothing.
func (s *socket) take(b []byte) (n int, next time.Duration, err error) {
	next = time.Hour
	passed := func(t time.Time) bool {
		if !t.IsZero() {
			next = min(next, time.Until(t))
		}
		return next <= 0
	}
	switch {
	case s.err != nil:
		return 0, 0, s.err
	case passed(s.givesUp):
		return 0, 0, syscall.ETIMEDOUT
	case passed(s.deadline):
		return 0, 0, os.ErrDeadlineExceeded
	case len(s.inbox) == 0 || s.cut() || s.owner.frozen || s.peer.owner.frozen || !passed(s.inbox[0].arrives):
		return 0, next, nil
	case s.inbox[0].data == nil:
		return 0, 0, io.EOF
	}
	n = copy(b, s.inbox[0].data)
	if s.inbox[0].data = s.inbox[0].data[n:]; len(s.inbox[0].data) == 0 {
		s.inbox = s.inbox[1:]
	}
	return n, 0, nil
}

func (s *socket) Write(b []byte) (int, error) {
	arrives := time.Now().Add(s.owner.delay())
	s.owner.mu.Lock()
	defer s.owner.mu.Unlock()
	if s.err != nil {
		return 0, s.err
	}
	s.peer.inbox = append(s.peer.inbox, segment{slices.Clone(b), arrives})
	s.peer.notify()
	return len(b), nil
}

func (s *socket) Close() error {
	s.owner.mu.Lock()
	defer s.owner.mu.Unlock()
	s.close()
	return nil
}

func (s *socket) close() {
	if s.err == nil {
		s.err, s.peer.inbox = net.ErrClosed, append(s.peer.inbox, segment{arrives: time.Now()})
		s.notify()
		s.peer.notify()
	}
}

func (s *socket) SetReadDeadline(t time.Time) error {
	s.owner.mu.Lock()
	defer s.owner.mu.Unlock()
	s.deadline = t
	s.notify()
	return nil
}

func (s *socket) SetDeadline(t time.Time) error  { return s.SetReadDeadline(t) }
func (*socket) SetWriteDeadline(time.Time) error { return nil }
func (s *socket) RemoteAddr() net.Addr           { return s.peer.LocalAddr() }

func (s *socket) LocalAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(s.owner.addr, s.port))
}
