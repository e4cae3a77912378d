package fleetcmd

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
)

// rotate is "rotate-ca" without its stops, and its wait for tunnels.
func (r *rig) rotate() {
	r.t.Helper()
	f, err := open(r.command())
	check(r.t, err)
	defer f.Store.Close()
	o := rotateOptions{Rotation: admin.Rotation{Admin: admin.Admin{Store: f.Store, Now: r.now, By: f.By}}}
	o.Keys, _, err = f.keys()
	check(r.t, err)
	for _, stage := range []admin.Stage{admin.Settled, admin.Trusting, admin.Renewing} {
		check(r.t, o.Advance(f.ctx, stage))
		_, err := o.AwaitHosts(f.ctx, patience)
		check(r.t, err)
	}
	check(r.t, f.updateCA(o.Keys))
}

func TestANewCAIsOfTheOldOnesKind(t *testing.T) {
	t.Setenv("NEBULA_CA_PASSPHRASE", "open sesame")
	r := emptyRig(t)
	r.must("cert", "ca", "--name", "farm", "--version", "1", "--curve", "P256", "--groups", "render", "--networks", "10.42.0.0/16",
		"--duration", "5000h", "--encrypt", "--argon-memory", "64", "--out-crt", r.file("ca.crt"), "--out-key", r.file("ca.key"))
	r.init("north")
	describe := func() string {
		ca := certIn(t, read(t, r.file("ca.crt")))
		subject := pki.Subject(ca)
		subject.PublicKey = nil
		return fmt.Sprint(subject, ca.NotAfter().Sub(ca.NotBefore()), strings.Contains(read(t, r.file("ca.key")), "ENCRYPTED"))
	}
	before := describe()
	r.serve().refuses(`the CA allows only \["render"\]`, "token", "--groups", "admin")
	a := r.add("a", "--groups", "render").start()
	old := a.cert()
	if r.rotate(); describe() != before {
		t.Errorf("the CA was %s, and is %s", before, describe())
	}
	r.init("by-hand")
	if a.admits(old) || !a.admits(a.cert()) || a.cert().Version() != cert.Version1 || !a.admits(certIn(t, read(t, r.file("by-hand.crt")))) {
		t.Errorf("the host has %v", a.cert())
	}
}

func TestANewCAKeepsOtherCAsAndRulesThatNameTheOldOne(t *testing.T) {
	t.Parallel()
	r, shared, own := newRig(t), newRig(t), newRig(t)
	old := read(t, r.file("ca.crt"))
	write(t, r.file("ca.crt"), read(t, shared.file("ca.crt"))+old)
	north := r.serve().fromInit("north")
	write(t, north.file("own.yml"), fmt.Sprintf("pki: {ca: %s}\nfirewall: {inbound: [{proto: tcp, port: 22, ca_sha: %q}]}",
		write(t, north.file("cas"), old+read(t, own.file("ca.crt"))), pki.Fingerprint(certIn(t, old))))
	north.join(r.token()).start()
	r.rotate()
	for _, site := range []*rig{shared, own} {
		if !north.admits(certIn(t, read(t, site.file("north.crt")))) {
			t.Error("another site's CA is lost")
		}
	}
	if _, cfg, _ := north.InForce(); !slices.ContainsFunc(cfg.Firewall.Inbound, func(r config.Rule) bool { return r.CASha == north.cert().Issuer() }) {
		t.Errorf("no rule names the new CA: %+v", cfg.Firewall.Inbound)
	}
}

func TestANewCARevivesAFleetWhoseCAHasExpired(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	a := r.add("a")
	r.ahead.Store(int64(400 * 24 * time.Hour))
	if problems := r.status().Problems; !strings.Contains(fmt.Sprint(problems), "The CA expired") {
		t.Errorf("the problems are %v", problems)
	}
	r.rotate()
	if a.renew(400 * 24 * time.Hour); !a.admits(a.cert()) || a.cert().NotAfter().Sub(r.now()).Round(time.Hour) != defaultLifetime {
		t.Errorf("the host has %v", a.cert())
	}
}

func TestANewCAStopsForEachHostThatItCannotReach(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("nebula")
	north, nebula := r.lighthouse(), r.fromInit("nebula")
	exported := func() *pki.Identity {
		write(t, nebula.file("fleet.yml"), r.run("export", "nebula"))
		f, err := config.Load(nebula.dir)
		check(t, err)
		id, err := pki.Load(f.Config.PKI, time.Now())
		check(t, err)
		return id
	}
	stops := func(id *pki.Identity, named string, flags ...string) {
		t.Helper()
		out, err := r.try(append([]string{"rotate-ca"}, flags...)...)
		wantError(t, err, "stopped, and no host is cut off")
		wantText(t, out, "^Not joined.*: "+named+`\.$`)
		if _, err := id.VerifyCert(north.cert(), time.Now()); err != nil || !north.admits(id.Newest()) {
			t.Errorf("the two no longer trust each other: %v", err)
		}
	}
	stops(exported(), "nebula")
	wantText(t, r.run("status"), "A change of CA has not been finished")
	r.init("meanwhile")
	stops(exported(), "meanwhile, nebula", "--force")
	if c := exported().Newest(); c.Issuer() != north.cert().Issuer() || time.Until(c.NotAfter()) < 364*24*time.Hour {
		t.Errorf("the exported certificate is %v", c)
	}
	if strings.Contains(read(t, nebula.file("fleet.yml")), "PRIVATE") {
		t.Error("the exported file holds a key")
	}
}

func TestExportSignsNothingThatAnotherCAWrote(t *testing.T) {
	t.Parallel()
	r, other := newRig(t).serve(), newRig(t)
	other.init("--groups", "admin", "planted")
	write(t, r.file("planted.crt"), read(t, other.file("planted.crt")))
	r.refuses("not a host's certificate from this fleet's CA", "export", "planted")
}

func TestAnInterruptedRunIsNotForcedPastAnUnseenStop(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve() // north has not joined
	r.refuses("stopped", "rotate-ca")
	view(r, func(a admin.Admin, ctx context.Context) (bool, error) { // as far as a forced run gets
		return true, admin.Rotation{Admin: a}.Advance(ctx, admin.Trusting)
	})
	r.refuses("stopped", "rotate-ca", "--force")
	wantText(t, r.run("rotate-ca", "--force"), "The old CA is retired")
}

func TestANewCAStopsForAHostWhoseClockIsSlow(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	slow, report := r.joinByHand("slow")
	background(t, func(ctx context.Context) {
		for report.Stored, report.Wait = true, true; ctx.Err() == nil; {
			report.Time = time.Now().Add(-20 * time.Minute)
			if update, err := slow.Sync(ctx, report); err == nil && update.Policy != nil {
				report.Header = update.Policy[:policy.HeaderLen]
			}
		}
	})
	north.await("beside a slow host", func() bool { return r.row("slow").Online })
	out, err := r.try("rotate-ca")
	wantError(t, err, "stopped")
	if wantText(t, out+r.run("status"), "clocks are slow.*: slow", "^slow: Its clock"); strings.Contains(out, "have a certificate") {
		t.Error("the others have certificates that it refuses")
	}
}
