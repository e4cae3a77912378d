package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/fleet/gossip"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// addPair starts a server, and a laptop that needs no lighthouse to find it.
func (f *managedFleet) addPair() (server, laptop *member) {
	f.t.Helper()
	server, laptop = f.addMachine(lab.HostOptions{Name: "server"}), f.addMachine(lab.HostOptions{Name: "laptop"})
	server.write("port.yml", fmt.Sprintf("listen: {port: %d}", lab.Port))
	server.join(f.token()).start()
	laptop.write("static.yml", fmt.Sprintf("static_host_map: {%q: [%q]}", server.addr, server.Endpoint()))
	laptop.join(f.token()).start().reach(server)
	f.awaitOnline(server, laptop)
	return server, laptop
}

// nameLighthouse adds one to the shared rules.
func (f *managedFleet) nameLighthouse(m *member) {
	f.t.Helper()
	f.editRules("\nlighthouses:\n", fmt.Sprintf("\nlighthouses:\n  %s: [%q]\n", m.Name, m.Endpoint()))
}

func (m *member) awaitFreshness(want api.Freshness) (got *api.Fleet) {
	m.fleet.t.Helper()
	eventually(m.fleet.t, gossip.MaxHold+patience, func() error {
		if got = m.status().Host.Fleet; got.Freshness != want {
			return fmt.Errorf("%s is not %s: %+v", m.Name, want, got)
		}
		return nil
	})
	return got
}

func (m *member) reload() {
	m.fleet.t.Helper()
	_, err := m.api().Reload(m.fleet.t.Context())
	check(m.fleet.t, err)
}

// refuses has a host call until m has refused one more handshake, and fails if it is answered.
func (m *member) refuses(caller *member) {
	t := m.fleet.t
	t.Helper()
	before := m.status().Drops["handshake_refused"]
	eventually(t, patience, func() error {
		_, _ = caller.api().ClosePeer(t.Context(), m.addr.String()) // it may have no tunnel
		if caller.pings(m, 300*time.Millisecond) {
			t.Fatalf("%s admits %s", m.Name, caller.Name)
		}
		if m.status().Drops["handshake_refused"] == before {
			return fmt.Errorf("%s has not called", caller.Name)
		}
		return nil
	})
}

func TestAHostThatNobodyAnswersAdmitsNoPeerAndSaysSo(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	server, laptop := f.addPair()
	server.daemon.Kill()
	check(t, f.lab.Partition([]*lab.Host{server.Host}, []*lab.Host{f.machine, f.lighthouse.Host}))

	if got := server.start().awaitFreshness(api.Unconfirmed); !got.LighthousesOnly || !slices.Contains(got.WaitsFor, f.lighthouse.addr) {
		t.Errorf("it does not say what it waits for: %+v", got)
	}
	server.awaitProblem("fleet_policy", patience)
	server.refuses(laptop)
	check(t, server.upgrade())
	server.refuses(laptop)

	server.write("alone.yml", "fleet: {admit_unconfirmed: true}")
	server.reload()
	laptop.reach(server)
	server.awaitProblem("fleet_policy", patience)
	check(t, f.lab.Heal())
	server.awaitFreshness(api.Confirmed)
}

func TestAFleetReturnsFromAPowerCutWithoutItsAuthority(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(firstWithFleets)
	check(t, err)
	for name, second := range map[string]struct {
		binary string
		joins  bool
	}{
		"a joined lighthouse":      {software(t, ours).Binary, true},
		"a lighthouse on 0.2.0":    {released, true},
		"a lighthouse that is out": {software(t, ours).Binary, false},
		"a Nebula lighthouse":      {software(t, "1.11.1").Binary, false},
	} {
		t.Run("beside "+name, func(t *testing.T) {
			t.Parallel()
			f := newManagedFleet(t, lab.Options{})
			south := f.addMachine(lab.HostOptions{Name: "south"})
			f.init(south)
			south.write("role.yml", fmt.Sprintf("{lighthouse: {am_lighthouse: true}, listen: {port: %d}}", lab.Port))
			f.nameLighthouse(south)
			if second.joins {
				south.join(f.token())
			}
			token := f.token("--uses", "2")
			a := f.addMachine(lab.HostOptions{Name: "a", NAT: lab.RandomPorts}).join(token)
			b := f.addMachine(lab.HostOptions{Name: "b", NAT: lab.RandomPorts}).join(token)
			f.authority.Kill()
			f.lighthouse.daemon.Kill()

			south.daemon = f.spawn(south.Host, second.binary, "-config", south.dir)
			for _, m := range []*member{a.start(), b.start(), f.lighthouse.start()} {
				m.awaitFreshness(api.Confirmed)
			}
			a.reach(b)
		})
	}
}
