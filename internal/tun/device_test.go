package tun

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/nstest"
	"laneway/internal/packet/packettest"
)

var (
	addr, prefix = netip.MustParseAddr, netip.MustParsePrefix

	local4, peer4 = addr("10.9.0.1"), addr("10.9.0.2")
	local6, peer6 = addr("fd09::1"), addr("fd09::2")
)

func options() Options {
	return Options{
		Name: "lw0", Networks: []netip.Prefix{prefix("10.9.0.1/16"), prefix("fd09::1/64")},
		MTU: 1300, TxQueue: 500, Queues: 7, TSO: true, USO: true, Steering: true,
	}
}

func open(t testing.TB, opts Options) *Device {
	t.Helper()
	d, err := Open(opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = d.Close() })
	return d
}

func listenUDP(t testing.TB, at netip.AddrPort) *net.UDPConn {
	t.Helper()
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	return conn
}

func shows(t *testing.T, command string, wants ...string) string {
	t.Helper()
	out := nstest.Run(t, command)
	for _, want := range wants {
		if !strings.Contains(out, want) {
			t.Errorf("%s lacks %q:\n%s", command, want, out)
		}
	}
	return out
}

func failsWith(t *testing.T, opts Options, want string) {
	t.Helper()
	if _, err := Open(opts); err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestOpenSetsUpTheLink(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.Name = "lw%d"
	d := open(t, opts)
	if f := d.Features(); f != (Features{TSO: true, USO: true, Steering: true}) || len(d.Queues()) != 7 || d.Name() != "lw0" {
		t.Errorf("%s has %d queues and %+v", d.Name(), len(d.Queues()), f)
	}
	out := shows(t, "ip addr show lw0", "UP", "mtu 1300", "qlen 4096", "10.9.0.1/16", "fd09::1/64")
	if strings.Contains(out, "fe80") || strings.Contains(out, "tentative") {
		t.Errorf("a link-local or tentative address:\n%s", out)
	}
	if err := d.Close(); err != nil || strings.Contains(nstest.Run(t, "ip link"), "lw0") {
		t.Errorf("the device outlived Close: %v", err)
	}
}

func TestRoutesAndReload(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.Routes = []config.Route{{Prefix: prefix("10.9.1.0/24"), MTU: 8000}}
	opts.UnsafeRoutes = []config.UnsafeRoute{
		{Prefix: prefix("172.16.0.0/24"), Metric: 5, Install: true},
		{Prefix: prefix("172.17.0.0/24")},
		{Prefix: prefix("fd10::/64"), MTU: 1400, Install: true},
	}
	d := open(t, opts)
	check := func(mtu int, want ...string) {
		t.Helper()
		var got []string
		for line := range strings.Lines(nstest.Run(t, "ip route show dev lw0") + nstest.Run(t, "ip -6 route show dev lw0")) {
			got = append(got, strings.TrimSuffix(strings.Join(strings.Fields(line), " "), " pref medium"))
		}
		if !slices.Equal(got, want) || d.MTU() != mtu {
			t.Errorf("MTU %d, routes:\n%s", d.MTU(), strings.Join(got, "\n"))
		}
	}
	check(8000,
		"10.9.0.0/16 proto kernel scope link src 10.9.0.1 mtu 1300 advmss 1260",
		"10.9.1.0/24 proto 76 scope link mtu 8000",
		"172.16.0.0/24 proto 76 scope link metric 5 mtu 1300 advmss 1260",
		"fd09::/64 proto kernel src fd09::1 metric 256 mtu 1300 advmss 1240",
		"fd10::/64 proto 76 metric 1024 mtu 1400 advmss 1340")

	opts.MTU, opts.Routes = 1440, nil
	opts.UnsafeRoutes = []config.UnsafeRoute{{Prefix: prefix("172.16.0.0/24"), Install: true}}
	if err := d.Reconfigure(opts); err != nil {
		t.Fatal(err)
	}
	reloaded := []string{
		"10.9.0.0/16 proto kernel scope link src 10.9.0.1 mtu 1440",
		"172.16.0.0/24 proto 76 scope link mtu 1440",
		"fd09::/64 proto kernel src fd09::1 metric 256 mtu 1440",
	}
	check(1440, reloaded...)

	opts.MTU = 1200
	if err := d.Reconfigure(opts); err == nil || !strings.Contains(err.Error(), "at least 1280") {
		t.Errorf("an MTU too small for IPv6: %v", err)
	}
	check(1440, reloaded...)
}

func TestARouteForTheWholeOverlayKeepsItsMTUThroughReloads(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.Routes = []config.Route{{Prefix: prefix("10.9.0.0/16"), MTU: 1200}}
	d := open(t, opts)
	for reloads := range 3 {
		if got := nstest.Run(t, "ip route show dev lw0"); !strings.Contains(got, "mtu 1200") {
			t.Errorf("after %d reloads: %s", reloads, got)
		}
		if err := d.Reconfigure(opts); err != nil {
			t.Fatal(err)
		}
	}
}

func BenchmarkReloadOfManyRoutes(b *testing.B) {
	nstest.Enter(b)
	opts := options()
	for i := range 10_000 {
		opts.UnsafeRoutes = append(opts.UnsafeRoutes, config.UnsafeRoute{Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{11, byte(i >> 8), byte(i)}), 24), Install: true})
	}
	for d := open(b, opts); b.Loop(); {
		if err := d.Reconfigure(opts); err != nil {
			b.Fatal(err)
		}
	}
}

