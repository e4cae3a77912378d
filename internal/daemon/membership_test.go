package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
	"laneway/internal/statedir"
)

func TestAHostKeepsItsFleetsStateUnderAnotherConfigPath(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	t.Setenv("STATE_DIRECTORY", t.TempDir())
	fleet, ca, first := policytest.New(), pkitest.NewCA("ca"), t.TempDir()
	host := func(i int) pki.Material {
		c := ca.Peer(pkitest.Host{Name: fmt.Sprint(i), Networks: []string{fmt.Sprintf("10.0.0.%d/24", i)}}).Cert
		return pki.Material{CAs: []cert.Certificate{fleet.CA.Cert}, Certs: []cert.Certificate{c}}
	}
	own, neighbour, p := host(1), host(2), fleet.Policy(2, 1).Policy
	p.Lineage = []string{pki.Fingerprint(fleet.CA.Cert)}
	revoking, err := policy.Sign(p, 2, fleet.Key)
	check(err)
	state, err := agent.NewState(config.Fleet{Policy: revoking.PEM()}, own.Certs)
	check(err)
	revoked := func(path, pinned string, m pki.Material) int {
		l := &loaded{file: &config.File{Config: &config.Config{Fleet: config.Fleet{Policy: pinned}}}, state: statedir.Find("", path)}
		switch check(l.readFleet(path, m, memory{})); {
		case l.member != nil:
			return len(l.member.state.Revoked())
		case l.left != nil:
			return len(l.left.state.Revoked())
		}
		return 0
	}
	for _, dir := range []statedir.Dir{statedir.Find("", first), statedir.Dir(filepath.Join(first, config.StateFolder))} {
		check(dir.Create())
		check(dir.Write(statedir.File{Name: "fleet", Version: 1}, state.Encode()))
		for _, pinned := range []string{fleet.Policy(1, 0).PEM(), ""} {
			path := filepath.Join(first, "config.yml")
			if ours, theirs := revoked(path, pinned, own), revoked(path, pinned, neighbour); ours != 1 || theirs != 0 {
				t.Errorf("from %s, as a member (%t), the host has %d revocations and another on its machine %d", dir, pinned != "", ours, theirs)
			}
		}
		check(os.RemoveAll(string(dir)))
	}
}

func TestAHostThatLosesItsFleetFileTrustsNoCAThatTheFleetHasEnded(t *testing.T) {
	fleet, retired, dropped, other := policytest.New(), policytest.New().CA.Cert, policytest.New().CA.Cert, policytest.New().CA.Cert
	p := fleet.Policy(2, 0)
	p.Lineage, p.Dropped = []string{pki.Fingerprint(retired)}, policy.Drops{pki.Fingerprint(dropped): time.Now()}
	left := &leftFleet{state: &agent.State{Policy: p}}
	for want, own := range map[cert.Certificate][]cert.Certificate{other: {retired, dropped, other}, fleet.CA.Cert: {retired, dropped}} {
		if got := left.stillTrusted(own); pki.EncodeCerts(got...) != pki.EncodeCerts(want) {
			t.Errorf("of %d CAs, the host trusts %v", len(own), got)
		}
	}
}
