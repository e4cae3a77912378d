package fleetcmd

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/cli/certcmd"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
)

// renew moves the clock, and has a host report until it has a new certificate.
func (h *host) renew(ahead time.Duration) {
	h.rig.t.Helper()
	before := pki.Fingerprint(h.cert())
	h.rig.ahead.Store(int64(ahead))
	h.launch()
	h.await("renewed", func() bool { return pki.Fingerprint(h.cert()) != before })
	h.stop()
}

func TestRevocationCoversEveryCertificateOfTheHost(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		r.init("lost")
		lost := r.fromInit("lost").join(r.token())
		all := []cert.Certificate{lost.cert()}
		r.run("groups", "lost", "render")
		lost.renew(0)
		elsewhere := r.newHost()
		r.sign("--name", "alias", "--networks", "10.42.9.9/16", "--in-pub", r.file("lost.crt"), "--out-crt", elsewhere.file("alias.crt"))
		r.sign("--name", "lost", "--networks", "10.42.0.2/16", "--out-key", elsewhere.file("key"), "--out-crt", elsewhere.file("rekeyed.crt"))
		all = append(all, lost.cert(), certIn(t, read(t, elsewhere.file("alias.crt"))), certIn(t, read(t, elsewhere.file("rekeyed.crt"))))

		r.refuses(`no host has the name or address "lots"`, "revoke", "lost", "lots")
		if blocked := r.policy().Blocklist; len(blocked) > 0 {
			t.Fatalf("a refused command blocked %q", blocked)
		}
		r.run("revoke", "lost")
		p := r.policy()
		for i, c := range all {
			if !p.Blocks(c) {
				t.Errorf("certificate %d, of %s, is not blocked", i, c.Name())
			}
		}
		wantError(t, lost.tryJoin(r.token("--expires", "9000h")), "has been revoked")
		r.refuses("has been revoked", "export", "lost")
		r.refuses("has been revoked", "groups", "lost", "a")
	})
}

func TestRenewalComesAtAboutHalfLifeAndNeverForARevokedHost(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	a := r.applicant(r.token("--lifetime", "100h", "--groups", "render"))
	joined, err := a.join(t.Context(), "a")
	check(t, err)
	held := protocol.Sync{Certificate: joined.Certificate, Header: joined.Policy[:policy.HeaderLen]}
	for _, step := range []struct {
		hour    time.Duration
		renewed bool
	}{{44, false}, {56, true}, {57, false}, {1000, true}} { // the last is long after it has expired
		r.ahead.Store(int64(step.hour * time.Hour))
		update, err := a.Sync(t.Context(), held)
		if check(t, err); update.Certificate != "" != step.renewed {
			t.Fatalf("in hour %d it got %q", step.hour, update.Certificate)
		}
		if step.renewed {
			held.Certificate = update.Certificate
			c := certIn(t, update.Certificate)
			if fmt.Sprint(pki.Subject(c)) != fmt.Sprint(pki.Subject(certIn(t, joined.Certificate))) || c.NotAfter().Sub(r.now()).Round(time.Hour) != 100*time.Hour {
				t.Errorf("in hour %d it got %v", step.hour, c)
			}
		}
	}
	r.run("revoke", "a")
	r.ahead.Store(int64(2000 * time.Hour))
	if blocked := r.policy().Blocklist; len(blocked) > 0 {
		t.Errorf("the blocklist keeps the expired %q", blocked)
	}
	_, err = a.Sync(t.Context(), held)
	wantError(t, err, "has been revoked")
}

func TestARevocationWithNoAuthorityFailsAndIsKept(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, lost := r.lighthouse(), r.add("lost")
	r.refuses("would leave no lighthouse", "revoke", "north")
	r.stop()
	r.refuses("no host has the change yet.*no authority is running", "revoke", "10.42.255.254")
	wantText(t, r.run("status"), "No authority is running", "^lost .* revoked")
	r.serve()
	north.await("refusing it", func() bool { return !north.admits(lost.cert()) })
}

func TestABrokenLinkHoldsUpNoRevocationAndIsNamed(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, lost := r.lighthouse(), r.add("lost")
	check(t, os.Symlink("nowhere", r.file(".#editor.yml")))
	r.run("policy", r.rules("", ""))
	check(t, os.Symlink("nowhere", r.file("stray.crt")))
	if r.refuses("may be missed.*stray.crt", "revoke", "lost"); north.admits(lost.cert()) {
		t.Error("the host is not revoked")
	}
}

func TestAHostsOwnBlocklistAndCertificateStay(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("disliked")
	disliked, a := certIn(t, read(t, r.file("disliked.crt"))), r.add("a")
	write(t, a.file("own.yml"), "pki: {blocklist: ["+pki.Fingerprint(disliked)+"]}")
	time.Sleep(time.Second) // certificates count whole seconds
	r.sign("--name", "a", "--networks", "10.42.255.254/16", "--groups", "by-hand",
		"--in-pub", write(t, a.file("old.crt"), pki.EncodeCerts(a.cert())), "--out-crt", a.file("new.crt"))
	write(t, a.file("signed.yml"), "pki: {cert: "+a.file("new.crt")+"}")
	check(t, a.load())
	a.start()
	lost := r.add("lost")
	r.run("revoke", "lost")
	if a.admits(disliked) || a.admits(lost.cert()) || !slices.Equal(a.cert().Groups(), []string{"by-hand"}) || len(r.row("a").Groups) != 1 {
		t.Errorf("it admits %t and %t, with the groups %q", a.admits(disliked), a.admits(lost.cert()), a.cert().Groups())
	}
}

