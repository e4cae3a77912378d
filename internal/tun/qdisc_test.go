package tun

import (
	"context"
	"testing"
	"time"

	"laneway/internal/nstest"
)

func TestNoDefaultQdiscSortsTheDevicesPackets(t *testing.T) {
	for name, before := range map[string][]string{
		"a new device":           nil,
		"a persistent one":       {"ip tuntap add lw0 mode tun"},
		"one that is already up": {"ip tuntap add lw0 mode tun multi_queue", "ip link set lw0 up"},
	} {
		t.Run(name, func(t *testing.T) {
			nstest.Enter(t)
			for _, command := range before {
				nstest.Run(t, command)
			}
			if refused := open(t, options()).Refused(); len(refused) > 0 {
				t.Error(refused)
			}
			shows(t, "ip link show lw0", "qdisc noqueue")
		})
	}
}

func TestTheDefaultQdiscThatFollowsAShaperIsRemoved(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	d := open(t, options())
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	nstest.Run(t, "tc qdisc replace dev lw0 root handle 1: htb")
	nstest.Run(t, "ip route del 10.9.0.0/16") // so that there is a first report
	shaped := true
	d.KeepUp(ctx, func(Repair) {
		if !shaped {
			cancel()
			return
		}
		shaped = false
		shows(t, "ip link show lw0", "qdisc htb")
		nstest.Run(t, "tc qdisc del dev lw0 root")
	})
	shows(t, "ip link show lw0", "qdisc noqueue", "qlen 4096")
	nstest.Run(t, "tc qdisc add dev lw0 root handle 1: htb")
}
