package tcp

import (
	"bytes"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/pump"
	"laneway/internal/udp"
	"laneway/internal/underlay"
	"laneway/internal/wire"
)

const patience = 30 * time.Second

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type noUDP struct{}

func (noUDP) Sockets() []pump.Socket { return nil }
func (noUDP) NewSender() pump.Sender { return nil }

// end is a carrier, with the test in the place of the pump.
type end struct {
	*Carrier
	t      *testing.T
	reader *udp.Reader
}

var toHub = underlay.DialTCP(netip.MustParseAddr("10.0.0.1"))

// newPair returns a hub that listens, and a host that knows where.
func newPair(t *testing.T) (hub, host end, addr string) {
	t.Parallel()
	open := func() end {
		c := must(New(noUDP{}, slog.New(slog.DiscardHandler)))
		c.stall = patience // as a busy machine would pass for a stall
		t.Cleanup(func() { _ = c.Close() })
		return end{c, t, udp.NewReader(1)}
	}
	hub, host = open(), open()
	if err := hub.Listen("127.0.0.1:0"); err != nil {
		t.Fatal(err)
	}
	addr = hub.listener.socket.Addr().String()
	host.SetRemotes(&config.Config{Relay: config.Relay{TCPRemotes: map[netip.Addr][]config.HostPort{toHub.Addr.Addr(): {must(config.ParseHostPort(addr))}}}})
	return hub, host, addr
}

func datagram(typ wire.Type, size int) []byte {
	return append(wire.Header{Type: typ}.Append(nil), make([]byte, size)...)
}

func (e end) send(on plane.Path, channel uint8, b []byte) (dropped int) {
	on.Channel = channel
	return e.NewSender().Send(on, []plane.GSOBatch{{Data: b, Segment: 1400}})
}

func (e end) receive() (udp.Message, plane.Path) {
	e.t.Helper()
	var polls []unix.PollFd
	for _, s := range e.Sockets() {
		polls = append(polls, unix.PollFd{Fd: int32(s.FD()), Events: unix.POLLIN})
	}
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		_, _ = unix.Poll(polls, 1000)
		for i, s := range e.Sockets() {
			if polls[i].Revents != 0 {
				m := must(s.Read(e.reader, 1))[0]
				return m, plane.Path{Carrier: m.Carrier, Addr: m.From}
			}
		}
	}
	e.t.Fatal("nothing came")
	return udp.Message{}, plane.Path{}
}

func TestAStrangerGetsOnlyShortDatagramsThrough(t *testing.T) {
	hub, host, _ := newPair(t)
	long, short := datagram(wire.TypeLaneData, strangerLength), datagram(wire.TypeHandshake, 10)
	host.send(toHub, 0, long)
	host.send(toHub, 0, short)
	m, back := hub.receive()
	if !bytes.Equal(m.Data, short) || m.Segment != len(short) || back.Carrier != underlay.AcceptedTCP {
		t.Fatalf("%d bytes came first, on %+v", len(m.Data), back)
	}
	hub.send(back, 3, long) // which proves the session, though that lane has no connection yet
	if m, from := host.receive(); !bytes.Equal(m.Data, long) || m.Segment != 1400 || m.Channel != 3 || from != toHub {
		t.Fatalf("%d bytes came on channel %d of %+v", len(m.Data), m.Channel, from)
	}
	host.send(toHub, 3, long)
	if m, from := hub.receive(); !bytes.Equal(m.Data, long) || m.Channel != 3 || from != back {
		t.Errorf("%d bytes came on channel %d of %+v", len(m.Data), m.Channel, from)
	}
}

func TestAConnectionThatProvesNothingIsClosed(t *testing.T) {
	hub, host, addr := newPair(t)
	silent := must(net.Dial("tcp", addr))
	defer silent.Close()
	host.send(toHub, 0, datagram(wire.TypeHandshake, 10))
	_, back := hub.receive()
	for _, typ := range []wire.Type{wire.TypeHandshake, wire.TypeRecvError, wire.TypeTest} {
		hub.send(back, 0, datagram(typ, 0))
	}
	first := hub.sessionOn(back)
	_ = silent.SetDeadline(time.Now().Add(patience))
	if _, err := silent.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("a silent connection stayed open")
	}
	current := func() *conn {
		first.pipes[0].mu.Lock()
		defer first.pipes[0].mu.Unlock()
		return first.pipes[0].conn
	}
	if c := current(); c != nil && time.Since(c.begun) > strangerTime/2 { // or it has been made again already
		select {
		case <-c.ctx.Done():
		case <-time.After(patience):
			t.Error("one that drew only what a stranger can stayed open")
		}
	}
}

func TestASessionKeepsItsPathAcrossConnections(t *testing.T) {
	hub, host, _ := newPair(t)
	host.send(toHub, 0, datagram(wire.TypeHandshake, 0))
	_, back := hub.receive()
	hub.send(back, 0, datagram(wire.TypeLaneControl, 0))
	host.receive()
	p := &hub.sessionOn(back).pipes[0]
	p.mu.Lock()
	old := p.conn
	p.mu.Unlock()
	old.end(errors.New("a fault"))
	for again := false; !again; time.Sleep(10 * time.Millisecond) {
		p.mu.Lock()
		again = p.conn != nil && p.conn != old
		p.mu.Unlock()
	}
	later := datagram(wire.TypeLaneControl, 1)
	hub.send(back, 0, later)
	m, from := host.receive()
	if len(m.Data) < len(later) { // the first again, which had not been confirmed
		m, from = host.receive()
	}
	if !bytes.Equal(m.Data, later) || from != toHub {
		t.Errorf("it came by %+v", from)
	}
	if other := hub.join(newSessionID(), back.Addr); other.path == back {
		t.Error("another host from the same port got its path")
	} else {
		hub.leave(other)
	}
}

func TestAQueueIsShortInBytesAndInTime(t *testing.T) {
	batch := []plane.GSOBatch{{Data: make([]byte, 10<<10)}}
	for _, c := range []struct {
		name string
		conn *conn
		wait time.Duration
		want int
	}{{"a burst", new(conn), maxWait, maxQueued}, {"a standing queue", new(conn), maxWait + 1, minQueued}, {"no connection", nil, 0, minQueued}} {
		p, start := &pipe{conn: c.conn}, mono.Now()
		for now := start; p.add(0, batch, now); {
			now = start.Add(c.wait)
		}
		if got := len(*p.take(c.conn)); got < c.want || got > c.want+wire.RunHeaderLen+len(batch[0].Data) {
			t.Errorf("%s: it took %d bytes, want about %d", c.name, got, c.want)
		}
	}
}

func FuzzRuns(f *testing.F) {
	f.Add([]byte{1, 0, 2, 0, 3, 'a', 'b', 'c', 255, 0, 0, 0, 0})
	c := must(New(noUDP{}, nil))
	defer c.Close()
	reader := udp.NewReader(1)
	f.Fuzz(func(t *testing.T, b []byte) {
		p := &c.newSession(sessionID{}, plane.Path{Carrier: underlay.AcceptedTCP}).pipes[0]
		for stream, from := bytes.NewReader(b), (&conn{pipe: p, ctx: t.Context()}); from.readRun(stream) == nil; {
			for _, m := range must(p.inbox.Read(reader, 1)) {
				if m.Segment > len(m.Data) || m.Segment == 0 && len(m.Data) > 0 || !bytes.HasSuffix(b[:len(b)-stream.Len()], m.Data) {
					t.Errorf("%x gave %x, in segments of %d", b, m.Data, m.Segment)
				}
			}
		}
	})
}