func TestDeviceInUse(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	first := open(t, opts)
	failsWith(t, opts, "lw0 is already in use")
	opts.Name = "lo"
	failsWith(t, opts, "lo is already in use")

	nstest.Run(t, "ip link del lw0")
	if _, err := first.Queues()[0].Read(make([]byte, MaxRead)); !errors.Is(err, unix.EBADFD) {
		t.Errorf("read from a deleted device: %v", err)
	}
}

func TestPersistentDevice(t *testing.T) {
	for flag, queues := range map[string]int{"": 1, "multi_queue": 7} {
		nstest.Enter(t)
		nstest.Run(t, "ip tuntap add lw0 mode tun "+flag)
		for range 2 {
			d := open(t, options())
			if len(d.Queues()) != queues {
				t.Errorf("made with %q: %d queues, %+v", flag, len(d.Queues()), d.Features())
			}
			failsWith(t, options(), "busy")
			_ = d.Close()
		}
	}
}

func TestPrivileges(t *testing.T) {
	t.Run("none", func(t *testing.T) {
		nstest.Enter(t)
		nstest.Unprivileged(t)
		failsWith(t, options(), "CAP_NET_ADMIN")
	})
	t.Run("CAP_NET_ADMIN and CAP_BPF", func(t *testing.T) {
		nstest.Enter(t)
		nstest.Unprivileged(t, unix.CAP_NET_ADMIN, unix.CAP_BPF)
		if d := open(t, options()); len(d.Queues()) != 7 {
			t.Errorf("%d queues, %+v", len(d.Queues()), d.Features())
		}
	})
}

func TestLoneQueueGetsALongerRing(t *testing.T) {
	nstest.Enter(t)
	opts := options()
	opts.Steering = false
	open(t, opts)
	shows(t, "ip link show lw0", "qlen 16384")
}

// withoutBPF is the default of most kernels for a process that lacks CAP_BPF.
func withoutBPF(t *testing.T) { nstest.Refuse(t, unix.SYS_BPF, 0, unix.BPF_MAP_CREATE, unix.EPERM) }

func TestFallbacks(t *testing.T) {
	const tso = unix.TUN_F_CSUM | unix.TUN_F_TSO4 | unix.TUN_F_TSO6
	const refused = "the kernel refused it: invalid argument"
	for name, c := range map[string]struct {
		prepare func(*testing.T, *Options)
		want    Features
		queues  int
	}{
		"all switched off": {
			func(_ *testing.T, o *Options) { o.TSO, o.USO, o.Steering = false, false, false },
			Features{WhyNoTSO: switchedOff, WhyNoUSO: switchedOff, WhyNoSteering: switchedOff},
			1,
		},
		"no USO in the kernel": {
			func(t *testing.T, _ *Options) {
				nstest.Refuse(t, unix.SYS_IOCTL, 2, tso|unix.TUN_F_TSO_ECN|unix.TUN_F_USO4|unix.TUN_F_USO6, unix.EINVAL)
			},
			Features{TSO: true, Steering: true, WhyNoUSO: refused},
			7,
		},
		"no TSO in the kernel": {
			func(t *testing.T, _ *Options) { nstest.Refuse(t, unix.SYS_IOCTL, 2, tso, unix.EINVAL) },
			Features{USO: true, Steering: true, WhyNoTSO: refused},
			7,
		},
		"no eBPF": {
			func(t *testing.T, _ *Options) { withoutBPF(t) },
			Features{TSO: true, USO: true, WhyNoSteering: "loading the eBPF program needs CAP_BPF"},
			1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			nstest.Enter(t)
			opts := options()
			c.prepare(t, &opts)
			d := open(t, opts)
			if d.Features() != c.want || len(d.Queues()) != c.queues {
				t.Errorf("%d queues, %+v", len(d.Queues()), d.Features())
			}

			// A segmented send stays one packet exactly when USO is on.
			conn := listenUDP(t, netip.AddrPortFrom(local4, 1000))
			raw, _ := conn.SyscallConn()
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, 1000) })
			if _, err := conn.WriteToUDPAddrPort(make([]byte, 5000), netip.AddrPortFrom(peer4, 2000)); err != nil {
				t.Fatal(err)
			}
			if got := drain(t, d); (len(got) == 1) != c.want.USO {
				t.Errorf("five datagrams came as %d packets", len(got))
			}
		})
	}
}

