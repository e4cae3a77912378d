package tun

import (
	"net/netip"
	"strings"
	"testing"

	"laneway/internal/nstest"
)

func TestAGuardYieldsToTheDeviceAndIsLiftedAlone(t *testing.T) {
	nstest.Enter(t)
	nstest.Run(t, "ip route add unreachable 10.8.0.0/16")
	look := func() string { return nstest.Run(t, "ip route") + nstest.Run(t, "ip -6 route") }
	before := look()
	for _, networks := range [][]netip.Prefix{{prefix("10.7.0.1/16")}, options().Networks, options().Networks} {
		if err := Guard(networks); err != nil {
			t.Fatal(err)
		}
	}
	d := open(t, options())
	shows(t, "ip route get 10.9.0.2", "dev lw0")
	shows(t, "ip route get fd09::2", "dev lw0")
	hasFaults(t, d)
	_ = d.Close()
	if got := look(); !strings.Contains(got, "unreachable 10.9.0.0/16") || !strings.Contains(got, "unreachable fd09::/64") || strings.Contains(got, "10.7") {
		t.Errorf("with the device gone:\n%s", got)
	}
	if err := Guard(nil); err != nil || look() != before {
		t.Errorf("%v, leaving\n%s", err, look())
	}
}
