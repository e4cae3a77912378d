package udp

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/nstest"
	"laneway/internal/wire"
)

func randomTrain(random *rand.Rand, segment, size int) Train {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return Train{data, segment}
}

// expect reads from s until it has seen exactly the trains' datagrams, in order.
// It returns how many messages carried them.
func expect(t *testing.T, s *Socket, trains []Train) (messages int) {
	t.Helper()
	var want, got [][]byte
	for _, train := range trains {
		want = slices.AppendSeq(want, slices.Chunk(train.Data, train.Segment))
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

func TestTrainsArriveWholeAndInOrder(t *testing.T) {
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
			trains := make([]Train, writeBatch+20)
			for i := range trains {
				segment := 1 + random.IntN(2000)
				trains[i] = randomTrain(random, segment, 1+random.IntN(min(wire.MaxTrainBytes, wire.MaxTrainDatagrams*segment)))
			}
			send(t, p.Sender(0, 0), netip.AddrPortFrom(c.host, p.Numbers()[1]), trains...)
			if messages := expect(t, p.Sender(1, 0), trains); (messages == len(trains)) != c.staysTogether {
				t.Errorf("%d trains came as %d messages", len(trains), messages)
			}
			if f := p.Features(); f.GSO != c.gso || f.GRO != c.gro {
				t.Errorf("features are %+v", f)
			}
		})
	}
}

func TestEIOTurnsGSOOff(t *testing.T) {
	nstest.Enter(t)
	oneCPU(t)
	p := listen(t, options())
	random := rand.New(rand.NewPCG(3, 4))
	trains := []Train{randomTrain(random, 100, 950), randomTrain(random, 500, 2000)}
	// Only the segmented attempt is a batch of two.
	nstest.Refuse(t, unix.SYS_SENDMMSG, 2, 2, unix.EIO)
	for _, slot := range []int{0, 2} {
		send(t, p.Sender(slot, 0), netip.AddrPortFrom(loopback4, p.Numbers()[1]), trains...)
		expect(t, p.Sender(1, 0), trains)
		if f := p.Features(); f.GSO || !strings.Contains(f.WhyNoGSO, "EIO") {
			t.Errorf("features are %+v", f)
		}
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
	trains := []Train{randomTrain(rand.New(rand.NewPCG(5, 6)), 100, 950)}
	send(t, p.Sender(0, 0), netip.AddrPortFrom(loopback4, p.Numbers()[1]), trains...)
	expect(t, p.Sender(1, 0), trains)
}

func TestFullBuffersDropAndCount(t *testing.T) {
	nstest.Enter(t)
	p := listen(t, options())
	from, to, w := p.Sender(1, 0), p.Sender(2, 0), NewWriter()
	if err := errors.Join(p.setAll(unix.SOL_SOCKET, unix.SO_RCVBUF, 16<<10), p.setAll(unix.SOL_SOCKET, unix.SO_SNDBUF, 16<<10)); err != nil {
		t.Fatal(err)
	}
	destination := netip.AddrPortFrom(loopback4, p.Numbers()[2])
	send(t, from, destination, slices.Repeat([]Train{{Data: make([]byte, 1000)}}, 100)...)
	if drops := to.Drops(); drops.Receive == 0 || drops.Receive >= 100 {
		t.Errorf("a receiver that never reads counts %+v", drops)
	}

	// A slow qdisc holds on to what was sent, and so fills the send buffer.
	nstest.Run(t, "tc qdisc add dev lo root tbf rate 8kbit burst 5000 limit 10000000")
	dropped := w.Write(from, destination, slices.Repeat([]Train{{make([]byte, 4000), 1000}}, 300))
	if dropped < 1000 || dropped >= 1200 || dropped%4 != 0 || !errors.Is(w.Err(), unix.EAGAIN) || from.Drops().Send != uint64(dropped) {
		t.Errorf("dropped %d of 1200 (%v), counted %+v", dropped, w.Err(), from.Drops())
	}
}

func TestOneBadDatagramSparesTheRest(t *testing.T) {
	nstest.Enter(t)
	oneCPU(t)
	p, w := listen(t, options()), NewWriter()
	before, after := Train{[]byte("before"), 2}, Train{[]byte("after"), 2}
	dropped := w.Write(p.Sender(0, 0), netip.AddrPortFrom(loopback4, p.Numbers()[1]), []Train{before, {Data: make([]byte, 70000)}, after})
	if dropped != 1 || !errors.Is(w.Err(), unix.EMSGSIZE) {
		t.Errorf("dropped %d: %v", dropped, w.Err())
	}
	expect(t, p.Sender(1, 0), []Train{before, after})
}

func TestHotPathAllocatesNothing(t *testing.T) {
	nstest.Enter(t)
	p, r, w := listen(t, options()), NewReader(4), NewWriter()
	to, trains := netip.AddrPortFrom(loopback4, p.Numbers()[1]), []Train{{make([]byte, 3000), 1000}}
	read := 0
	allocs := testing.AllocsPerRun(100, func() {
		w.Write(p.Sender(0, 0), to, trains)
		for range 2 {
			messages, _ := r.Read(p.Sender(1, 0), 4)
			read += len(messages)
		}
	})
	if allocs != 0 || read == 0 {
		t.Errorf("%v allocations a round, %d messages read", allocs, read)
	}
}
