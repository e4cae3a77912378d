package fleetcmd

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/store"
)

func TestNoCommandSucceedsWithoutALedger(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, token := r.lighthouse(), r.token()
	server, lost := r.add("server", "--groups", "admin").start(), r.add("lost")
	rules := r.rules("relays:", "relays: []")
	north.stopAndAwait()
	r.refusesAll("let north reach the authority, or revoke",
		"token", "token withdraw "+token, "revoke lost", "groups server guest", "policy "+rules, "rotate-ca --force")
	if p := r.policy(); server.admits(lost.cert()) || p.Blocks(server.cert()) || len(p.Trusted) != 1 {
		t.Errorf("the policy has %d CAs and blocks %q, where only the revocation should be in force", len(p.Trusted), p.Blocklist)
	}
	wantText(t, r.run("token", "list"), `\AID .*\n\z`)
	wantText(t, r.run("status"), "wait until a lighthouse can store them", "let north reach")
	r.run("export", "server") // whose certificate the ledger has
	north.start()
	r.run("revoke", "lost")
	r.run("token", "withdraw", token)
}

func TestARenewalIsGivenOutOnceALedgerHasIt(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	a, held := r.joinByHand("a", "--lifetime", "100h")
	north.stop()
	r.ahead.Store(int64(60 * time.Hour))
	if update, err := a.Sync(t.Context(), held); err != nil || update.Certificate != "" {
		t.Fatalf("with no lighthouse it got %+v, %v", update, err)
	}
	north.start().await("storing the renewal", func() bool {
		update, err := a.Sync(t.Context(), held)
		return err == nil && update.Certificate != ""
	})
}

func TestALighthouseBesideTheDatabaseIsNoSecondCopy(t *testing.T) {
	t.Parallel()
	r, north, south := northBesideTheDatabase(t)
	r.add("pc")
	token, first, backup := r.token(), r.applicant(r.token()), r.backUp()
	south.stop()
	joined := make(chan error, 1)
	background(t, func(ctx context.Context) {
		_, err := first.join(ctx, "first")
		joined <- err
	})
	r.refusesAll("let south reach the authority", "token withdraw "+token, "revoke pc")
	wantError(t, <-joined, "south reach the authority")

	// So the first machine can be lost whole.
	south.start()
	noneLost := changeAfterBackup(t, r, func() {})
	north.stop()
	check(t, os.RemoveAll(north.file("state")))
	r.restore(backup).serve()
	north.launch()
	noneLost()
}

func TestALaterHistoryConfirmsNoJoinThatWasRolledBack(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.database = newDatabase(t)
	north, token := r.serve().lighthouse(), r.token()
	rollBack, a := r.copyTables(), r.applicant(token)
	north.stop()
	joined := make(chan error, 1)
	background(t, func(ctx context.Context) {
		_, err := a.join(ctx, "lost")
		joined <- err
	})
	north.await("waited for", func() bool { return r.row("lost").Joined })
	rollBack()
	north.launch()
	if r.token(); <-joined == nil {
		t.Errorf("the join is confirmed, and its row is %+v", r.row("lost"))
	}
}

func TestALighthouseWithTheOnlyCopyStaysInTheRules(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	_, south := r.twoLighthouses()
	south.stop()
	r.add("late")
	withoutNorth := r.rules("  north:", "#  north:")
	r.refuses("let south reach the authority first", "policy", withoutNorth)
	south.start()
	r.awaitEveryLedger()
	r.run("policy", withoutNorth)
}

func TestAHostHasItsNewGroupWhenTheCommandReturns(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	laptop := r.add("laptop", "--groups", "staff").start()
	if wantText(t, r.run("groups", "laptop", "staff,admin"), "on 2 of 2 hosts"); !slices.Contains(laptop.cert().Groups(), "admin") {
		t.Errorf("it has the groups %q", laptop.cert().Groups())
	}
}

func northBesideTheDatabase(t *testing.T) (r *rig, north, south *host) {
	r = newRig(t)
	r.isOwn = func(netip.Addr) bool { return false }
	north, south = r.serve().twoLighthouses()
	shared, _, _ := net.SplitHostPort(r.listen)
	r.run("policy", r.rules("192.0.2.1", shared))
	r.awaitEveryLedger()
	return r, north, south
}

