package e2e

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"laneway/internal/lab"
	"laneway/internal/packet/packettest"
)

// Only the far end speaks, so nothing opens the flow again.
func TestFlowsOutliveAPeersNewName(t *testing.T) {
	t.Parallel()
	strict, o := software(t, ours), software(t, ours)
	strict.Settings = lab.Settings{"firewall.inbound": []map[string]string{{"proto": "icmp", "port": "any", "host": "any"}}}
	o.Settings = briskChecks
	_, n := newFleet(t, lab.Options{}, strict, o)
	a, b := n[0], n[1]
	a.reach(b, patience)
	here, there := netip.AddrPortFrom(a.Host.Overlay, 999), netip.AddrPortFrom(b.Host.Overlay, 9)
	tapA, tapB := openTunTap(t, a.Host), openTunTap(t, b.Host)
	reply := func(text string) {
		t.Helper()
		want := packettest.UDP(there, here, []byte(text))
		eventually(t, patience, func() error {
			if tapB.send(want); !slices.ContainsFunc(tapA.drain(), func(got []byte) bool { return slices.Equal(got, want) }) {
				return errors.New("no reply is admitted " + text)
			}
			return nil
		})
	}
	tapA.send(packettest.UDP(here, there, nil))
	reply("at first")

	check(t, b.Recertify(lab.CertOptions{Name: "renamed", KeyOf: &b.Identity}))
	b.command(0, "reload")
	eventually(t, patience, func() error {
		if p := a.peer(b); p.Name != "renamed" || p.Tunnels > 1 {
			return errors.New("the old tunnel is still there")
		}
		return nil
	})
	reply("under the new name")
	a.upgrade()
	reply("after an upgrade")
	a.command(0, "close", "renamed")
	a.reach(b, patience)
	reply("on a later tunnel")
}
