package fleetcmd

import (
	"strings"
	"testing"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
)

func TestRevocationReadsAllOfALongAndUntidyDirectory(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("lost", "next")
	earlier, filler := r.signOffRecord(r.applicant(r.token()), "--name", "lost", "--networks", "10.42.0.2/16"), read(t, r.file("north.crt"))
	torn := filler[:len(filler)/2]
	write(t, r.file("replaced.pem"), strings.Repeat(filler, 5<<20/len(filler))+torn+earlier)
	write(t, r.file("blocklist.yml"), "pki:\n  blocklist:\n    - "+strings.Repeat("ab", 32)+" # and no newline")
	r.run("revoke", "lost")
	r.run("revoke", "next")
	if p := r.policy(); len(p.Blocklist) != 4 || !p.Blocks(certIn(t, earlier)) {
		t.Errorf("the blocklist has %q", p.Blocklist)
	}
}

func TestAHostThatIsNamedLikeAFileOfTheFleetReplacesNone(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	before := r.run("export")
	for _, name := range []string{"trust", "blocklist", "fleet"} {
		r.add(name)
	}
	if after := r.run("export"); after != before {
		t.Errorf("the policy has become:\n%s", after)
	}
}

func TestNearTheEndOfTheCAACertificateIsRenewedOnceMore(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse() // whose certificate ends with the CA from the start
	a := r.applicant(r.token())
	joined, err := a.join(t.Context(), "a")
	check(t, err)
	r.ahead.Store(int64(350 * 24 * time.Hour))
	held := protocol.Sync{Certificate: joined.Certificate, Header: joined.Policy[:policy.HeaderLen]}
	last, err := a.Sync(t.Context(), held)
	if check(t, err); certIn(t, read(t, r.file("ca.crt"))).NotAfter().Sub(certIn(t, last.Certificate).NotAfter()) > time.Second {
		t.Errorf("it got %v", certIn(t, last.Certificate))
	}
	r.ahead.Add(int64(10 * 24 * time.Hour))
	held.Certificate = last.Certificate
	if again, err := a.Sync(t.Context(), held); err != nil || again.Certificate != "" {
		t.Errorf("it is renewed again, to no gain: %v", err)
	}
}

func TestAListedCertificateRevokesEveryOtherOfItsHost(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	first := r.add("desk", "--groups", "admin").cert()
	r.run("groups", "desk", "admin,gpu")
	if r.put("blocklist.yml", pki.Fingerprint(certIn(t, r.run("export", "desk")))); !r.policy().Blocks(first) {
		t.Error("the certificate that it joined with is still good")
	}
}

func TestTwoEntriesOnOneLineAreBothObeyed(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.init("a", "b")
	list := write(t, r.file("blocklist.yml"), pki.Fingerprint(certIn(t, read(t, r.file("a.crt"))))+pki.Fingerprint(certIn(t, read(t, r.file("b.crt")))))
	out, err := r.tryCert("renew", "--duration", "1h", "--blocklist", list, r.file("a.crt"), r.file("b.crt"))
	check(t, err)
	wantText(t, out, "a is on the blocklist", "b is on the blocklist")
	wantText(t, r.serve().run("status"), "^a .* revoked", "^b .* revoked")
}

func TestListingASupersededCertificateRevokesNoPromotedHost(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	a := r.applicant(r.token())
	old := r.signOffRecord(a, asDesk()...)
	write(t, r.file("replaced.pem"), old)
	write(t, r.file("blocklist.yml"), pki.Fingerprint(certIn(t, old)))
	r.put("desk.crt", r.signOffRecord(a, asDesk("--groups", "gpu")...))
	renewed := r.put("desk.crt", r.signOffRecord(a, asDesk("--groups", "gpu", "--duration", "100h")...))
	wantGroups(t, a.mustAdopt(t, renewed), "gpu")
}

func TestStatusTellsOfAHostThatAnEarlierEntryHasRevoked(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.init("a")
	write(t, r.file("blocklist.yml"), pki.Fingerprint(certIn(t, read(t, r.file("a.crt")))))
	_, err := r.tryCert("renew", "--duration", "1h", r.file("a.crt"))
	check(t, err)
	wantText(t, r.serve().run("status"), "^a: It is taken for revoked")
	if r.run("revoke", "a"); len(r.row("a").Problems) > 0 {
		t.Errorf("it still has %v", r.row("a").Problems)
	}
}

func TestAnEntryBesideADamagedFilePassesForNoChangeOfGroups(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	stolen, held := r.joinByHand("stolen", "--groups", "render")
	c := certIn(t, held.Certificate)
	r.sign("--name", "stolen", "--networks", c.Networks()[0].String(), "--groups", "render", "--out-crt", r.file("next.crt"), "--out-key", r.file("next.key"))
	write(t, r.file("stray.crt"), "-----BEGIN NEBULA CERTIFICATE-----\nAAAA\n-----END NEBULA CERTIFICATE-----\n")
	r.put("blocklist.yml", "pki: {blocklist: ["+pki.Fingerprint(c)+"]}")
	_, err := stolen.Sync(t.Context(), held)
	wantError(t, err, "has been revoked")
}
