package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// The kernel files a router's "too big" under the route that it would choose, which is not the one in use.
func TestLongPacketsReachNebulaByABackupLink(t *testing.T) {
	t.Parallel()
	for _, ipv6 := range []bool{false, true} {
		t.Run(fmt.Sprintf("ipv6=%v", ipv6), func(t *testing.T) {
			t.Parallel()
			a, b := linked{a: rankedPair, b: oneLink, ipv6: ipv6, nebula: true}.start(t)
			check(t, b.Host.Links[0].SetRouterMTU(1300))
			check(t, a.Host.Links[0].Fail(lab.Silent))
			a.reach(b, patience)
			pings := func() error {
				return a.shell(fmt.Sprintf("ping -c 5 -i 0.2 -W 1 -s 1300 -M do %s | grep ' 5 received'", b.Host.Overlay))
			}
			if !ipv6 {
				// By the kernel's own route, only the first of these would be lost.
				knownbug.Sometimes(t, "second-link-mtu", a.shell(fmt.Sprintf(
					"ping -c 20 -i 0.05 -W 1 -s 1300 -M do %s | awk '/received/ { print >\"/dev/stderr\"; exit $4 < 19 }'", b.Host.Overlay)))
				eventually(t, patience, pings)
				return
			}
			_ = pings() // which draws the ICMP
			time.Sleep(routesApply)
			knownbug.Always(t, "second-link-mtu", pings())
			startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{Streams: 1, Bytes: 1 << 20}, traffic.UDPOptions{}).finish()
		})
	}
}