func TestWriteGathersWithoutAllocating(t *testing.T) {
	nstest.Enter(t)
	q := open(t, options()).Queues()[3]
	to := netip.AddrPortFrom(local4, 1000)
	conn := listenUDP(t, to)
	payload := []byte(strings.Repeat("lane", 23))
	whole := append(make([]byte, HeaderLen), packettest.UDP(netip.AddrPortFrom(peer4, 2000), to, payload)...)
	buf := make([]byte, MaxRead)
	for _, size := range []int{len(whole), 50, 1} {
		parts := slices.Collect(slices.Chunk(whole, size))
		allocs := testing.AllocsPerRun(1, func() {
			if err := q.Write(parts); err != nil {
				t.Fatal(err)
			}
			_, _ = q.Read(buf)
		})
		for range 2 { // AllocsPerRun warms up first
			if n, err := conn.Read(buf); err != nil || !slices.Equal(buf[:n], payload) || allocs != 0 {
				t.Errorf("%d parts: %v allocations, read %q, %v", len(parts), allocs, buf[:n], err)
			}
		}
	}
	for _, parts := range [][][]byte{nil, make([][]byte, MaxParts+1), {whole[:5]}} {
		if err := q.Write(parts); !errors.Is(err, unix.EINVAL) {
			t.Errorf("%d bad parts: %v", len(parts), err)
		}
	}
}

func TestWatchRoutes(t *testing.T) {
	nstest.Enter(t)
	d := open(t, options())
	nstest.Run(t, "ip route add 172.16.0.0/24 via 10.9.0.2")
	one := config.UnsafeRoute{Prefix: prefix("172.16.0.0/24"), Via: []config.Gateway{{Addr: peer4, Weight: 1}}}
	weighted := config.UnsafeRoute{Prefix: prefix("0.0.0.0/0"), Via: []config.Gateway{{Addr: peer4, Weight: 3}, {Addr: addr("10.9.0.3"), Weight: 1}}}
	six := config.UnsafeRoute{Prefix: prefix("fd10::/64"), Via: []config.Gateway{{Addr: peer6, Weight: 1}}, Metric: 1024}
	steps := []struct {
		want []config.UnsafeRoute
		then []string
	}{
		{[]config.UnsafeRoute{one}, []string{
			"ip route add 172.17.0.0/24 dev lw0",
			"ip route add 172.18.0.0/24 via 192.0.2.1 dev lw0 onlink",
			"ip route add 172.16.0.0/24 via 10.9.0.3 metric 9",
			"ip route add default table 7 nexthop via 10.9.0.2 weight 3 nexthop via 10.9.0.3",
		}},
		{[]config.UnsafeRoute{weighted, one}, []string{"ip route add fd10::/64 via fd09::2"}},
		{[]config.UnsafeRoute{weighted, one, six}, []string{"ip route replace default table 7 dev lo"}},
		{[]config.UnsafeRoute{one, six}, []string{"ip route del fd10::/64"}},
		{[]config.UnsafeRoute{one}, nil},
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	err := d.WatchRoutes(ctx, 0, func(got []config.UnsafeRoute) {
		if !reflect.DeepEqual(got, steps[0].want) {
			t.Fatalf("got %v, want %v", got, steps[0].want)
		}
		for _, command := range steps[0].then {
			nstest.Run(t, command)
		}
		if steps = steps[1:]; len(steps) == 0 {
			cancel()
		}
	})
	if err != nil || len(steps) != 0 {
		t.Errorf("%d changes were not reported: %v", len(steps), err)
	}
}

func TestWatchRoutesSurvivesOverflow(t *testing.T) {
	nstest.Enter(t)
	d := open(t, options())
	const count = 4 * eventBacklog
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	// While the callback runs nothing takes events, so the tiny socket overflows.
	seen := 0
	err := d.WatchRoutes(ctx, 1, func(got []config.UnsafeRoute) {
		if seen = len(got); seen == count+1 {
			cancel()
		} else if seen == count {
			nstest.Run(t, "ip route add 172.17.0.0/24 via 10.9.0.2")
		}
		for i, host := 0, addr("172.16.0.0"); seen == 0 && i < count; i, host = i+1, host.Next() {
			if err := d.netlink.RouteAdd(&netlink.Route{Dst: toIPNet(netip.PrefixFrom(host, 32)), Gw: peer4.AsSlice()}); err != nil {
				t.Fatal(err)
			}
		}
	})
	if err != nil || seen != count+1 {
		t.Errorf("saw %d routes: %v", seen, err)
	}
}

// An 'add' that names a handle can take the place only of the kernel's own default.
func TestAStartScriptCanAddAShaper(t *testing.T) {
	nstest.Enter(t)
	open(t, options())
	nstest.Run(t, "tc qdisc add dev lw0 root handle 1: htb default 1")
	shows(t, "tc qdisc show dev lw0", "htb 1:")
}
