package fleetcmd

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/store"
	"laneway/internal/pki"
)

func TestTrustDatabaseUndoesNoDemotionThatAHostKnowsOf(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	desk, held := r.joinByHand("desk", "--lifetime", "100h", "--groups", "admin,staff")
	r.add("server").start()
	backup := r.backUp()
	r.ahead.Store(int64(200 * time.Hour)) // so that the only certificate in the backup is on no blocklist
	r.run("groups", "desk", "staff")
	r.restoreWithoutLedger(backup, north)
	r.awaitSigning()
	wantGroups(t, r.shows(desk, held.Certificate), "staff")
}

// offRecordTwin returns another key of a machine, with the certificate that another tool has signed for it.
func (r *rig) offRecordTwin(of cert.Certificate, token string) (*applicant, cert.Certificate) {
	f, err := locate(r.command())
	check(r.t, err)
	ca, err := f.OpenCA()
	check(r.t, err)
	twin, subject := r.applicant(token), pki.Subject(of)
	subject.PublicKey = twin.key.Public
	c, err := ca.Sign(subject, time.Now(), time.Hour)
	check(r.t, err)
	return twin, c
}

func TestTrustDatabaseKeepsOutTheCertificatesThatAreNotOnRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, token := r.lighthouse(), r.token("--uses", "9")
	r.add("server").start()
	twins := map[*applicant]cert.Certificate{}
	add := func(names ...string) {
		for _, name := range names {
			twin, c := r.offRecordTwin(r.add(name, "--groups", "admin").cert(), token)
			twins[twin] = c
		}
	}
	add("revoked", "demoted")
	backup := r.backUp()
	add("late-revoked", "late-demoted")
	r.run("revoke", "revoked", "late-revoked")
	r.run("groups", "demoted", "")
	successor := r.add("revoked", "--name", "revoked")
	r.run("groups", "late-demoted", "")
	r.restoreWithoutLedger(backup, north)
	r.awaitSigning()

	for twin, c := range twins {
		if _, err := twin.adopt(t, pki.EncodeCerts(c)); err == nil || !r.policy().Expels(c) {
			t.Errorf("%s is back, and its join says %v", c.Name(), err)
		}
	}
	// The next addresses are those that the backup lacks.
	for _, sound := range []*host{successor.join(token), r.add("next"), r.add("last")} {
		if r.policy().Expels(sound.cert()) {
			t.Errorf("%s is kept out", sound.cert().Name())
		}
	}
}

func TestAnEphemeralHostJoinsAgainAfterTrustDatabase(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, token, backup := r.lighthouse(), r.token("--ephemeral", "--uses", "9"), r.backUp()
	running, off := r.newHost().join(token, "--name", "running").start(), r.newHost().join(token, "--name", "off")
	r.restoreWithoutLedger(backup, north)
	r.awaitSigning()
	for _, h := range []*host{running, off} {
		if row := r.row(h.join(token).cert().Name()); !row.Joined || !row.Ephemeral {
			t.Errorf("it is %+v", row)
		}
	}
}

func TestTheNameOfARelayThatHasLapsedIsGuarded(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	hop := r.add("hop", "--ephemeral")
	r.run("policy", r.rules("relays:", "relays: [hop]"))
	token := r.token("--expires", "100h")
	r.ahead.Store(int64(2 * ephemeralLifetime))
	hop.await("forgotten", func() bool { return !r.row("hop").Joined })
	_, err := r.applicant(token).join(t.Context(), "Hop")
	wantError(t, err, "is in the shared rules")
}

func TestTrustDatabaseTakesNoGroupFromARunningHost(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, pc := r.lighthouse(), r.add("pc", "--groups", "render").start()
	backup := r.backUp()
	nextSecond()
	r.run("groups", "pc", "render,gpu")
	r.restoreWithoutLedger(backup, north)
	if r.awaitSigning(); !slices.Contains(r.row("pc").Groups, "gpu") || r.policy().Blocks(pc.cert()) {
		t.Errorf("it is %+v, and the blocklist is %q", r.row("pc"), r.policy().Blocklist)
	}
}

// No policy has an ephemeral host's groups, so only the ledger can tell.
func TestAnOldDatabaseBlocksNoHostForAGroup(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, south := r.twoLighthouses()
	pc, backup := r.add("pc", "--ephemeral", "--groups", "render").start(), r.backUp()
	north.stop()
	r.run("groups", "pc", "render,gpu")
	south.stop()
	promoted := pc.cert()
	r.restore(backup).serve()
	north.launch()
	pc.await("heard by an authority that publishes", func() bool { return r.row("pc").Online && r.publishesMeanwhile() })
	south.launch()
	if r.run("groups", "south", ""); !north.admits(promoted) {
		t.Error("its certificate has been blocked")
	}
}

func TestARestoreForgetsNoEphemeralHostThatLapsedInTheOutage(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	early := r.add("early", "--ephemeral")
	backup := r.backUp()
	late := r.add("late", "--ephemeral")
	thief, held := r.joinByHand("thief", "--ephemeral")
	r.run("revoke", "thief")
	r.restore(backup).ahead.Store(int64(2 * ephemeralLifetime))
	r.serve().awaitSigning()
	for _, h := range []*host{early, late} {
		if !r.row(h.cert().Name()).Joined {
			t.Fatalf("%s is forgotten", h.cert().Name())
		}
		h.renew(2 * ephemeralLifetime)
	}
	_, err := thief.Sync(t.Context(), held)
	wantError(t, err, "has been revoked")
}

