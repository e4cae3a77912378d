package dns

import (
	"errors"
	"testing"

	"github.com/miekg/dns"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
	"laneway/internal/statedir"
)

// namesakes returns two hosts that are named db: one at 10.0.0.2, and one at 10.0.0.3 with a newer certificate.
func namesakes() (older, newer *pki.Peer) {
	older, newer = newPeer("db", "10.0.0.2/24"), newPeer("db", "10.0.0.3/24")
	newer.Cert = issuedLater{newer.Cert}
	return older, newer
}

func TestASilentHostGivesItsNameToOneThatAnswers(t *testing.T) {
	s := start(t, serving())
	standby, primary := namesakes()
	s.PeerUp(newPeer("alone", "10.0.0.4/24"))
	s.PeerUp(primary)
	s.PeerUp(standby)
	for _, step := range []struct {
		silent *pki.Peer
		want   string
	}{{nil, "10.0.0.3"}, {primary, "10.0.0.2"}, {nil, "10.0.0.3"}, {primary, "10.0.0.2"}} {
		s.WeighRivals(func(peer *pki.Peer) (bool, error) {
			if peer.Name != "db" {
				t.Errorf("asked about %s, which has no rival", peer.Name)
			}
			return peer == step.silent, nil
		})
		wantA(t, s, "db.", step.want)
	}
	s.WeighRivals(func(*pki.Peer) (bool, error) { return false, errors.New("stopping") })
	wantA(t, s, "db.", "10.0.0.2")
	s.PeerDown(standby)
	wantA(t, s, "db.", "10.0.0.3")
}

func TestAHostsArrivalHasItsNamesakesWeighedAtOnce(t *testing.T) {
	s := start(t, serving())
	standby, primary := namesakes()
	arrive := func(peer, silent *pki.Peer) {
		s.PeerUp(peer)
		s.WeighNamesakes(peer, func(p *pki.Peer) (bool, error) { return p == silent, nil })
	}
	arrive(primary, primary)
	arrive(standby, primary)
	wantA(t, s, "db.", "10.0.0.2")
	s.PeerDown(standby)
	arrive(standby, nil)
	wantA(t, s, "db.", "10.0.0.3")
}

func TestARestartLeavesANameWithTheHostThatWasRunning(t *testing.T) {
	s, dir := start(t, serving()), statedir.Dir(t.TempDir())
	running, retired := namesakes()
	s.PeerUp(retired)
	s.PeerDown(retired)
	s.PeerUp(running)
	for range 2 {
		s.Store(dir)
		s = start(t, serving())
		s.Recall(dir, mono.Now())
		wantA(t, s, "db.", "10.0.0.2")
	}
	s.PeerUp(retired)
	s.PeerDown(retired)
	wantA(t, s, "db.", "10.0.0.3")
}

func TestAnUpgradeKeepsTheCertificatesOfConnectedHosts(t *testing.T) {
	both := ca.Issue(pkitest.Host{Name: "dual", Networks: []string{"10.0.0.2/24", "fd00::2/64"}, Versions: []cert.Version{cert.Version1, cert.Version2}})
	v1, err1 := self.Readmit(both.Certs[0])
	v2, err2 := self.Readmit(both.Certs[1])
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	before, withTunnel, withoutTunnel := start(t, serving()), start(t, serving()), start(t, serving())
	before.PeerUp(v2)
	before.PeerUp(v1)

	withTunnel.Inherit(before.Save(mono.Now()), mono.Now())
	withTunnel.PeerUp(v1)
	if got := ask(t, withTunnel, "dual.", dns.TypeAAAA); got != "fd00::2" {
		t.Errorf("AAAA is %s", got)
	}

	withoutTunnel.Inherit(before.Save(mono.Now()), mono.Now())
	withoutTunnel.SetHost(serving(), pkitest.NewCA("other").Identity(pkitest.Host{Name: "beacon", Networks: []string{"10.0.0.1/24"}}))
	wantA(t, withoutTunnel, "dual.", "NXDOMAIN")
}
