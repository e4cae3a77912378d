package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/fleet/admin"
	"laneway/internal/knownbug"
	"laneway/internal/lab"
)

func TestAHostWhoseCertificateIsBlockedFindsAnAuthorityThatHasMoved(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	demoted := f.addMachine(lab.HostOptions{Name: "demoted", NAT: lab.RandomPorts}).join(f.token("--groups", "render"))
	f.authority.Kill()
	f.machine = f.addMachine(lab.HostOptions{Name: "elsewhere"}).Host
	f.serve()
	f.lighthouse.write("moved.yml", fmt.Sprintf("fleet: {authorities: %q}", netip.AddrPortFrom(f.machine.Underlay(), authorityPort)))
	f.lighthouse.reload()
	eventually(t, 2*patience, func() error {
		_, err := f.try("groups", "demoted", "")
		return err
	})
	demoted.start().awaitFreshness(api.Confirmed)
	demoted.reach(f.lighthouse)
}

func TestAFleetReturnsThoughALighthouseMissedAnothersArrival(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	south, west := f.addMachine(lab.HostOptions{Name: "south"}).join(f.token()), f.addMachine(lab.HostOptions{Name: "west"}).join(f.token())
	for _, m := range []*member{south, west} {
		m.write("role.yml", fmt.Sprintf("listen: {port: %d}", lab.Port))
		f.nameLighthouse(m)
	}
	f.awaitOnline(south.start(), west.start())
	eventually(t, patience, func() error { // once they have the records
		rules := filepath.Join(f.lab.Dir, "without-north.yml")
		check(t, os.WriteFile(rules, []byte(strings.Replace(f.run("policy"), "  north:", "#  north:", 1)), 0o600))
		_, err := f.try("policy", rules)
		return err
	})
	serial := f.status().Serial
	f.awaitRow(west, patience, func(h admin.HostStatus) bool { return h.Serial == serial })
	for _, p := range []*lab.Process{f.authority, f.lighthouse.daemon, south.daemon, west.daemon} {
		p.Kill()
	}
	check(t, os.RemoveAll(south.file("state"))) // so it has only the policy that it joined under

	south.start()
	west.start()
	shut := errors.New("west is not confirmed")
	for end := time.Now().Add(patience); shut != nil && time.Now().Before(end); time.Sleep(time.Second) {
		if west.status().Host.Fleet.Freshness == api.Confirmed {
			shut = nil
		}
	}
	knownbug.Always(t, "lighthouses-refuse-each-other", shut)
}
