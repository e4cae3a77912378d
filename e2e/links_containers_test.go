package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// Flannel's VXLAN runs over the overlay, and preferred_ranges covers the pods' network too.
func TestATunnelIsNotSentThroughAVXLANOnItself(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	options := software(t, ours)
	options.Settings = lab.Settings{
		"preferred_ranges": []string{"10.98.0.0/24"},
		"static_host_map":  map[string][]string{l.Hosts[1].Overlay.String(): {l.Hosts[1].Endpoint().String(), "10.98.0.2:4242"}},
	}
	a, b := startNode(t, l.Hosts[0], options), startNode(t, l.Hosts[1], roomyIfNebula(t, binaries.Latest))
	a.script(overOurs(1, 2), b)
	b.script(overOurs(2, 1), b)
	time.Sleep(routesApply)
	read := a.countDatagrams("oifname over0")
	running := bothWays(a, b, traffic.BulkOptions{})
	time.Sleep(time.Second)
	running.finish()
	if datagrams, _ := read(); datagrams > 0 {
		t.Errorf("%d datagrams entered the VXLAN", datagrams)
	}
}

// A lighthouse keeps ten of the addresses that a host reports. Only a's newest link leads to b.
func TestALinkIsAdvertisedBeforeOlderBridges(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 3})
	options := software(t, ours)
	options.Lighthouses, options.Settings = l.Hosts[2:], lab.Settings{"punchy.respond": false}
	startNode(t, l.Hosts[2], options)
	b := startNode(t, l.Hosts[1], options)
	a := startNode(t, l.Hosts[0], options)
	a.script(`for i in {17..28}; do ip link add br$i up type bridge; ip address add 172.$i.0.1/16 dev br$i; done
		ip link add lan0 index 900 up type veth peer name lan0 netns $B; ip address add 10.76.0.1/24 dev lan0; ip route add prohibit 10.0.0.2`, b)
	b.script("ip link set lan0 up; ip address add 10.76.0.2/24 dev lan0; ip route add prohibit 10.0.0.1", b)
	time.Sleep(routesApply)
	check(t, a.Reload()) // which lists the addresses at once
	b.reach(a, patience)
}
