package pump

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/netip"
	"os/exec"
	"regexp"
	"runtime"
	"testing"

	"laneway/internal/nstest"
	"laneway/internal/offload"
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
	for name, tuning := range map[string]string{"picked by the device's queue": "true", "picked by XPS": xps} {
		t.Run(name, func(t *testing.T) {
			nstest.Enter(t)
			dev := must(tun.Open(tun.Options{Networks: []netip.Prefix{netip.MustParsePrefix("10.0.0.1/24")}, MTU: 1440, Queues: rings, Steering: true}))
			defer dev.Close()
			ports := must(udp.Listen(udp.Options{Host: netip.IPv4Unspecified(), Receivers: 1, PoolSize: udp.NoPool}))
			defer ports.Close()
			script := fmt.Sprintf(`sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.default.disable_ipv6=1
				ip link add lan numtxqueues %[1]d numrxqueues %[1]d type veth peer name far numtxqueues %[1]d numrxqueues %[1]d
				ip address add 10.9.0.1/24 dev lan; ip link set far up; ip link set lan up
				ip neighbour add 10.9.0.3 lladdr 02:00:00:00:00:03 dev lan
				tc qdisc add dev lan root handle 1: mq; %s`, rings, tuning)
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
				datagram := packettest.UDP(netip.MustParseAddrPort("10.0.0.2:7"), netip.MustParseAddrPort("10.9.0.3:7"), binary.BigEndian.AppendUint32(nil, uint32(n)))
				done := make(chan error)
				go func() {
					leave := stayOnCPU(n % runtime.NumCPU())
					err := threads[n%rings].Deliver(offload.Plain(packettest.Finish(datagram)))
					leave()
					done <- err
				}()
				if err := <-done; err != nil {
					t.Fatal(err)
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
