package e2e

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// No two routes here are equal, so a tunnel's data must take the kernel's own choice and nothing else.
var routeChanges = []string{
	"ip route replace 10.0.0.0/24 via 169.254.0.1 dev ethN onlink", "ip route delete 10.0.0.0/24",
	"ip nexthop replace id 7 via 169.254.0.1 dev ethN onlink; ip route replace 10.0.0.0/25 nhid 7", "ip nexthop delete id 7",
	"ip route replace default via 169.254.0.1 dev ethN onlink table 7; ip rule add pref 9 to 10.0.0.2 table 7", "ip rule delete pref 9",
	"ip route add blackhole 10.0.0.2", "ip route add 10.0.0.2 dev nebula1", "ip route delete 10.0.0.2", "ip route delete 10.0.0.2",
}

func TestATunnelFollowsRandomChangesOfRoutes(t *testing.T) {
	t.Parallel()
	for seed, version := range []string{ours, binaries.Latest} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			a, b := shape{a: rankedPair}.start(t, ours, version)
			a.reach(b, patience)
			running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 8, Rate: 2000, Sizes: []int{1200}})}
			kernels := func() string {
				route, _ := a.Host.Run(t.Context(), "ip", "route", "get", "10.0.0.2") // a refusal names no link
				_, link, _ := strings.Cut(route, " dev eth")
				return link[:min(len(link), 1)]
			}
			random, link := rand.New(rand.NewPCG(uint64(seed), 0)), kernels()
			for range 5 {
				for last := link; link == last; link = kernels() {
					change := strings.ReplaceAll(routeChanges[random.IntN(len(routeChanges))], "N", fmt.Sprint(random.IntN(2)))
					if a.shell(change) == nil {
						t.Log(change)
					}
				}
				time.Sleep(routesApply)
				elsewhere := "ip daddr 10.0.0.2"
				if link != "" {
					elsewhere += fmt.Sprintf(` oif != eth%s udp length > 1000`, link)
				}
				strays := func() error {
					read := a.countDatagrams(elsewhere)
					time.Sleep(time.Second / 4)
					datagrams, _ := read()
					if check(t, a.shell("nft delete table ip count")); datagrams > 0 {
						return fmt.Errorf("%d datagrams matched %q", datagrams, elsewhere)
					}
					return nil
				}
				if link == "0" { // By the default routes eth1 is a backup, which is left only once eth0 has been proved.
					eventually(t, patience, strays)
				} else {
					check(t, strays())
				}
				if link != "" {
					a.reach(b, failoverLimit)
				}
			}
			running.finish()
		})
	}
}
