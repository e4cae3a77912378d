package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/agent"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/statedir"
)

// lastWithoutMajorities confirms a change at one ledger, and catches up with all.
const lastWithoutMajorities = "e3a2b90a"

// addTwoLighthouses starts them with the fleet's binary.
func (f *managedFleet) addTwoLighthouses() (south, west *member) {
	f.t.Helper()
	add := func(name string) *member {
		m := f.addMachine(lab.HostOptions{Name: name}).join(f.token())
		m.write("role.yml", fmt.Sprintf("{lighthouse: {am_lighthouse: true}, listen: {port: %d}}", lab.Port))
		f.nameLighthouse(m)
		return m.start()
	}
	south, west = add("south"), add("west")
	f.awaitOnline(south, west)
	return south, west
}

// awaitQuorum returns once the host has stored a policy by which a majority will do.
func (m *member) awaitQuorum() {
	m.fleet.t.Helper()
	eventually(m.fleet.t, patience, func() error {
		state, err := agent.Stored(statedir.Dir(m.file("state")))
		if err == nil && (state == nil || len(state.Policy.Quorum) != 1) {
			err = fmt.Errorf("%s has no quorum", m.Name)
		}
		return err
	})
}

func TestAFleetOfTheLastReleaseComesToSpareALighthouse(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(lastWithoutMajorities)
	check(t, err)
	f := newFleetOf(t, released, lab.Options{})
	south, west := f.addTwoLighthouses()
	old := f.add("old")
	noneLost := f.changeEachKind(f.lab.Dir + "/backup")

	f.authority.Kill()
	f.binary = software(t, ours).Binary
	f.serve()
	south.daemon.Kill()
	south.start().awaitQuorum()
	noneLost("upgraded")

	// North and the host are still on the last release.
	for _, m := range []*member{west, south, f.lighthouse, old} {
		m.daemon.Kill()
	}
	f.authority.Kill()
	replaceDir(t, f.dir, f.lab.Dir+"/backup")
	f.serve()
	south.start()
	f.lighthouse.startProgram(released)
	noneLost("restored")
	f.add("new").reach(old.startProgram(released))
}

func TestALighthouseThatRestartsAloneServesTheHostsThatRun(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	south, west := f.addTwoLighthouses()
	first, second := f.add("first"), f.add("second")
	f.awaitOnline(first, second)
	for _, m := range []*member{west, first, second} {
		m.awaitQuorum()
		m.awaitFreshness(api.Confirmed)
	}
	serial := f.status().Serial
	f.awaitRow(second, patience, func(h admin.HostStatus) bool { return h.Serial == serial })
	for _, p := range []*lab.Process{f.authority, f.lighthouse.daemon, south.daemon, west.daemon} {
		p.Kill()
	}
	check(t, f.lab.Partition([]*lab.Host{west.Host}, []*lab.Host{second.Host}))

	// One host's word gets it a tunnel that carries nothing.
	if got := west.start().awaitFreshness(api.Unconfirmed); !got.LighthousesOnly || got.WaitsForAny != 1 || !slices.Contains(got.WaitsFor, south.addr) {
		t.Errorf("it does not say what it waits for: %+v", got)
	}
	eventually(t, 2*patience, func() error {
		if first.pings(west, time.Second) {
			t.Fatal("the lighthouse answers a ping")
		}
		if west.status().Drops["in_no_rule"] == 0 || !west.hasTunnelTo(first) {
			return fmt.Errorf("it has no tunnel, or has refused no packet: %v", west.status().Drops)
		}
		return nil
	})

	check(t, f.lab.Heal())
	second.reach(west)
	first.reach(second)
}
