package nic

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/nstest"
)

func TestAGatewayKnowsWhichLANsItHasLost(t *testing.T) {
	nstest.Enter(t)
	nstest.Run(t, "ip link add lan type veth peer name far")
	nstest.Run(t, "ip link add idle type bridge")
	nstest.Run(t, "ip addr add 172.17.0.1/16 dev idle")
	served := []netip.Prefix{netip.MustParsePrefix("192.168.7.0/24"), netip.MustParsePrefix("172.16.0.0/12"), netip.MustParsePrefix("0.0.0.0/0")}
	var lans LANs
	for _, step := range []struct{ command, lost string }{
		{"ip addr add 192.168.7.2/24 dev lan", "[192.168.7.0/24]"},
		{"ip addr add 172.18.0.2/24 dev lan", "[192.168.7.0/24]"},
		{"ip addr add 192.0.2.2/24 dev lan", "[192.168.7.0/24]"},
		{"ip link set lan up", "[192.168.7.0/24]"},
		{"ip link set far up", "[]"},
		{"ip link set far down", "[172.18.0.0/24 192.168.7.0/24]"},
		{"ip addr flush lan", "[172.18.0.0/24 192.168.7.0/24]"},
		{"ip addr add 192.168.7.2/24 dev lo", "[172.18.0.0/24]"},
	} {
		nstest.Run(t, step.command)
		// The kernel notes a carrier up to a second late.
		for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			lost, err := lans.lost(served)
			if fmt.Sprint(lost) == step.lost && err == nil {
				break
			} else if time.Now().After(deadline) {
				t.Fatalf("after %s: lost %v and %v, want %s", step.command, lost, err, step.lost)
			}
		}
	}
}