func TestAChangeOfGroupsThatOnlyAPolicyTellsOfRevokesNoHost(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	r.add("server").start()
	off, regained := r.add("off", "--groups", "render,admin"), r.add("regained", "--groups", "render").start()
	r.run("groups", "off", "render,admin")
	backup, blocked := r.backUp(), []cert.Certificate{off.cert(), regained.cert()}
	r.run("groups", "off", "render")
	r.run("groups", "regained", "")
	r.run("groups", "regained", "render")
	r.restoreWithoutLedger(backup, north)
	r.awaitSigning()
	off.launch()
	for i, h := range []*host{off, regained} {
		h.await("back", func() bool {
			return slices.Equal(h.cert().Groups(), []string{"render"}) && h.admits(h.cert()) && r.row(h.cert().Name()).Online
		})
		if p := r.policy(); !p.Blocks(blocked[i]) || p.Blocks(h.cert()) {
			t.Errorf("for %s the blocklist is %q", h.cert().Name(), p.Blocklist)
		}
	}
}

func TestAnEphemeralHostOutlastsAChangeOfGroupsThatOnlyAPolicyTellsOf(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, server := r.lighthouse(), r.add("server").start()
	spot := r.add("spot", "--ephemeral", "--groups", "render,admin")
	backup, blocked := r.backUp(), spot.cert()
	r.run("groups", "spot", "render")
	server.await("refusing the first certificate", func() bool { return !server.admits(blocked) })
	r.restoreWithoutLedger(backup, north)
	r.awaitSigning()
	spot.launch()
	spot.await("back", func() bool {
		return slices.Equal(spot.cert().Groups(), []string{"render"}) && server.admits(spot.cert())
	})
	if !r.policy().Blocks(blocked) {
		t.Error("its first certificate is not blocked")
	}
}

// failOverAfterPromotion has "cert sign" give a host a group, and stops south. The database alone then goes back, and reads
// the certificate in the directory. It returns that once the authority publishes again, with north's word.
func (r *rig) failOverAfterPromotion(northMissesIt bool) cert.Certificate {
	north, south := r.twoLighthouses()
	pc, old := r.add("pc", "--groups", "render"), r.snapshot()
	if r.awaitEveryLedger(); northMissesIt {
		north.stop()
	}
	if r.must(pc.signAgain("render,admin")...); !northMissesIt {
		r.awaitEveryLedger()
		north.stop()
	}
	south.stop()
	promoted := read(r.t, pc.file("new"))
	r.restore(old).put("pc.crt", promoted)
	_, _ = r.try("status") // which fails, as no authority runs
	began := time.Now()
	r.serve()
	north.launch()
	north.await("heard by an authority that publishes", func() bool {
		return slices.ContainsFunc(query(r, (*store.Tx).Authorities), func(a *store.Authority) bool { return a.Seen.After(began) && a.Published > 0 })
	})
	return certIn(r.t, promoted)
}

func (r *rig) blocks(c cert.Certificate) bool {
	return slices.Contains(query(r, func(tx *store.Tx) ([]string, error) { return tx.PolicyBlocklist(r.now()) }), pki.Fingerprint(c))
}

func TestAFailoverBlocksNoCertificateThatALedgerExplains(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	if r.blocks(r.failOverAfterPromotion(false)) {
		t.Error("the sound certificate is blocked")
	}
}

func TestAWiderCertificateInTheDirectoryIsBlockedWhileALighthouseIsDown(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, south := r.twoLighthouses()
	pc, held := r.joinByHand("pc", "--groups", "render")
	wider := r.signOffRecord(pc, "--name", "pc", "--networks", certIn(t, held.Certificate).Networks()[0].String(), "--groups", "render,admin")
	south.stop()
	r.stop()
	r.put("pc.crt", wider)
	_, _ = r.serve().try("status") // which fails, as south is awaited
	north.await("refusing it", func() bool { return !north.admits(certIn(t, wider)) })
}

func TestALostMachinesGrantSparesTheNextHostOfItsName(t *testing.T) {
	t.Parallel()
	for _, known := range []bool{true, false} {
		t.Run(fmt.Sprint("the grant is known by then: ", known), func(t *testing.T) {
			t.Parallel()
			r := newRig(t).serve()
			north, peer := r.lighthouse(), r.add("peer").start()
			backup, lost := r.backUp(), r.add("pc", "--groups", "render").cert()
			r.run("groups", "pc", "gpu")
			if peer.await("refusing the first certificate", func() bool { return !peer.admits(lost) }); !known {
				peer.stop()
			}
			heard := func() bool { return r.policy().Grants.Find(addrOf(lost), "pc") != nil }
			r.restoreWithoutLedger(backup, north)
			if r.awaitSigning(); known {
				peer.await("heard", heard)
			}
			pc := r.add("pc", "--groups", "admin").cert()
			if !known {
				peer.launch()
				peer.await("heard", heard)
			}
			r.put("blocklist.yml", strings.Repeat("ab", 32)) // so that the directory is read again
			if p := r.policy(); p.Blocks(pc) || p.Expels(pc) || !p.Expels(lost) {
				t.Errorf("the new host is blocked: %t, and the grants are %+v", p.Blocks(pc), p.Grants)
			}
		})
	}
}
