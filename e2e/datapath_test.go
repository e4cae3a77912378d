package e2e

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/netns"
	"laneway/internal/lab/traffic"
)

func shell(t *testing.T, m lab.Machine, script string) string {
	t.Helper()
	out, err := m.Run(t.Context(), "unshare", "--mount", "sh", "-ec", "mount -t sysfs sysfs /sys; "+script)
	check(t, err)
	return out
}

// addCard joins two hosts by a link that works like a network card with XPS: the
// sending CPU chooses among a's transmit rings, and each ring drains by itself.
func addCard(t *testing.T, a, b node, mbit int) {
	t.Helper()
	const rings = 8
	script := fmt.Sprintf(`ip link add card address 2:0:0:0:0:1 numtxqueues %d type veth peer name card address 2:0:0:0:0:1 netns %d
		tc qdisc add dev card root handle 1: mq
		ip link set card arp off up; ip route add %s dev card src %s`, rings, b.Process().Pid(), b.Host.Underlay(), a.Host.Underlay())
	for ring := range rings {
		var cpus []int
		for cpu := ring; cpu < runtime.NumCPU(); cpu += rings {
			cpus = append(cpus, netns.CPUs()[cpu])
		}
		script += fmt.Sprintf("\ntc qdisc add dev card parent 1:%d tbf rate %dmbit burst 20k latency 50ms", ring+1, mbit)
		if len(cpus) > 0 {
			script += fmt.Sprintf("\necho %s >/sys/class/net/card/queues/tx-%d/xps_cpus", netns.CPUMask(cpus), ring)
		}
	}
	shell(t, a.Host.Machine, script)
	shell(t, b.Host.Machine, fmt.Sprintf(`ip link set card arp off up; ip route add %s dev card src %s
		echo %s >/sys/class/net/card/queues/rx-0/rps_cpus`, a.Host.Underlay(), b.Host.Underlay(), netns.CPUMask(netns.CPUs()[:1])))
}

func TestOrderHoldsAcrossTransmitRings(t *testing.T) {
	t.Parallel()
	for _, version := range []string{binaries.Latest, ours} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			_, nodes := newFleet(t, lab.Options{}, software(t, ours), roomyIfNebula(t, version))
			a, b := nodes[0], nodes[1]
			addCard(t, a, b, 30)
			a.reach(b, patience)
			// The flow is a quarter faster than a ring, and the daemon's threads keep changing CPU.
			busy := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 3600, Sizes: []int{1200}})
			for i, cpus := 0, netns.CPUs(); time.Since(busy.began) < 2500*time.Millisecond; i++ {
				shell(t, a.Host.Machine, fmt.Sprintf("taskset -apc %d %d", cpus[i%len(cpus)], a.Process().Pid()))
				time.Sleep(100 * time.Millisecond)
			}
			busy.finish().onceInOrder()
			if version == ours && b.drops("late") > 0 {
				t.Errorf("%d datagrams were dropped as late", b.drops("late"))
			}
		})
	}
}

func deviceCounters(n node) procfs.NetDevLine {
	n.t.Helper()
	p, err := procfs.NewProc(n.Process().Pid())
	check(n.t, err)
	devices, err := p.NetDev()
	check(n.t, err)
	return devices[lab.TUN]
}

func TestWithoutOffloadsNoSuperPacketIsWritten(t *testing.T) {
	t.Parallel()
	plain := software(t, ours)
	plain.Settings = lab.Settings{"tun.use_offloads": false}
	_, nodes := newFleet(t, lab.Options{}, software(t, ours), plain)
	nodes[0].reach(nodes[1], patience)
	startLoad(t, nodes[0].v4(), nodes[1].v4(), traffic.BulkOptions{Streams: 1, Rate: 200e6}, modestUDP).finish().onceInOrder()
	if c := deviceCounters(nodes[1]); c.RxBytes > 1440*c.RxPackets {
		t.Errorf("%d writes carried %d bytes", c.RxPackets, c.RxBytes)
	}
}

func TestNarrowRouterWithICMP(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		peer string
		ipv6 bool
		fits int
	}{{ours, false, 1340}, {ours, true, 1320}, {binaries.Latest, false, 0}} {
		t.Run(fmt.Sprintf("%s, IPv6 %v", c.peer, c.ipv6), func(t *testing.T) {
			t.Parallel()
			_, nodes := newFleet(t, lab.Options{IPv6: c.ipv6}, software(t, ours), roomyIfNebula(t, c.peer))
			a, b := nodes[0], nodes[1]
			for _, n := range nodes {
				check(t, n.Host.Links[0].SetRouterMTU(1400))
			}
			wantFullSizeTraffic(t, a.v4(), b.v4(), 1420)
			if got := a.peer(b).PathMTU; got != c.fits {
				t.Errorf("status gives a path MTU of %d, want %d", got, c.fits)
			}
		})
	}
}

func TestForwardedTrafficKeepsItsOffloads(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	container, err := a.Host.AddLANHost()
	check(t, err)
	_, err = a.Host.Run(t.Context(), "nft", "table ip containers { chain out { type nat hook postrouting priority 100; oifname "+lab.TUN+" masquerade; }; }")
	check(t, err)
	a.reach(b, patience)
	startLoad(t, container.At(container.Addr), b.v4(), traffic.BulkOptions{Streams: 1, Congestion: "cubic"}, traffic.UDPOptions{}).finish()
	if c := deviceCounters(a); c.TxBytes < 4*1440*c.TxPackets {
		t.Errorf("%d reads carried %d bytes", c.TxPackets, c.TxBytes)
	}
}

func TestSizesFollowGOMAXPROCS(t *testing.T) {
	t.Parallel()
	small := software(t, ours)
	small.Env = []string{"GOMAXPROCS=2"}
	_, nodes := newFleet(t, lab.Options{}, small, software(t, ours))
	a, b := nodes[0], nodes[1]
	a.reach(b, patience)
	startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 8, Rate: 100e6}, modestUDP).finish().onceInOrder()
	queues := strings.Count(shell(t, a.Host.Machine, "ls /sys/class/net/"+lab.TUN+"/queues"), "tx-")
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", a.Process().Pid()))
	if check(t, err); queues > 8 || len(threads) > 16 {
		t.Errorf("the daemon has %d queues and %d threads", queues, len(threads))
	}
}