func TestACertificateThatAHostRefusesHoldsUpNoRevocation(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	a, lost := r.add("a"), r.add("lost")
	behind := *r
	behind.ahead, a.rig = new(atomic.Int64), &behind
	r.ahead.Store(int64(60 * 24 * time.Hour))
	r.run("revoke", "lost")
	a.launch()
	a.await("refusing it", func() bool { return !a.admits(lost.cert()) })
}

func TestAHostThatLosesAGroupCannotGetItBack(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	token := r.token("--groups", "admin,render")
	north, a := r.lighthouse(), r.newHost().join(token, "--name", "a")
	mighty := a.cert()
	r.run("groups", "a", "admin,render,gpu")
	if !north.admits(mighty) {
		t.Error("a gain blocked the earlier certificate")
	}
	r.run("groups", "a", "render")
	a.join(token).renew(0) // from the first certificate, which its files still have
	a.renew(50 * 24 * time.Hour)
	if north.admits(mighty) || !north.admits(a.cert()) || !slices.Equal(a.cert().Groups(), []string{"render"}) {
		t.Errorf("it has the groups %q", a.cert().Groups())
	}
}

// The directory is one that the scripts of an earlier manual have kept.
func TestADirectoryWithNoAuthorityOpensWhole(t *testing.T) {
	t.Parallel()
	r, otherSite := newRig(t), newRig(t)
	r.init("--groups", "admin", "revoked", "demoted", "reissued", "plain")
	check(t, os.Remove(r.file("lighthouses.json")))
	fingerprint := func(name string) string { return pki.Fingerprint(certIn(t, read(t, r.file(name+".crt")))) }
	unknown := strings.Repeat("ab", 32)
	listed := []string{fingerprint("revoked"), fingerprint("demoted"), fingerprint("reissued"), unknown}
	for name, flags := range map[string][]string{"demoted": {"--networks", "10.42.0.3/16"}, "reissued": {"--networks", "10.42.0.4/16", "--groups", "admin"}} {
		r.sign(append(flags, "--name", name, "--duration", "999h", "--in-pub", r.file(name+".crt"), "--out-crt", r.file("next"))...)
		check(t, os.Rename(r.file("next"), r.file(name+".crt")))
	}
	r.sign("--name", "pruned", "--networks", "10.42.0.9/16", "--duration", "1ns", "--out-crt", r.file("pruned.crt"), "--out-key", r.file("pruned.key"))
	write(t, r.file("revoked.txt"), "\n"+fingerprint("pruned")+"\n")
	write(t, r.file("trust.yml"), "pki:\n  ca: |\n    "+certcmd.IndentPEM(read(t, r.file("ca.crt"))+read(t, otherSite.file("ca.crt"))))
	r.refuses("blocklist.yml is missing", "serve", "--listen", r.listen)
	write(t, r.file("blocklist.yml"), "\ufeffpki:\r\n  blocklist:\r\n    - "+strings.Join(listed, " # lost\r\n    - ")+"\r\n#    - "+fingerprint("plain"))

	north := r.serve().lighthouse()
	listed = append(listed, fingerprint("reissued"), fingerprint("pruned")) // a host with a slow clock would still accept the last
	if blocked := r.policy().Blocklist; !slices.Equal(blocked, slices.Sorted(slices.Values(listed))) {
		t.Errorf("the blocklist has %q", blocked)
	}
	for name, revoked := range map[string]bool{"revoked": true, "reissued": true, "pruned": true, "demoted": false, "plain": false} {
		if row := r.row(name); row.Revoked != revoked || name == "demoted" && len(row.Groups) > 0 {
			t.Errorf("%s: %+v", name, row)
		}
	}
	if !north.admits(certIn(t, read(t, otherSite.file("north.crt")))) {
		t.Error("the other site's CA is lost")
	}
	wantText(t, r.run("policy"), `^  north: \["192.0.2.1:4242"\]`)

	// The file still adds to the list, and takes nothing from it.
	joined := r.add("joined")
	write(t, r.file("blocklist.yml"), pki.Fingerprint(joined.cert()))
	if r.run("status"); len(r.policy().Blocklist) != len(listed)+1 || !r.row("joined").Revoked {
		t.Errorf("the blocklist has %q, and the host is %+v", r.policy().Blocklist, r.row("joined"))
	}
}

func TestACertificateStaysOnTheBlocklistWhenItsGroupIsGivenBack(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	gpu := r.add("gpu", "--groups", "admin,render")
	first := gpu.cert()
	r.sign("--name", "gpu", "--networks", first.Networks()[0].String(), "--groups", "render",
		"--in-pub", write(t, gpu.file("old.crt"), pki.EncodeCerts(first)), "--out-crt", gpu.file("new.crt"))
	if !r.policy().Blocks(first) {
		t.Fatal("the first certificate was never blocked")
	}
	r.run("groups", "gpu", "admin,render")
	if !r.policy().Blocks(first) {
		t.Error("a host that has only gossip would refuse this policy")
	}
	other := r.add("other")
	gpu.start().await("admitted with both groups", func() bool { return len(gpu.cert().Groups()) == 2 && other.admits(gpu.cert()) })
}
