package udp

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/nstest"
	"laneway/internal/wire"
)

func randomBatch(random *rand.Rand, segment, size int) GSOBatch {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return GSOBatch{data, segment}
}

// expect reads from s until it has seen exactly the GSO batches' datagrams, in order.
// It returns how many messages carried them.
func expect(t *testing.T, s *Socket, batches []GSOBatch) (messages int) {
	t.Helper()
	var want, got [][]byte
	for _, batch := range batches {
		want = slices.AppendSeq(want, slices.Chunk(batch.Data, batch.Segment))
	}
	r := NewReader(8)
	for len(got) < len(want) {
		nstest.Await(t, s.FD())
		batch, err := r.Read(s, 100)
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range batch {
			got = slices.AppendSeq(got, slices.Chunk(slices.Clone(m.Data), m.Segment))
		}
		messages += len(batch)
	}
	if extra, err := r.Read(s, 1); len(extra) != 0 || err != nil || !slices.EqualFunc(got, want, bytes.Equal) {
		t.Fatalf("the %d datagrams received differ from the %d sent (%v)", len(got)+len(extra), len(want), err)
	}
	return messages
}

// oneCPU keeps the test's thread still. Loopback queues per CPU, so a sender that
// moves could overtake itself.
func oneCPU(t *testing.T) {
	t.Helper()
	var allowed, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	one.Set(cpu)
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		t.Fatal(err)
	}
}

func TestGSOBatchesArriveWholeAndInOrder(t *testing.T) {
	for name, c := range map[string]struct {
		host          netip.Addr
		gso, gro      bool
		mtu           string
		staysTogether bool
	}{
		"offloads":         {loopback4, true, true, "65536", true},
		"offloads on IPv6": {loopback6, true, true, "65536", true},
		"no GSO":           {loopback4, false, true, "65536", false},
		"no GRO":           {loopback4, true, false, "65536", false},
		"narrow route":     {loopback4, true, true, "1280", false},
		"narrow on IPv6":   {loopback6, true, true, "1280", false},
	} {
		t.Run(name, func(t *testing.T) {
			nstest.Enter(t)
			oneCPU(t)
			nstest.Run(t, "ip link set lo mtu "+c.mtu)
			opts := options()
			opts.Host, opts.GSO, opts.GRO = c.host, c.gso, c.gro
			p := listen(t, opts)
			random := rand.New(rand.NewPCG(1, 2))
			batches := make([]GSOBatch, writeBatch+20)
			for i := range batches {
				segment := 1 + random.IntN(2000)
				batches[i] = randomBatch(random, segment, 1+random.IntN(min(wire.MaxGSOBytes, wire.MaxGSOSegments*segment)))
			}
			send(t, p, 0, netip.AddrPortFrom(c.host, p.Numbers()[1]), batches...)
			if messages := expect(t, p.receiver(1), batches); (messages == len(batches)) != c.staysTogether {
				t.Errorf("%d GSO batches came as %d messages", len(batches), messages)
			}
			if f := p.Features(); f.GSO != c.gso || f.GRO != c.gro {
				t.Errorf("features are %+v", f)
			}
		})
	}
}

func TestEIOCostsOnlyItsOwnRouteTheOffload(t *testing.T) {
	nstest.Enter(t)
	oneCPU(t)
	var log bytes.Buffer
	opts := options()
	opts.Log = slog.New(slog.NewTextHandler(&log, nil))
	p, random := listen(t, opts), rand.New(rand.NewPCG(3, 4))
	to, batches := netip.AddrPortFrom(loopback4, p.Numbers()[1]), []GSOBatch{randomBatch(random, 100, 950), randomBatch(random, 500, 2000)}
	// Only a segmented attempt with both GSO batches is a call with two messages.
	nstest.Refuse(t, unix.SYS_SENDMMSG, 2, 2, unix.EIO)
	for range 3 {
		send(t, p, 0, to, batches...)
		expect(t, p.receiver(1), batches)
	}
	send(t, p, 2, to, batches[0])
	if messages := expect(t, p.receiver(1), batches[:1]); messages != 1 || strings.Count(log.String(), "\n") != 1 {
		t.Errorf("a GSO batch on another route came as %d messages, and the log is %q", messages, &log)
	}
}

func TestRouteNamesItsSourceAndTOS(t *testing.T) {
	nstest.Enter(t)
	nstest.Run(t, "ip addr add fd00::2/128 dev lo nodad")
	for _, c := range []struct{ host, local, to string }{
		{"0.0.0.0", "127.0.0.2", "127.0.0.3"}, {"::", "127.0.0.2", "127.0.0.3"}, {"::", "fd00::2", "::1"}, {"::", "::1", "fd00::2"},
	} {
		opts := options()
		opts.Host = netip.MustParseAddr(c.host)
		p := listen(t, opts)
		r := Route{Slot: 1, Local: netip.MustParseAddr(c.local), To: netip.AddrPortFrom(netip.MustParseAddr(c.to), p.Numbers()[0]), TOS: 0x2a}
		p.NewWriter().Write(r, []GSOBatch{{make([]byte, 300), 100}})
		if _, m := receive(t, p); m.From != netip.AddrPortFrom(r.Local, p.Numbers()[1]) || m.To != r.To.Addr() || m.Link != 1 || m.TOS != r.TOS || m.Segment != 100 {
			t.Errorf("%+v came from %v to %v by link %d, with TOS %#x and segments of %d", r, m.From, m.To, m.Link, m.TOS, m.Segment)
		}
	}
}

