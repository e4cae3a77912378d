package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/lab/netns"
	"laneway/internal/nstest"
)

func TestAnIPv6SocketKeepsItsRingWhenRoutesChange(t *testing.T) {
	t.Parallel()
	cpus := netns.CPUs()
	if len(cpus) < 2 {
		t.Skip("one CPU has one ring")
	}
	for _, change := range []string{
		"ip -6 route add 2001:db8::/32 dev eth1",
		"ip -6 rule add to 2001:db8::/32 prohibit",
		"ip address delete fd00::9/128 dev eth1",
	} {
		for _, link := range []int{0, 10} {
			t.Run(fmt.Sprint(change, ", held to ", link), func(t *testing.T) {
				t.Parallel()
				nstest.Enter(t)
				addTwoRings(t, cpus)
				opts := options()
				opts.Host = netip.IPv6Unspecified()
				w := listen(t, opts).NewWriter()
				r := Route{Local: netip.MustParseAddr("fd00::1"), Link: link, To: netip.MustParseAddrPort("[fd00::2]:9")}
				sendOn := func(cpu int) {
					defer moveThread(t, cpu)()
					for range 20 {
						if w.Write(r, []GSOBatch{{Data: make([]byte, 1000)}}) != 0 {
							t.Fatal(w.Err())
						}
					}
				}
				sendOn(cpus[0])
				nstest.Run(t, change)
				sendOn(cpus[1])
				if second := nstest.Run(t, "tc -s qdisc show dev eth1 parent 1:2"); !strings.Contains(second, "backlog 0b") {
					t.Errorf("datagrams took the second ring, while the first had a queue:\n%s", second)
				}
			})
		}
	}
}

// moveThread is for a test in a namespace, which cannot leave its thread.
func moveThread(t *testing.T, cpu int) (back func()) {
	var allowed, one unix.CPUSet
	one.Set(cpu)
	if err := errors.Join(unix.SchedGetaffinity(0, &allowed), unix.SchedSetaffinity(0, &one)); err != nil {
		t.Fatal(err)
	}
	return func() { _ = unix.SchedSetaffinity(0, &allowed) }
}

// addTwoRings makes eth1, with index 10. Each of two CPUs has a transmit ring there, which hardly drains.
func addTwoRings(t *testing.T, cpus []int) {
	script := `mount -t sysfs sysfs /sys
		ip link add eth1 index 10 arp off numtxqueues 2 type veth peer name far; ip link set far up; ip link set eth1 addrgenmode none up
		ip address add fd00::1/64 dev eth1 nodad; ip address add fd00::9/128 dev eth1 nodad
		tc qdisc add dev eth1 root handle 1: mq`
	for ring := range 2 {
		script += fmt.Sprintf("\ntc qdisc add dev eth1 parent 1:%d tbf rate 1kbit burst 4k limit 1m; echo %s >/sys/class/net/eth1/queues/tx-%d/xps_cpus",
			ring+1, netns.CPUMask(cpus[ring:ring+1]), ring)
	}
	if out, err := exec.Command("unshare", "--mount", "sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}
