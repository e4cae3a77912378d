package pump

import (
	"bytes"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/nstest"
	"laneway/internal/offload"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
	"laneway/internal/tun"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestRefusedSuperPacketsAreSplit(t *testing.T) {
	nstest.Enter(t)
	here, there := netip.MustParseAddrPort("10.0.0.1:7000"), netip.MustParseAddrPort("10.0.0.2:7000")
	dev := must(tun.Open(tun.Options{Networks: []netip.Prefix{netip.PrefixFrom(here.Addr(), 24)}, MTU: 1440, Queues: 1, TSO: true, USO: true}))
	defer dev.Close()
	ports := must(udp.Listen(udp.Options{Host: netip.IPv4Unspecified(), Receivers: 1, PoolSize: udp.NoPool}))
	defer ports.Close()
	app := must(net.ListenUDP("udp4", net.UDPAddrFromAddrPort(here)))
	defer app.Close()
	var log bytes.Buffer
	io := NewOutput(TUN(dev, slog.New(slog.NewTextHandler(&log, nil)), func() {}), UDP(ports)).NewIO()

	const joined = 3
	nstest.Refuse(t, unix.SYS_WRITEV, 2, 1+joined, unix.EINVAL) // a part for the headers, and one for each payload
	payload := []byte("some payload")
	datagram := packettest.UDP(there, here, payload)
	datagram[6] |= 0x40 // with DF, datagrams are joined whatever their IDs
	datagram = packettest.Finish(datagram)
	var info packet.Info
	if err := packet.Parse(datagram, &info); err != nil {
		t.Fatal(err)
	}
	for range 2 * maxRefusals {
		var j offload.Joiner
		j.Start(datagram, &info, false, true)
		for range joined - 1 {
			j.Extend(datagram, false)
		}
		if err := io.Deliver(j.Finish()); err != nil {
			t.Fatal(err)
		}
		for range joined {
			_ = app.SetReadDeadline(time.Now().Add(10 * time.Second))
			if got := make([]byte, 100); !bytes.Equal(got[:must(app.Read(got))], payload) {
				t.Fatalf("received %q", got)
			}
		}
	}
	if strings.Count(log.String(), "\n") != 1 || !strings.Contains(log.String(), "USO") {
		t.Errorf("the log is %q", &log)
	}
}

func TestBigWritesArriveEvenIfTheKernelLacksThePages(t *testing.T) {
	nstest.Enter(t)
	here, there := netip.MustParseAddrPort("10.0.0.1:7000"), netip.MustParseAddrPort("10.0.0.2:7000")
	if err := os.WriteFile("/proc/sys/net/ipv4/conf/default/forwarding", []byte("0"), 0); err != nil {
		t.Fatal(err)
	}
	dev := must(tun.Open(tun.Options{Networks: []netip.Prefix{netip.PrefixFrom(here.Addr(), 24)}, MTU: 1440, Queues: 1, TSO: true}))
	defer dev.Close()
	ports := must(udp.Listen(udp.Options{Host: netip.IPv4Unspecified(), Receivers: 1, PoolSize: udp.NoPool}))
	defer ports.Close()
	tap := must(net.ListenIP("ip4:tcp", nil))
	defer tap.Close()
	_ = tap.SetReadBuffer(4 << 20)
	io := NewOutput(TUN(dev, slog.New(slog.DiscardHandler), func() {}), UDP(ports)).NewIO()

	payload := bytes.Repeat([]byte("0123456789"), 7000)
	write := offloadtest.Super(packettest.TCP(there, here, packettest.Segment{Flags: packet.ACK, Payload: payload}), 1400)
	before := mono.Now()
	nstest.Refuse(t, unix.SYS_WRITEV, 2, 3, unix.ENOBUFS)
	if err := io.Deliver([][]byte{write[:100], write[100:200], write[200:]}); err != nil {
		t.Fatal(err)
	}
	if dev.BigTCP(before) {
		t.Error("BIG TCP stayed on after a failure")
	}
	_ = tap.SetReadDeadline(time.Now().Add(10 * time.Second))
	var got []byte
	for b := make([]byte, 1<<17); len(got) < len(payload); {
		segment, _ := offloadtest.Payload(b[:must(tap.Read(b))])
		got = append(got, segment...)
	}
	if !bytes.Equal(got, payload) {
		t.Error("the payload changed")
	}
}

func TestProbeThatIsTooLongForTheLinkIsNoFailure(t *testing.T) {
	nstest.Enter(t)
	nstest.Run(t, "ip link set lo mtu 1280")
	ports := must(udp.Listen(udp.Options{Host: netip.IPv4Unspecified(), Receivers: 1, PoolSize: udp.NoPool}))
	defer ports.Close()
	io := NewOutput(NoDevice{}, UDP(ports)).NewIO()
	for _, c := range []struct {
		name, to string
		typ      wire.Type
		want     int
	}{
		{"a long probe", "127.0.0.1:7000", wire.TypeLaneControl, 0},
		{"long data", "127.0.0.1:7000", wire.TypeLaneData, 1},
		{"a probe with no route", "192.0.2.1:7000", wire.TypeLaneControl, 1},
	} {
		datagram := append(wire.Header{Type: c.typ}.Append(nil), make([]byte, 1400)...)
		if got := io.Send(plane.Path{Addr: netip.MustParseAddrPort(c.to)}, []plane.GSOBatch{{Data: datagram}}); got != c.want {
			t.Errorf("%s: %d failures, want %d", c.name, got, c.want)
		}
	}
}
