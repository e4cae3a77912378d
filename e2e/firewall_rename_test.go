package e2e

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"laneway/internal/lab"
	"laneway/internal/packet/packettest"
)

// openFeed has a open a flow to b, and returns a check that a reply is admitted. Only b speaks from then on, so nothing opens the flow again.
func openFeed(t *testing.T) (a, b node, admitted func(when string) error) {
	strict, o := software(t, ours), software(t, ours)
	strict.Settings = lab.Settings{"firewall.inbound": []map[string]string{{"proto": "icmp", "port": "any", "host": "any"}}}
	o.Settings = briskChecks
	_, n := newFleet(t, lab.Options{}, strict, o)
	a, b = n[0], n[1]
	a.reach(b, patience)
	here, there := netip.AddrPortFrom(a.Host.Overlay, 999), netip.AddrPortFrom(b.Host.Overlay, 9)
	tapA, tapB := openTunTap(t, a.Host), openTunTap(t, b.Host)
	tapped := b.Process()
	admitted = func(when string) error {
		if b.Process() != tapped { // which has a new device
			tapB, tapped = openTunTap(t, b.Host), b.Process()
		}
		want := packettest.UDP(there, here, []byte(when))
		if tapB.send(want); !slices.ContainsFunc(tapA.drain(), func(got []byte) bool { return slices.Equal(got, want) }) {
			return errors.New("no reply is admitted " + when)
		}
		return nil
	}
	tapA.send(packettest.UDP(here, there, nil))
	eventually(t, patience, func() error { return admitted("at first") })
	return a, b, admitted
}

func TestFlowsOutliveAPeersRestart(t *testing.T) {
	t.Parallel()
	a, b, admitted := openFeed(t)
	restart := func(when string) error {
		check(t, b.Stop())
		check(t, b.Start())
		a.reach(b, patience)
		refused := a.drops("in_no_rule")
		var symptom error
		eventually(t, patience, func() error {
			if symptom = admitted(when); a.drops("in_no_rule") > refused+10 {
				return nil
			}
			return symptom
		})
		return symptom
	}
	check(t, restart("under the same name"))
	check(t, b.Recertify(lab.CertOptions{Name: "renamed", KeyOf: &b.Identity}))
	check(t, restart("under a new name"))
}

func TestFlowsOutliveAPeersNewName(t *testing.T) {
	t.Parallel()
	a, b, admitted := openFeed(t)
	reply := func(when string) {
		t.Helper()
		eventually(t, patience, func() error { return admitted(when) })
	}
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
