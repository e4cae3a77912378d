package udp

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"laneway/internal/mono"
	"laneway/internal/nstest"
	"laneway/internal/wire"
)

var (
	loopback4 = netip.MustParseAddr("127.0.0.1")
	loopback6 = netip.IPv6Loopback()
)

func options() Options {
	return Options{Host: netip.IPv4Unspecified(), Receivers: 3, PoolSize: 2, GSO: true, GRO: true}
}

func listen(t testing.TB, opts Options) *Ports {
	t.Helper()
	p, err := Listen(opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = p.Close() })
	return p
}

func send(t testing.TB, p *Ports, slot int, to netip.AddrPort, batches ...GSOBatch) {
	t.Helper()
	w := p.NewWriter()
	if dropped := w.Write(Route{Slot: slot, To: to}, batches); dropped != 0 {
		t.Fatalf("dropped %d: %v", dropped, w.Err())
	}
}

// receive waits for one message on any socket.
func receive(t testing.TB, p *Ports) (*Socket, Message) {
	t.Helper()
	var fds []int
	for _, s := range p.Sockets() {
		fds = append(fds, s.FD())
	}
	s := p.Sockets()[nstest.Await(t, fds...)[0]]
	messages, err := NewReader(1).Read(s, 1)
	if err != nil || len(messages) != 1 {
		t.Fatalf("read %d messages: %v", len(messages), err)
	}
	return s, messages[0]
}

func TestListenPortSortsByHeader(t *testing.T) {
	for _, host := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
		nstest.Enter(t)
		opts := options()
		opts.Host, opts.Lighthouse = host, host.Is6()
		p, peer := listen(t, opts), listen(t, options())
		check := func(datagram []byte, kind Kind, position int) {
			t.Helper()
			send(t, peer, 1, netip.AddrPortFrom(loopback4, p.Numbers()[0]), GSOBatch{Data: datagram})
			s, m := receive(t, p)
			if s != p.Sockets()[position] || s.Kind() != kind || s.Slot() != 0 || !slices.Equal(m.Data, datagram) {
				t.Errorf("%x reached %v socket %d, want %v socket %d", datagram, s.Kind(), slices.Index(p.Sockets(), s), kind, position)
			}
		}
		for typ := range wire.Type(16) {
			for _, index := range []wire.Index{0, 1, 2, 0x01000000, 0xfffffffe} {
				datagram := wire.Header{Type: typ, Index: index}.Append(nil)
				switch {
				case typ == wire.TypeData, typ == wire.TypeLaneData, typ == wire.TypeLighthouse && opts.Lighthouse:
					check(datagram, Data, int(index%3))
				case typ == wire.TypeHandshake:
					check(datagram, Handshake, 4)
				default:
					check(datagram, Control, 3)
				}
				if typ == 1 {
					check(datagram[:1], Punch, 5)
				} else {
					check(datagram[:typ], Control, 3)
				}
			}
		}
	}
}

func TestPunchesAreDiscarded(t *testing.T) {
	nstest.Enter(t)
	p, peer := listen(t, options()), listen(t, options())
	to := netip.AddrPortFrom(loopback4, p.Numbers()[0])
	send(t, peer, 1, to, GSOBatch{Data: []byte{1}}, GSOBatch{Data: []byte{1}}, GSOBatch{Data: []byte{1, 2}})
	p.DiscardPunches()
	if _, m := receive(t, p); len(m.Data) != 2 {
		t.Errorf("received %x", m.Data)
	}
	if left, err := NewReader(1).Read(p.Sockets()[5], 1); len(left) > 0 || err != nil {
		t.Errorf("%d punches are left: %v", len(left), err)
	}
}

func TestSecondDaemonCannotShareThePort(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.Port = listen(t, opts).Numbers()[0]
	for _, opts.Host = range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified(), loopback4} {
		if _, err := Listen(opts); !errors.Is(err, unix.EADDRINUSE) {
			t.Errorf("on %v: got %v, want address in use", opts.Host, err)
		}
	}
}

func TestAddressFamilies(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.Host = netip.IPv6Unspecified()
	dual, only4 := listen(t, opts), listen(t, options())
	for _, addr := range []netip.Addr{loopback4, loopback6} {
		before := mono.Now()
		send(t, dual, 0, netip.AddrPortFrom(addr, dual.Numbers()[2]), GSOBatch{Data: []byte("x")})
		s, m := receive(t, dual)
		if want := netip.AddrPortFrom(addr, dual.Numbers()[0]); m.From != want || s.Slot() != 2 || s.Kind() != Pool {
			t.Errorf("from %v on slot %d, want from %v on slot 2", m.From, s.Slot(), want)
		}
		if m.Stamp < before || m.Stamp > mono.Now() {
			t.Errorf("stamp %d is not between the send and the read", m.Stamp)
		}
	}
	w := only4.NewWriter()
	dropped := w.Write(Route{Slot: 0, To: netip.AddrPortFrom(loopback6, 9)}, []GSOBatch{{make([]byte, 25), 10}})
	if dropped != 3 || !errors.Is(w.Err(), unix.EAFNOSUPPORT) {
		t.Errorf("IPv6 from an IPv4 socket: dropped %d, %v", dropped, w.Err())
	}
}

