package tun

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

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
	nstest.Run(t, "tc qdisc replace dev lw0 root handle 1: htb")
}

// A shaper that is made at any such moment would have room for no packet.
func TestALinkThatIsUpAlwaysHasAQueueLength(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	here, err := netlink.NewHandle()
	if err != nil {
		t.Fatal(err)
	}
	defer here.Close()
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	watcher.Go(func() {
		for ctx.Err() == nil {
			for _, name := range []string{"lw0", "lw1"} {
				if link, err := here.LinkByName(name); err == nil && link.Attrs().Flags&net.FlagUp != 0 && link.Attrs().TxQLen == 0 {
					t.Errorf("%s is up with no queue length", name)
					return
				}
			}
			time.Sleep(100 * time.Microsecond)
		}
	})
	nstest.Run(t, "ip tuntap add lw1 mode tun multi_queue")
	nstest.Run(t, "ip link set lw1 up")
	for _, name := range []string{"lw0", "lw1"} {
		opts := options()
		opts.Name = name
		d := open(t, opts)
		nstest.Run(t, "tc qdisc replace dev "+name+" root handle 1: htb")
		nstest.Run(t, "tc qdisc del dev "+name+" root")
		_, _ = d.repair()
		shows(t, "ip link show "+name, "qdisc noqueue", "qlen 4096")
		_ = d.Close()
	}
}
