package e2e

import (
	"fmt"
	"testing"

	"laneway/internal/lab"
)

func TestNoHostIsCutOffAsTheLighthouseChanges(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	north, south, a, b := f.lighthouse, f.add("south"), f.add("a"), f.add("b")
	for _, m := range []*member{south, a, b} {
		m.reach(north)
	}
	f.editRules("relays:", "relays: []")
	f.editRules("lighthouses:\n", fmt.Sprintf("lighthouses:\n  south: %q\n", south.Endpoint()))
	a.reach(south)
	south.reach(b)
	if lighthouses := south.status().Host.Lighthouses; len(lighthouses) != 1 {
		t.Errorf("until its restart, south has the lighthouses %v", lighthouses)
	}

	south.daemon.Kill()
	f.awaitOnline(south.start())
	f.editRules("  north:", "#  north:", "--force")
	north.reach(f.add("c"))
}

func TestTheFirstMachineJoinsBehindAPortForward(t *testing.T) {
	t.Parallel()
	f := &managedFleet{t: t, lab: lab.ForTest(t, lab.Options{}), binary: software(t, ours).Binary}
	f.lighthouse = f.addMachine(lab.HostOptions{Name: "north"})
	f.machine, f.dir = f.lighthouse.Host, t.TempDir()
	f.init(f.lighthouse)
	outside := f.addMachine(lab.HostOptions{Name: "router"}).Underlay().String() + ":14280"
	serve := func(advertised string) {
		f.authority = f.spawn(f.machine, f.binary, "fleet", "serve", "--dir", f.dir, "--advertise", advertised)
	}
	serve(outside)
	token := f.token()
	f.authority.Kill()
	serve("127.0.0.1:1") // as for a trial of a backup
	if _, err := f.machine.Run(t.Context(), f.binary, "join", token, "--dir", f.lighthouse.dir, "--timeout", "1s"); err == nil {
		t.Error("it has joined at an authority that the token does not name")
	}
	f.authority.Kill()
	serve(outside)
	f.awaitOnline(f.lighthouse.join(token).start())
}
