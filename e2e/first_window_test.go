package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

func (n node) awaitLargerFirstWindow(to node, want bool) {
	n.t.Helper()
	eventually(n.t, patience, func() error {
		route, err := n.Host.Run(n.t.Context(), "ip", "route", "get", to.Host.Overlay.String())
		if err == nil && strings.Contains(route, "initcwnd") != want {
			return fmt.Errorf("the route of %s is %s", n.Host.Name, route)
		}
		return err
	})
}

func TestTCPStartsLargerOnlyTowardFarPeersThatTakeStreams(t *testing.T) {
	t.Parallel()
	_, nodes := newFleet(t, lab.Options{Path: lab.Path{Delay: 10 * time.Millisecond}}, software(t, ours), software(t, ours), oursWith(t, lab.Settings{"lanes.windows": false}))
	a, b, plain := nodes[0], nodes[1], nodes[2]
	a.reach(plain, patience)
	a.reach(b, patience)
	a.awaitLargerFirstWindow(b, true)
	b.awaitLargerFirstWindow(a, true)
	a.awaitLargerFirstWindow(plain, false)
	plain.awaitLargerFirstWindow(a, false)

	a.upgrade()
	a.awaitLargerFirstWindow(b, true)
	check(t, b.Swap(software(t, binaries.Latest).Binary))
	b.reach(a, patience)
	a.awaitLargerFirstWindow(b, false)
}