// A snapshot of the machine would have taken that ledger back too.
func TestALedgerBesideTheDatabaseConfirmsNoHostsPolicy(t *testing.T) {
	t.Parallel()
	r, north, south := northBesideTheDatabase(t)
	starting, report := r.joinByHand("starting")
	south.stop()
	r.stop()
	r.serve()
	north.await("enough to publish", r.publishesMeanwhile)
	_, err := starting.Sync(t.Context(), report)
	wantError(t, err, "let south reach the authority")
}

// stallLedger leaves a lighthouse connected and unable to store anything, as a full disk does.
func (h *host) stallLedger() (resume func()) {
	h.changing.Lock()
	resume = sync.OnceFunc(h.changing.Unlock)
	h.rig.t.Cleanup(resume)
	return resume
}

func TestADemotionThatNoLedgerCanStoreCutsNoHostOff(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"groups", "cert sign"} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			r := newRig(t).serve()
			north, pc := r.lighthouse(), r.add("pc", "--groups", "render,gpu").start()
			args, old := []string{"fleet", "--dir", r.dir, "groups", "pc", "render,staff"}, pc.cert()
			if command == "cert sign" {
				args = pc.signAgain("render,staff")
			}
			resume := north.stallLedger()
			_, err := laneway(t.Context(), args...)
			if wantError(t, err, "let north reach the authority"); !pc.admits(pc.cert()) {
				t.Fatal("its certificate is blocked, and it has no other")
			}
			resume()
			r.awaitEveryLedger()
			r.must(slices.Concat(args, map[string][]string{"cert sign": {"--duration", "100h"}}[command])...)
			pc.await("demoted", func() bool {
				return slices.Contains(pc.cert().Groups(), "staff") && pc.admits(pc.cert()) && !pc.admits(old)
			})
		})
	}
}

func TestADemotedHostNeedsNoLedgerToGetItsCertificate(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, pc := r.lighthouse(), r.add("pc", "--groups", "render,gpu")
	r.run("groups", "pc", "render")
	north.stop()
	f, err := open(r.command())
	check(t, err)
	check(t, errors.Join(f.Store.Update(t.Context(), func(tx *store.Tx) error { // as if the lighthouse had missed the command's last step
		h, err := tx.HostFor(pc.cert())
		h.SetGrant(h.Current.Groups, time.Now())
		return errors.Join(err, tx.PutHost(h))
	}), f.Store.Close()))
	pc.launch()
	pc.await("given its certificate", func() bool { return len(pc.cert().Groups()) == 1 })
}

func TestARevocationIsNotSafeInALedgerAlone(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, obstacle := r.lighthouse(), "state/.fleet.tmp"
	r.add("lost")
	eventually(t, func() error { return os.MkdirAll(north.file(obstacle+"/in-the-way"), 0o700) })
	r.refuses("until a lighthouse has stored policy .* north", "revoke", "lost")
	check(t, os.RemoveAll(north.file(obstacle)))
	r.run("policy", r.rules("relays:", "relays: []"))
}

// The silent one may have confirmed a change that both the snapshot and the other lack.
func TestOneLedgerOfTwoConfirmsNoHostsPolicy(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, south := r.twoLighthouses()
	earlier, itsReport := r.joinByHand("earlier")
	r.run("revoke", "earlier")
	starting, report := r.joinByHand("starting")
	r.add("lost")
	r.awaitEveryLedger()
	snapshot := r.snapshot()
	north.stop()
	r.run("revoke", "lost")
	south.stop()
	r.restore(snapshot).serve()
	north.launch()
	north.await("enough to publish", r.publishesMeanwhile)
	_, err := starting.Sync(t.Context(), report)
	wantError(t, err, "let south reach the authority")
	_, err = earlier.Sync(t.Context(), itsReport)
	wantError(t, err, "has been revoked")
}

// publishesMeanwhile reports whether an authority publishes in a round that is not over.
func (r *rig) publishesMeanwhile() bool {
	return slices.ContainsFunc(query(r, (*store.Tx).Authorities), func(a *store.Authority) bool { return a.Phase == store.CatchingUp && a.Published > 0 })
}