func TestDontFragment(t *testing.T) {
	nstest.Enter(t)
	nstest.Run(t, "ip link set lo mtu 1280")
	opts := options()
	opts.Host = netip.IPv6Unspecified()
	p := listen(t, opts)
	w, batches := p.NewWriter(), []GSOBatch{{make([]byte, 2900), 1400}}
	for _, addr := range []netip.Addr{loopback4, loopback6, loopback4, loopback6} { // so that each socket changes both ways
		if dropped := w.Write(Route{To: netip.AddrPortFrom(addr, p.Numbers()[1])}, batches); dropped != 0 {
			t.Fatalf("to %v, in fragments: dropped %d: %v", addr, dropped, w.Err())
		}
		expect(t, p.receiver(1), batches)
		if dropped := w.Write(Route{To: netip.AddrPortFrom(addr, p.Numbers()[1]), DontFragment: true}, batches); dropped != 2 || !errors.Is(w.Err(), unix.EMSGSIZE) {
			t.Errorf("to %v: dropped %d: %v", addr, dropped, w.Err())
		}
		expect(t, p.receiver(1), []GSOBatch{{make([]byte, 100), 100}})
	}
}

func TestKernelWithoutOffloads(t *testing.T) {
	nstest.Enter(t)
	oneCPU(t)
	nstest.Refuse(t, unix.SYS_GETSOCKOPT, 2, unix.UDP_SEGMENT, unix.ENOPROTOOPT)
	nstest.Refuse(t, unix.SYS_SETSOCKOPT, 2, unix.UDP_GRO, unix.ENOPROTOOPT)
	p := listen(t, options())
	if f := p.Features(); f.GSO || f.GRO || !strings.Contains(f.WhyNoGSO, "refused") || !strings.Contains(f.WhyNoGRO, "refused") {
		t.Errorf("features are %+v", f)
	}
	batches := []GSOBatch{randomBatch(rand.New(rand.NewPCG(5, 6)), 100, 950)}
	send(t, p, 0, netip.AddrPortFrom(loopback4, p.Numbers()[1]), batches...)
	expect(t, p.receiver(1), batches)
}

func TestFullBuffersDropAndCount(t *testing.T) {
	nstest.Enter(t)
	p := listen(t, options())
	to, w := p.receiver(2), p.NewWriter()
	destination := netip.AddrPortFrom(loopback4, p.Numbers()[2])
	if err := errors.Join(p.setAll(unix.SOL_SOCKET, unix.SO_RCVBUF, 16<<10), p.setAll(unix.SOL_SOCKET, unix.SO_SNDBUF, 16<<10)); err != nil {
		t.Fatal(err)
	}
	send(t, p, 1, destination, slices.Repeat([]GSOBatch{{Data: make([]byte, 1000)}}, 100)...)
	if drops := to.Drops(); drops == 0 || drops >= 100 {
		t.Errorf("a receiver that never reads counts %+v", drops)
	}

	// A slow qdisc holds on to what was sent, and so fills the send buffer.
	nstest.Run(t, "tc qdisc add dev lo root tbf rate 8kbit burst 5000 limit 10000000")
	dropped := w.Write(Route{Slot: 1, To: destination}, slices.Repeat([]GSOBatch{{make([]byte, 4000), 1000}}, 300))
	if dropped < 1000 || dropped >= 1200 || dropped%4 != 0 || !errors.Is(w.Err(), unix.EAGAIN) {
		t.Errorf("dropped %d of 1200 (%v)", dropped, w.Err())
	}
}

func TestOneBadDatagramSparesTheRest(t *testing.T) {
	nstest.Enter(t)
	oneCPU(t)
	p := listen(t, options())
	w := p.NewWriter()
	before, after := GSOBatch{[]byte("before"), 2}, GSOBatch{[]byte("after"), 2}
	dropped := w.Write(Route{Slot: 0, To: netip.AddrPortFrom(loopback4, p.Numbers()[1])}, []GSOBatch{before, {Data: make([]byte, 70000)}, after})
	if dropped != 1 || !errors.Is(w.Err(), unix.EMSGSIZE) {
		t.Errorf("dropped %d: %v", dropped, w.Err())
	}
	expect(t, p.receiver(1), []GSOBatch{before, after})
}

func TestHotPathAllocatesNothing(t *testing.T) {
	nstest.Enter(t)
	p := listen(t, options())
	r, w := NewReader(4), p.NewWriter()
	to, batches := netip.AddrPortFrom(loopback4, p.Numbers()[1]), []GSOBatch{{make([]byte, 3000), 1000}}
	read := 0
	allocs := testing.AllocsPerRun(100, func() {
		w.Write(Route{Slot: 0, To: to}, batches)
		for range 2 {
			messages, _ := r.Read(p.receiver(1), 4)
			read += len(messages)
		}
	})
	if allocs != 0 || read == 0 {
		t.Errorf("%v allocations a round, %d messages read", allocs, read)
	}
}
