package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
)

// a has two links to one LAN, with the kernel's default ARP settings, and b has learnt the second's hardware address for the first's address.
func TestUndocking(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	options := software(t, ours)
	options.Settings = lab.Settings{"static_host_map": map[string][]string{l.Hosts[1].Overlay.String(): {"10.76.0.2:4242"}}}
	a, b := startNode(t, l.Hosts[0], options), startNode(t, l.Hosts[1], software(t, ours))
	a.script(`ip address flush dev eth0; sysctl -q net.ipv4.conf.{all,default}.{arp_ignore=0,arp_announce=0,rp_filter=0}
		for i in 1 2; do ip link add lan$i up type veth peer name port$i netns $B; done
		ip address add 10.76.0.1/24 dev lan1 metric 600
		nsenter -n -t $B bash -ec 'ip link add lan up address 02:00:00:00:00:02 type bridge; ip address add 10.76.0.2/24 dev lan; ip link set port1 up master lan; ip link set port2 up master lan'`, b)
	a.reach(b, patience)
	a.script("ip address add 10.76.0.3/24 dev lan2 metric 100", b)
	time.Sleep(routesApply)
	a.script(`nsenter -n -t $B ip neighbour replace 10.76.0.1 dev lan nud reachable lladdr $(ip -brief link show lan2 | awk '{print $3}')
		ip neighbour replace 10.76.0.2 dev lan1 nud reachable lladdr 02:00:00:00:00:02; sleep 1.1; ip link delete lan2`, b)
	a.reach(b, failoverLimit)
}
