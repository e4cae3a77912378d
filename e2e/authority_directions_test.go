package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/fleet/admin"
	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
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
	knownbug.Always(t, "lighthouses-refuse-each-other", west.start().confirmedInTime())
}

// missPromotion has a host miss the second of two quick changes to its lighthouse's groups, and start with no authority.
func missPromotion(t *testing.T, lighthouseBinary string) *member {
	f := newFleetOf(t, lighthouseBinary, lab.Options{})
	f.authority.Kill()
	f.binary = software(t, ours).Binary
	f.serve()
	pc := f.add("pc")
	regroup := func(groups ...string) {
		f.run("groups", "north", strings.Join(groups, ","))
		serial := f.status().Serial
		f.awaitRow(f.lighthouse, patience, func(h admin.HostStatus) bool {
			return h.Serial == serial && slices.Equal(f.lighthouse.status().Host.Certificate.Groups, groups)
		})
	}
	regroup("infra")
	serial := f.status().Serial
	f.awaitRow(pc, patience, func(h admin.HostStatus) bool { return h.Serial == serial })
	pc.daemon.Kill()
	regroup("dns", "infra")
	f.authority.Kill()
	return pc.start()
}

func (m *member) confirmedInTime() error {
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(time.Second) {
		if m.status().Host.Fleet.Freshness == api.Confirmed {
			return nil
		}
	}
	return fmt.Errorf("%s is not confirmed", m.Name)
}

func TestAHostThatMissedItsLighthousesPromotionStarts(t *testing.T) {
	t.Parallel()
	missPromotion(t, software(t, ours).Binary).awaitFreshness(api.Confirmed)
}

func TestAHostThatMissedThePromotionOfAnOldLighthouseStarts(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(firstWithFleets)
	check(t, err)
	knownbug.Always(t, "promoted-lighthouse-is-refused", missPromotion(t, released).confirmedInTime())
}
