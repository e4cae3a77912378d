package e2e

import (
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// Nebula takes up the tunnel as it answers, though the call was for another host.
func TestCallToAnAbsentHostCostsTheNebulaAtItsAddressNothing(t *testing.T) {
	forVersions(t, []string{"1.6.1", binaries.Latest}, func(t *testing.T, version string) {
		l, n := newFleet(t, lab.Options{Paths: 1}, software(t, ours), roomyIfNebula(t, version))
		a, b := n[0], n[1]
		absent, there := netip.MustParseAddr("100.64.9.9"), []string{netip.AddrPortFrom(b.Host.Underlay(), lab.Port).String()}
		check(t, a.Configure(lab.Settings{"static_host_map": map[string][]string{absent.String(): there, b.Host.Overlay.String(): there}}))
		check(t, a.Reload())
		a.reach(b, patience)
		check(t, l.SetPaths(lab.Path{Delay: 20 * time.Millisecond}))
		udp := traffic.UDPOptions{Flows: 1, Rate: 200, Sizes: []int{64}}
		running := loads{startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, udp), startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp)}
		time.Sleep(time.Second)
		_, err := traffic.Ping(t.Context(), a.v4(), absent, traffic.PingOptions{Count: 1})
		check(t, err)
		eventually(t, patience, func() error {
			if !strings.Contains(a.Log(), "answered for "+absent.String()) {
				return errors.New("the wrong host has not answered")
			}
			return nil
		})
		time.Sleep(time.Second)
		if loss := errors.Join(lossOf(running[0]), lossOf(running[1])); version == "1.6.1" {
			knownbug.Sometimes(t, "wrong-host-disturbs-live-pair", loss)
		} else {
			check(t, loss)
		}
	})
}
