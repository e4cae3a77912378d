package e2e

import (
	"strings"
	"testing"

	"laneway/internal/handover"
	"laneway/internal/lab"
)

// The successor has set its mark on the sockets that it shares with the old process.
func TestFailedUpgradeLeavesEverySocketWithOneMark(t *testing.T) {
	t.Parallel()
	o := replaceable(t)
	o.Settings = lab.Settings{"listen.so_mark": 5}
	_, n := newFleet(t, lab.Options{}, o, software(t, ours))
	a := n[0]
	a.reach(n[1], patience)
	marked := func(want string) {
		t.Helper()
		sockets := a.run("ss -uaneH")
		if all := strings.Count(sockets, "ino:"); all == 0 || strings.Count(sockets, "fwmark:"+want) != all {
			t.Errorf("%d of %d sockets have the mark %s", strings.Count(sockets, "fwmark:"+want), all, want)
		}
	}
	check(t, a.Configure(lab.Settings{"listen.so_mark": 7}))
	a.interruptAt("new", handover.StepReady)
	if _, err := a.Upgrade(t.Context()); err == nil {
		t.Fatal("an upgrade whose successor was killed has succeeded")
	}
	marked("0x5")
	_, err := a.API().Reload(t.Context())
	check(t, err)
	marked("0x7")
}
