package dns

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/slackhq/nebula/cert"

	"laneway/internal/knownbug"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
	"laneway/internal/statedir"
)

func wantA(t *testing.T, s *Server, name, want string) {
	t.Helper()
	if got := ask(t, s, name, dns.TypeA); got != want {
		t.Errorf("%s is %s, want %s", name, got, want)
	}
}

type issuedLater struct{ cert.Certificate }

func (c issuedLater) NotBefore() time.Time { return c.Certificate.NotBefore().Add(time.Hour) }

func TestAReplacementKeepsItsName(t *testing.T) {
	old, replacement := newPeer("files", "10.0.0.3/24"), newPeer("files", "10.0.0.2/24")
	replacement.Cert = issuedLater{replacement.Cert}
	s := start(t, serving())
	s.PeerUp(replacement)
	s.PeerUp(old)
	wantA(t, s, "files.", "10.0.0.2")
	s.PeerDown(replacement)
	wantA(t, s, "files.", "10.0.0.3")
	s.PeerDown(old)
	wantA(t, s, "files.", "10.0.0.2")
	s.PeerUp(old)
	s.SetHost(serving(), self.Blocking([]string{old.Fingerprint}))
	wantA(t, s, "files.", "10.0.0.2")
}

func TestAnUpgradeKeepsTheOrderOfANamesHolders(t *testing.T) {
	first, second := newPeer("files", "10.0.0.3/24"), newPeer("files", "10.0.0.2/24")
	before, after := start(t, serving()), start(t, serving())
	before.PeerUp(first)
	before.PeerUp(second)
	after.Inherit(before.Save(mono.Now()), mono.Now())
	after.PeerUp(second)
	after.PeerUp(first)
	wantA(t, after, "files.", "10.0.0.2")
}

func TestANameDoesNotLeadToTheNextHostAtItsAddress(t *testing.T) {
	s := start(t, serving())
	for _, peer := range []*pki.Peer{
		newPeer("db", "10.0.0.2/24"), newPeer("dual", "10.0.0.3/24", "fd00::3/64"), newPeer("six", "fd00::4/64"),
		newPeer("guest", "10.0.0.2/24", "fd00::3/64"), newPeer("visitor", "10.0.0.4/24", "fd00::4/64"),
	} {
		s.PeerUp(peer)
		s.PeerDown(peer)
	}
	wantA(t, s, "db.", "NXDOMAIN")
	wantA(t, s, "six.", "NXDOMAIN")
	wantA(t, s, "dual.", "10.0.0.3")
	if got := ask(t, s, "dual.", dns.TypeAAAA); got != "NOERROR" {
		t.Errorf("AAAA is %s, which another host has taken", got)
	}
}

func TestAHostThatLeavesSparesAnotherThatSharesItsAddress(t *testing.T) {
	s, six := start(t, serving()), newPeer("six", "fd00::2/64")
	s.PeerUp(six)
	s.PeerUp(newPeer("dual", "10.0.0.2/24", "fd00::2/64"))
	s.PeerDown(six)
	s.Sweep(mono.Now().Add(nameLifetime))
	wantA(t, s, "dual.", "10.0.0.2")
}

func TestANameIsJudgedByWhatIsTrustedNow(t *testing.T) {
	host := pkitest.Host{Name: "beacon", Networks: []string{"10.0.0.1/24"}}
	gone, expelling := newPeer("gone", "10.0.0.2/24"), ca.Issue(host)
	expelling.Expelled = func(c cert.Certificate) bool { return c.Name() == "gone" }
	for name, id := range map[string]*pki.Identity{
		"blocked":    self.Blocking([]string{gone.Fingerprint}),
		"revoked":    self.WithRevoked([]string{gone.Fingerprint}, nil),
		"expelled":   pkitest.Identity(expelling),
		"CA removed": pkitest.NewCA("other").Identity(host),
	} {
		t.Run(name, func(t *testing.T) {
			reloaded, upgraded, restarted, dir := start(t, serving()), start(t, serving()), start(t, serving()), statedir.Dir(t.TempDir())
			reloaded.PeerUp(gone)
			reloaded.Store(dir)
			reloaded.PeerDown(gone)
			saved, all := reloaded.Save(mono.Now()), []*Server{reloaded, upgraded, restarted}
			for _, s := range all {
				s.SetHost(serving(), id)
			}
			upgraded.Inherit(saved, mono.Now())
			restarted.Recall(dir, mono.Now())
			wantA(t, restarted, "gone.", "SERVFAIL") // it may run with another certificate
			restarted.LearnFor(0, mono.Now())
			for _, s := range all {
				wantA(t, s, "gone.", "NXDOMAIN")
			}
		})
	}
}

