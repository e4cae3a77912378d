package tun

import (
	"context"
	"strings"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/nstest"
)

func TestARouteThatGoesUnannouncedIsWithdrawn(t *testing.T) {
	t.Parallel()
	for _, cause := range []string{"ip link set lw0 down", "ip -4 address flush lw0", "ip nexthop delete id 7", "ip address delete 192.0.2.9/32 dev lo"} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			nstest.Enter(t)
			d := open(t, options())
			if strings.Contains(cause, "nexthop") {
				nstest.Run(t, "ip nexthop add id 7 via 10.9.0.2 dev lw0")
				nstest.Run(t, "ip route add 172.16.0.0/24 nhid 7")
			} else {
				nstest.Run(t, "ip address add 192.0.2.9/32 dev lo")
				nstest.Run(t, "ip route add 172.16.0.0/24 via 10.9.0.2 src 192.0.2.9")
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var counts []int
			err := d.WatchRoutes(ctx, 0, func(got []config.UnsafeRoute) {
				if counts = append(counts, len(got)); len(got) == 0 {
					cancel()
				} else {
					nstest.Run(t, cause)
				}
			})
			if err != nil || len(counts) != 2 {
				t.Errorf("the sets had %v routes, want one and then none: %v", counts, err)
			}
		})
	}
}

func TestARepairThatFailsIsTriedAgain(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	d := open(t, options())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	nstest.Run(t, "sysctl net.ipv6.conf.lw0.disable_ipv6=1")
	var last Repair
	d.KeepUp(ctx, func(r Repair) {
		if last = r; len(r.Faults) == 0 {
			cancel()
		} else {
			nstest.Run(t, "sysctl net.ipv6.conf.lw0.disable_ipv6=0")
		}
	})
	if len(last.Faults) > 0 || !strings.Contains(nstest.Run(t, "ip address show lw0"), "fd09::1") {
		t.Errorf("the last repair was %+v", last)
	}
}
