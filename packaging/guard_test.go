package packaging

import (
	"fmt"
	"strings"
	"testing"

	"laneway/internal/lab"
)

func TestOverlayTrafficNeverTakesTheDefaultRoute(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 1})
	m := boot(t, l, l.Hosts[0])
	m.run(fmt.Sprintf("laneway init --dir /ca --network 10.7.0.0/16 --lighthouse %s alpha", m.Underlay4()))
	m.write("/etc/laneway/config.yml", m.run("cat /ca/alpha.yml"))
	expect := func(when, want string) {
		t.Helper()
		out, _ := m.Run(t.Context(), "sh", "-c", "ip route get 10.7.0.2 2>&1; true")
		if !strings.Contains(out, want) {
			t.Fatalf("%s, the route to a peer is %q, want %q", when, out, want)
		}
	}
	const clear, refused = "dev eth0", "No route to host"
	_, err := m.Run(t.Context(), "ip", "route", "replace", "default", "dev", "eth0")
	check(t, err)
	expect("with no unit enabled", clear)

	// As at a boot, one transaction has both the network and the daemon, which waits for it.
	m.write("/etc/systemd/system/slow-network.service", "[Unit]\nWants=laneway.service\nAfter=network-pre.target\nBefore=network-online.target\n"+
		"[Service]\nType=oneshot\nExecStart=/bin/sh -c 'touch /run/configuring; until [ -e /run/online ]; do sleep 0.05; done'")
	m.run("systemctl daemon-reload; systemctl stop network-online.target; systemctl start --no-block slow-network")
	m.await("test -e /run/configuring")
	expect("as the network comes up", refused)
	m.run("touch /run/online; systemctl start laneway")
	expect("while the daemon runs", "dev laneway0")
	m.run("systemctl stop laneway")
	expect("after a stop", refused)

	m.run("systemctl stop laneway-guard")
	expect("with the guard stopped", clear)
	m.write("/etc/laneway/more.yml", "pki: {key: /nowhere}")
	m.run("! systemctl start laneway")
	expect("after a failed start", refused)
	m.run("dpkg --remove laneway")
	expect("after the package's removal", clear)
}
