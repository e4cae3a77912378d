package e2e

import (
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// lastWithShortHeaders cannot read a device that has tun.tunnel_gso.
const lastWithShortHeaders = "e3a2b90a"

// On a kernel before 6.17 this shows that the option does no harm.
func TestVXLANCrossesADeviceThatTakesItWhole(t *testing.T) {
	t.Parallel()
	older := built(t, lastWithShortHeaders)
	for name, peer := range map[string]string{"Laneway": ours, "Nebula": "v1.11.1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sender := replaceable(t)
			sender.Settings = lab.Settings{"tun.tunnel_gso": true}
			_, nodes := newFleet(t, lab.Options{}, sender, roomyIfNebula(t, peer))
			a, b := nodes[0], nodes[1]
			a.reach(b, patience)
			const fit = "; ip link set over0 mtu 1200"
			check(t, a.shell(overOurs(1, 2)+fit))
			check(t, b.shell(overOurs(2, 1)+fit))
			running := startLoad(t, a.Host.At(netip.MustParseAddr("10.98.0.1")), b.Host.At(netip.MustParseAddr("10.98.0.2")),
				traffic.BulkOptions{Streams: 2, Rate: 200e6}, traffic.UDPOptions{})
			time.Sleep(500 * time.Millisecond)
			a.upgrade()

			check(t, os.Remove(a.Binary()))
			check(t, os.Symlink(older, a.Binary()))
			if reply, err := a.API().Upgrade(t.Context()); err != nil || reply.NeedsRestart == "" {
				t.Fatalf("going back gave %+v: %v", reply, err)
			}
			running.finish()

			status := a.status()
			inUse := slices.ContainsFunc(status.Host.Offloads, func(o api.Offload) bool { return o.Key == "tun.tunnel_gso" && o.On })
			offered := a.shell("ethtool -k "+status.Host.Device+" | grep -q '^tx-udp_tnl-csum-segmentation: on'") == nil
			if inUse != offered || a.drops("malformed") > 0 {
				t.Errorf("in use: %v; on in the kernel: %v; drops: %v", inUse, offered, status.Drops)
			}
		})
	}
}