func TestARestartedLighthouseDeniesNoHost(t *testing.T) {
	first, dir := start(t, serving()), statedir.Dir(t.TempDir())
	first.PeerUp(newPeer("files", "10.0.0.2/24"))
	if first.Store(dir) == 0 || first.Store(dir) != 0 {
		t.Error("one change must be written once")
	}
	for _, c := range []struct {
		dir             statedir.Dir
		ago             time.Duration
		files, newcomer string
	}{{dir, 0, "10.0.0.2", "SERVFAIL"}, {dir, learnTime, "10.0.0.2", "NXDOMAIN"}, {statedir.None, 0, "SERVFAIL", "SERVFAIL"}} {
		s := start(t, serving())
		s.Recall(c.dir, mono.Now().Add(-c.ago))
		wantA(t, s, "files.", c.files)
		wantA(t, s, "newcomer.", c.newcomer)
		if got := ask(t, s, "2.0.0.10.in-addr.arpa.", dns.TypePTR); got != c.newcomer {
			t.Errorf("PTR is %s, want %s", got, c.newcomer)
		}
	}
}

func storedNames(t testing.TB) []byte {
	s, dir, left := NewServer(nil), statedir.Dir(t.TempDir()), newPeer("left", "10.0.0.3/24")
	s.SetHost(serving(), self)
	s.PeerUp(newPeer("stays", "10.0.0.2/24"))
	s.PeerUp(left)
	s.PeerDown(left)
	s.Store(dir)
	data, err := dir.Read(namesFile)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestStoredNamesAgeOnlyOnceTheirHostsHaveLeft(t *testing.T) {
	s := start(t, serving())
	if err := s.restore(storedNames(t), mono.Now(), time.Now().Add(nameLifetime+time.Hour)); err != nil {
		t.Fatal(err)
	}
	wantA(t, s, "stays.", "10.0.0.2")
	wantA(t, s, "left.", "NXDOMAIN")
}

func FuzzStoredNames(f *testing.F) {
	f.Add(storedNames(f))
	peer := newPeer("stays", "10.0.0.2/24")
	f.Fuzz(func(t *testing.T, data []byte) {
		s := NewServer(nil)
		s.SetHost(serving(), self)
		if s.restore(data, mono.Now(), time.Now()) != nil {
			return
		}
		s.Lookup("left")
		if s.PeerUp(peer); s.Lookup("stays") != netip.MustParseAddr("10.0.0.2") {
			t.Error("the file outranks a connected host")
		}
	})
}

// A resolver may take NXDOMAIN to cover all that is below a name (RFC 8020).
func TestTheParentOfANameExists(t *testing.T) {
	cfg := serving()
	cfg.Lighthouse.DNSSuffix = "farm.internal"
	s, peer := start(t, cfg), newPeer("db.rack.site", "10.0.0.2/24")
	s.PeerUp(peer)
	for _, name := range []string{"site.", "rack.site.", "site.farm.internal.", "internal."} {
		wantA(t, s, name, "NOERROR")
	}
	s.PeerDown(peer)
	s.Sweep(mono.Now().Add(nameLifetime))
	wantA(t, s, "site.", "NXDOMAIN")
}

func TestALighthouseWithANewDiskDeniesNoHost(t *testing.T) {
	s := start(t, serving())
	s.Recall(statedir.Dir(t.TempDir()), mono.Now())
	wantA(t, s, "files.", "SERVFAIL")
	s.Recall(statedir.Dir(t.TempDir()), mono.Now().Add(-learnTime))
	wantA(t, s, "files.", "NXDOMAIN")
}

type expiredSince struct{ cert.Certificate }

func (expiredSince) NotAfter() time.Time { return time.Now().Add(-time.Hour) }

func TestAReturningLighthouseDeniesNoHostThatMayHaveRenewed(t *testing.T) {
	before, dir, old := start(t, serving()), statedir.Dir(t.TempDir()), newPeer("db", "10.0.0.2/24")
	old.Cert = expiredSince{old.Cert}
	before.PeerUp(old)
	before.Store(dir)
	restarted, upgraded, now := start(t, serving()), start(t, serving()), mono.Now()
	restarted.Recall(dir, now)
	upgraded.Inherit(restarted.Save(now), now)
	upgraded.LearnFor(restarted.Learning(now), now)
	renewed := newPeer("db", "10.0.0.2/24")
	for _, s := range []*Server{restarted, upgraded} {
		wantA(t, s, "db.", "SERVFAIL")
		s.PeerUp(renewed)
		wantA(t, s, "db.", "10.0.0.2")
		s.SetHost(serving(), self.Blocking([]string{renewed.Fingerprint}))
		wantA(t, s, "db.", "NXDOMAIN")
	}
}

// musl goes on to its next search domain only after NXDOMAIN.
func TestARestartDoesNotEndASearchList(t *testing.T) {
	cfg, dir := serving(), statedir.Dir(t.TempDir())
	cfg.Lighthouse.DNSSuffix = "farm.internal"
	before, s := start(t, cfg), start(t, cfg)
	before.PeerUp(newPeer("db", "10.0.0.2/24"))
	before.Store(dir)
	s.Recall(dir, mono.Now())
	wantA(t, s, "db.farm.internal.", "10.0.0.2")
	var symptom error
	if got := ask(t, s, "db.north.farm.internal.", dns.TypeA); got != "NXDOMAIN" {
		symptom = errors.New("the first search domain gets " + got)
	}
	knownbug.Always(t, "servfail-ends-a-search-list", symptom)
}