func TestPoolSurvivesARestart(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.Port, opts.PoolSize, opts.PoolSeed = 62000, 0, []byte("host a")
	first := listen(t, opts)
	want := first.Numbers()
	if len(want) != 1+DefaultPoolSize {
		t.Fatalf("%d ports", len(want))
	}
	for _, port := range want[1:] {
		if port <= ephemeralRange().Last || (port >= 61900 && port <= 62100) {
			t.Errorf("port %d is ephemeral or near the listen port", port)
		}
	}
	_ = first.Close()

	squatter, err := net.ListenUDP("udp4", &net.UDPAddr{Port: int(want[5])})
	if err != nil {
		t.Fatal(err)
	}
	defer squatter.Close()
	second := listen(t, opts)
	if got := second.Numbers(); len(got) != len(want) || !slices.Equal(got[:DefaultPoolSize], slices.Concat(want[:5], want[6:])) {
		t.Errorf("with port %d taken: got %v, before %v", want[5], got, want)
	}
	_ = second.Close()

	opts.PoolSeed = []byte("host b")
	if got := listen(t, opts).Numbers(); slices.Equal(got[:4], want[:4]) {
		t.Errorf("another seed gave the same ports: %v", got[:4])
	}
}

// An upgrade must keep the ports, or Nebula peers that roamed to one lose us.
func TestPoolOrderIsStable(t *testing.T) {
	got := slices.Collect(candidates([]byte("host a"), []Range{{61000, 65535}}))[:4]
	if want := []uint16{64854, 64375, 64010, 63907}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestPoolCandidatesCoverEachPortOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := rapid.Uint16Min(1).Draw(t, "first")
		ephemeral := Range{first, rapid.Uint16Min(first).Draw(t, "last")}
		var seen [1 << 16]bool
		count := 0
		for port := range candidates(nil, rangesAround(ephemeral)) {
			if port < lowestPoolPort || seen[port] {
				t.Fatalf("port %d is too low or repeated", port)
			}
			seen[port] = true
			count++
		}
		if count != 1<<16-lowestPoolPort {
			t.Fatalf("%d candidates", count)
		}
	})
}

func TestPoolRange(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.Port, opts.PoolSize, opts.PoolRange = 4242, 0, Range{4241, 4244}
	if got := slices.Sorted(slices.Values(listen(t, opts).Numbers()[1:])); !slices.Equal(got, []uint16{4241, 4243, 4244}) {
		t.Errorf("pool is %v", got)
	}
	opts.Port = 5000
	for want, r := range map[string]Range{"no free port in [4241-4244]": {4241, 4244}, "9-8 is not a range": {9, 8}} {
		opts.PoolRange = r
		if _, err := Listen(opts); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	// This also shows that the failed attempts let go of the listen port.
	opts.PoolSize = NoPool
	if got := listen(t, opts).Numbers(); !slices.Equal(got, []uint16{5000}) {
		t.Errorf("with no pool: %v", got)
	}
}

func TestBuffersAndMark(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.ReadBuffer, opts.WriteBuffer, opts.Mark = 1<<20, 2*MinBuffer, 7
	p := listen(t, opts)
	if f := p.Features(); f != (Features{GSO: true, GRO: true, ReadBuffer: MinBuffer, WriteBuffer: 2 * MinBuffer}) {
		t.Errorf("features are %+v", f)
	}
	nstest.Run(t, "ip rule add pref 0 fwmark 7 prohibit")
	nstest.Run(t, "ip rule del pref 0 lookup local")
	nstest.Run(t, "ip rule add pref 1 lookup local")
	to, w := netip.AddrPortFrom(loopback4, 9), p.NewWriter()
	if w.Write(Route{Slot: 2, To: to}, []GSOBatch{{}}) != 1 || !errors.Is(w.Err(), unix.EACCES) {
		t.Errorf("a marked datagram got past the rule: %v", w.Err())
	}
	if err := p.SetMark(0); err != nil {
		t.Fatal(err)
	}
	send(t, p, 2, to, GSOBatch{})
}

func TestWithoutPrivileges(t *testing.T) {
	nstest.Enter(t)
	text, err := os.ReadFile("/proc/sys/net/core/rmem_max")
	var limit int
	if _, scanErr := fmt.Sscan(string(text), &limit); err != nil || scanErr != nil {
		t.Fatal(err, scanErr)
	}
	nstest.Unprivileged(t)
	p := listen(t, options())
	if got := p.Features().ReadBuffer; got != min(limit, MinBuffer) {
		t.Errorf("read buffer is %d, rmem_max %d", got, limit)
	}
	if err := p.SetMark(1); err == nil || !strings.Contains(err.Error(), "CAP_NET_ADMIN") {
		t.Errorf("SetMark: %v", err)
	}
}
