package pump

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/netip"
	"os/exec"
	"regexp"
	"testing"

	"laneway/internal/affinity"
	"laneway/internal/mono"
	"laneway/internal/nic"
	"laneway/internal/nstest"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
	"laneway/internal/tun"
	"laneway/internal/udp"
)

func TestAForwardedFlowKeepsToOneTransmitRing(t *testing.T) {
	const rings, packets = 8, 400
	// Each ring takes every eighth CPU of the first 32.
	xps := fmt.Sprintf(`mount -t sysfs sysfs /sys; all=$(nproc --all); for r in $(seq 0 %d); do
		printf %%x $((0x01010101 << r & (1 << (all < 32 ? all : 32)) - 1)) >/sys/class/net/lan/queues/tx-$r/xps_cpus; done`, rings-1)
	dnat := `; nft 'table ip nat { chain pre { type nat hook prerouting priority -100; udp dport 7 dnat to 10.9.0.3; }; }'`
	for name, c := range map[string]struct{ tuning, to string }{
		"picked by the device's queue": {"true", "10.9.0.3:7"},
		"picked by XPS":                {xps, "10.9.0.3:7"},
		"sent on by DNAT":              {xps + dnat, "10.0.0.1:7"},
	} {
		t.Run(name, func(t *testing.T) {
			nstest.Enter(t)
			nstest.Run(t, "sysctl -q net.ipv4.ip_forward=1")
			dev := must(tun.Open(tun.Options{Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.1/24")}, MTU: 1440, Queues: rings, Steering: true}))
			defer dev.Close()
			ports := must(udp.Listen(udp.Options{Host: netip.IPv4Unspecified(), Receivers: 1, PoolSize: udp.NoPool}))
			defer ports.Close()
			script := fmt.Sprintf(`sysctl -q net.ipv6.conf.default.disable_ipv6=1
				ip link add lan numtxqueues %[1]d numrxqueues %[1]d type veth peer name far numtxqueues %[1]d numrxqueues %[1]d
				ip address add 10.9.0.1/24 dev lan; ip link set far up; ip link set lan up
				ip neighbour add 10.9.0.3 lladdr 02:00:00:00:00:03 dev lan
				tc qdisc add dev lan root handle 1: mq; %s`, rings, c.tuning)
			if out, err := exec.Command("unshare", "--mount", "bash", "-ec", script).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			device := TUN(dev, slog.New(slog.DiscardHandler), func() { t.Error("the device refused a write") })
			out := NewOutput(device, UDP(ports))
			var threads [rings]plane.IO
			for i := range threads {
				threads[i] = out.NewIO()
			}
			for n := range packets {
				datagram := packettest.UDP(netip.MustParseAddrPort("10.0.0.2:7"), netip.MustParseAddrPort(c.to), binary.BigEndian.AppendUint32(nil, uint32(n)))
				deliver := func() {
					if err := threads[n%rings].Deliver(offload.Plain(packettest.Finish(datagram))); err != nil {
						t.Error(err)
					}
				}
				if n == 0 {
					deliver() // on this thread, so that conntrack is asked in its namespace
				} else {
					affinity.OnNth(n, deliver)
				}
			}
			device.Drain()
			stats := nstest.Run(t, "tc -s class show dev lan")
			if used := regexp.MustCompile(`bytes ([1-9]\d*) pkt`).FindAllStringSubmatch(stats, -1); len(used) != 1 || used[0][1] != fmt.Sprint(packets) {
				t.Errorf("want %d packets in one ring:\n%s", packets, stats)
			}
		})
	}
}

func TestOnlyAFlowThatANATSendsOnTakesItsForwarder(t *testing.T) {
	nstest.Enter(t)
	dev := must(tun.Open(tun.Options{Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.1/24"), netip.MustParsePrefix("fd00::1/64")}, MTU: 1440, Queues: 1}))
	defer dev.Close()
	script := `sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
		nft 'table inet nat { chain pre { type nat hook prerouting priority -100; udp dport 7 dnat ip to 10.0.0.3; udp dport 7 dnat ip6 to fd00::3
			udp dport 8 redirect to 9; ip saddr 10.0.0.4 dnat ip to 10.0.0.3; }; chain raw { type filter hook prerouting priority -300; udp dport 10 notrack; }; }'`
	if out, err := exec.Command("bash", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	udp := func(from, to string) []byte {
		return packettest.Finish(packettest.UDP(netip.MustParseAddrPort(from), netip.MustParseAddrPort(to), []byte{1}))
	}
	ping := func(from, to string) []byte {
		return packettest.Finish(packettest.Ping(netip.MustParseAddr(from), netip.MustParseAddr(to), 7, 1, nil))
	}
	f, questions := &forwarder{}, 0
	conntrack := new(nic.Conntrack)
	f.fates.ask = func(ip []byte, info *packet.Info) nic.Fate { questions++; return conntrack.FateOf(ip, info) }
	for name, c := range map[string]struct {
		packet []byte
		stays  bool
	}{
		"DNAT":              {udp("10.0.0.2:1", "10.0.0.1:7"), false},
		"DNAT of IPv6":      {udp("[fd00::2]:1", "[fd00::1]:7"), false},
		"DNAT of a ping":    {ping("10.0.0.4", "10.0.0.1"), false},
		"a local port":      {udp("10.0.0.2:1", "10.0.0.1:9"), true},
		"one of IPv6":       {udp("[fd00::2]:1", "[fd00::1]:9"), true},
		"a redirected port": {udp("10.0.0.2:2", "10.0.0.1:8"), true},
		"no tracking":       {udp("10.0.0.2:1", "10.0.0.1:10"), true},
		"a ping":            {ping("10.0.0.2", "10.0.0.1"), true},
		"a ping of IPv6":    {ping("fd00::2", "fd00::1"), true},
	} {
		questions = 0
		for n := range 10 {
			if got := f.staysHere(c.packet, mono.Now()); got != (c.stays && n > 0) {
				t.Errorf("%s: packet %d passes the forwarder by: %v", name, n, got)
			}
			if err := dev.Queues()[0].Write(offload.Plain(c.packet)); err != nil {
				t.Fatal(err)
			}
		}
		if questions != 2 {
			t.Errorf("%s: conntrack was asked %d times", name, questions)
		}
	}
}