// signAgain returns the command line that signs a host's key with other groups.
func (h *host) signAgain(groups string) []string {
	r, c := h.rig, h.cert()
	return []string{
		"cert", "sign", "--ca-crt", r.file("ca.crt"), "--ca-key", r.file("ca.key"), "--out-crt", h.file("new"), "--name", c.Name(), "--groups", groups,
		"--networks", c.Networks()[0].String(), "--in-pub", write(r.t, h.file("pub"), string(cert.MarshalPublicKeyToPEM(c.Curve(), c.PublicKey()))),
	}
}

func TestADemotionOrANewCAIsNotSafeInALedgerAlone(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, pc := r.lighthouse(), r.add("pc", "--groups", "render,admin")
	eventually(t, func() error { return os.MkdirAll(north.file("state/.fleet.tmp/in-the-way"), 0o700) })
	_, err := laneway(t.Context(), pc.signAgain("render")...)
	wantError(t, err, "until a lighthouse has stored policy")
	r.refuses("until a lighthouse has stored policy", "rotate-ca", "--force")
}

func TestADemotionByTheNextKeyIsConfirmedWhenItIsRunAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, pc := r.lighthouse(), r.add("pc", "--groups", "render,admin").start()
	eventually(t, func() error { return os.MkdirAll(north.file("state/.fleet.tmp/in-the-way"), 0o700) })
	network := pc.cert().Networks()[0].String()
	for range 2 {
		_, err := laneway(t.Context(), "cert", "sign", "--ca-crt", r.file("ca.crt"), "--ca-key", r.file("ca.key"), "--name", "pc", "--networks", network,
			"--groups", "render", "--out-crt", pc.file("next.crt"), "--out-key", pc.file("next.key"))
		wantError(t, err, "until a lighthouse has stored policy")
		pc.await("demoted", func() bool { return len(pc.cert().Groups()) == 1 })
	}
}

// nextKeyOf returns a lighthouse that has been reinstalled, and the command that signs for its key.
func (r *rig) nextKeyOf(old *host) (next *host, sign []string) {
	next, c := r.fromInit(old.cert().Name()), old.cert()
	r.must("cert", "keygen", "--out-key", next.file("key"), "--out-pub", next.file("pub"))
	write(r.t, next.file("rekeyed.yml"), "pki: {cert: "+next.file("crt")+", key: "+next.file("key")+"}")
	return next, []string{
		"cert", "sign", "--ca-crt", r.file("ca.crt"), "--ca-key", r.file("ca.key"), "--name", c.Name(),
		"--networks", c.Networks()[0].String(), "--in-pub", next.file("pub"), "--out-crt", next.file("crt"),
	}
}

func TestALighthousesNextKeyExcusesOnlyItsOwnStart(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	old := r.lighthouse()
	r.add("bad")
	old.stopAndAwait()
	next, sign := r.nextKeyOf(old)
	r.must(sign...)
	other, joined := r.applicant(r.token()), make(chan error)
	go func() { _, err := other.join(t.Context(), "other"); joined <- err }()
	r.refuses("until a lighthouse has stored it", "revoke", "bad")
	wantError(t, <-joined, "until a lighthouse has stored it")
	next.join(r.token()).start()
	r.run("revoke", "bad")
}

func TestTheNextKeyOfABrokenLighthouseIsSignedOnceThatIsOff(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	old := r.lighthouse()
	eventually(t, func() error { return os.MkdirAll(old.file("state/.fleet.tmp/in-the-way"), 0o700) })
	_, sign := r.nextKeyOf(old)
	_, err := laneway(t.Context(), sign...)
	wantError(t, err, "until a lighthouse has stored policy")
	old.stopAndAwait()
	r.must(sign...)
}

func TestNoLighthouseIsReplacedWhileThoseThatStayAreOff(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	_, south := r.twoLighthouses()
	r.add("west")
	r.awaitEveryLedger()
	south.stopAndAwait()
	replaced := r.rules("  north:", "  west:")
	r.refuses("would not know the new one.*let south reach", "policy", replaced)
	wantText(t, r.run("policy"), "^  north:")
	south.start()
	r.run("policy", replaced)
}
