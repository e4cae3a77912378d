package daemon

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
	"laneway/internal/statedir"
)

func TestAnEarlierFleetsHigherSerialHidesNoRevocation(t *testing.T) {
	t.Setenv("STATE_DIRECTORY", t.TempDir())
	present, earlier, path := policytest.New(), policytest.New(), t.TempDir()
	c := pkitest.NewCA("ca").Peer(pkitest.Host{Name: "pc", Networks: []string{"10.0.0.1/24"}}).Cert
	m := pki.Material{CAs: []cert.Certificate{present.CA.Cert}, Certs: []cert.Certificate{c}}
	store := func(dir statedir.Dir, f policytest.Fleet, serial uint64) {
		p := f.Policy(serial, 1).Policy
		p.Lineage = []string{pki.Fingerprint(f.CA.Cert)}
		signed, signErr := policy.Sign(p, serial, f.Key)
		state, err := agent.NewState(config.Fleet{Policy: signed.PEM()}, m.Certs)
		if err := errors.Join(signErr, err, dir.Create(), dir.Write(statedir.File{Name: "fleet", Version: 1}, state.Encode())); err != nil {
			t.Fatal(err)
		}
	}
	own, other := statedir.Find("", path), statedir.Dir(filepath.Join(path, config.StateFolder))
	for ours, theirs := range map[statedir.Dir]statedir.Dir{own: other, other: own} {
		store(ours, present, 2)
		store(theirs, earlier, 500)
		for _, pinned := range []string{present.Policy(1, 0).PEM(), ""} {
			l := &loaded{file: &config.File{Config: &config.Config{Fleet: config.Fleet{Policy: pinned}}}, state: own}
			if err := l.readFleet(path, m, memory{}); err != nil || l.left == nil && (l.member == nil || len(l.member.state.Revoked()) == 0) {
				t.Errorf("as a member (%t), the host forgets what %s has: %v", pinned != "", ours, err)
			}
		}
	}
}
