package fleetcmd

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/knownbug"
	"laneway/internal/pki"
)

// asDesk returns the flags that sign the machine desk.
func asDesk(more ...string) []string {
	return append([]string{"--name", "desk", "--networks", "10.42.0.7/16"}, more...)
}

// nextSecond makes the next certificate begin later than the last.
func nextSecond() { time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) }

// put writes a file in the CA's directory as another tool would, and has the fleet read it.
func (r *rig) put(name, text string) string {
	r.t.Helper()
	write(r.t, r.file(name), text)
	r.run("status")
	return text
}

// shows makes one request with a certificate, and returns the one that the host is then to use.
func (r *rig) shows(a *applicant, certificate string) string {
	r.t.Helper()
	update, err := a.Sync(r.t.Context(), protocol.Sync{Certificate: certificate, Header: r.policy().Bytes[:policy.HeaderLen]})
	if check(r.t, err); update.Certificate != "" {
		return update.Certificate
	}
	return certificate
}

func (a *applicant) mustAdopt(t *testing.T, certificate string) string {
	t.Helper()
	joined, err := a.adopt(t, certificate)
	check(t, err)
	return joined.Certificate
}

func wantGroups(t *testing.T, certificate string, groups ...string) {
	t.Helper()
	if got := certIn(t, certificate).Groups(); !slices.Equal(got, groups) {
		t.Errorf("the host has the groups %q, want %q", got, groups)
	}
}

func TestNoOtherToolUndoesADemotion(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"member", "Nebula host", "new key"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := newRig(t).serve()
			a := r.applicant(r.token())
			if first := r.put("desk.crt", r.signOffRecord(a, asDesk("--groups", "admin,artist")...)); kind == "member" {
				a.mustAdopt(t, first)
			}
			r.run("groups", "desk", "artist")
			if nextSecond(); kind == "new key" {
				a = r.applicant(r.token())
			}
			again := r.put("desk.crt", r.signOffRecord(a, asDesk("--groups", "admin,artist")...))
			if !r.policy().Blocks(certIn(t, again)) || r.row("desk").Revoked {
				t.Errorf("the blocklist has %q, and the host is %+v", r.policy().Blocklist, r.row("desk"))
			}
			if kind == "Nebula host" {
				wantText(t, r.run("status"), `the group "admin".* is blocked`)
			}
			wantGroups(t, r.run("export", "desk"), "artist")
		})
	}
}

func TestAMemberGainsNothingByShowingACertificate(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	a := r.applicant(r.token())
	own := a.mustAdopt(t, r.signOffRecord(a, asDesk("--groups", "artist,gpu")...))
	nextSecond()
	for _, more := range [][]string{{"--groups", "admin"}, {"--unsafe-networks", "192.168.7.0/24"}, {"--name", "vault"}} {
		if got := r.shows(a, r.signOffRecord(a, asDesk(more...)...)); got != own {
			t.Errorf("with %q it is to use %v", more, certIn(t, got))
		}
	}
	wantGroups(t, r.shows(a, r.signOffRecord(a, asDesk("--groups", "artist")...)), "artist")
}

func TestAHostJoinsWithTheGroupsThatItHas(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ file, groups, duration string }{
		"expired":       {"replaced.pem", "artist,admin", "1ns"},
		"not installed": {"replaced.pem", "admin", "0"},
		"stray file":    {"job.crt", "admin", "1h"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t).serve()
			a := r.applicant(r.token())
			own := r.signOffRecord(a, asDesk("--groups", "artist")...)
			nextSecond()
			write(t, r.file(c.file), r.signOffRecord(a, asDesk("--groups", c.groups, "--duration", c.duration)...))
			wantGroups(t, r.shows(a, a.mustAdopt(t, r.put("desk.crt", own))), "artist")
		})
	}
}

func TestADemotionCoversEveryKeyOfTheMachine(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	token := r.token("--uses", "3")
	var keys []*applicant
	var certs []string
	for i := range 3 {
		keys = append(keys, r.applicant(token))
		if certs = append(certs, r.put("desk.crt", r.signOffRecord(keys[i], asDesk("--groups", "admin")...))); i > 0 {
			keys[i].mustAdopt(t, certs[i])
		}
	}
	r.run("groups", "desk", "guest")
	p := r.policy()
	for i, c := range certs {
		if !p.Blocks(certIn(t, c)) {
			t.Errorf("key %d is still an admin's", i)
		}
	}
	_, err := keys[0].adopt(t, certs[0])
	wantError(t, err, "on the blocklist")
	wantGroups(t, r.shows(keys[1], certs[1]), "guest")
}

func TestAGroupThatIsGivenBackRevokesNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	a := r.applicant(r.token())
	old := r.signOffRecord(a, asDesk("--groups", "render,gpu", "--duration", "1h")...)
	write(t, r.file("replaced.pem"), old)
	write(t, r.file("blocklist.yml"), pki.Fingerprint(certIn(t, old)))
	own := a.mustAdopt(t, r.put("desk.crt", r.signOffRecord(a, asDesk("--groups", "render")...)))
	r.run("groups", "desk", "render,gpu")
	for _, ahead := range []time.Duration{0, 60 * 24 * time.Hour} { // also once a renewal has found the listed one expired
		r.ahead.Store(int64(ahead))
		own = r.shows(a, own)
		if r.put("notes.txt", ahead.String()); r.row("desk").Revoked {
			t.Fatalf("after %v, another file has revoked the host", ahead)
		}
	}
	wantGroups(t, own, "render", "gpu")
}

func TestChangesOfGroupsWithinOneSecondRevokeNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.add("desk")
	f, err := open(r.command())
	check(t, err)
	defer f.Store.Close()
	keys, _, err := f.keys()
	check(t, err)
	now := time.Now()
	for _, groups := range []string{"render,gpu", "render", "render,gpu"} {
		h, _, err := admin.Admin{Store: f.Store, Now: func() time.Time { return now }}.SetGroups(t.Context(), keys, "desk", strings.Split(groups, ","))
		if check(t, err); h.ShutOut() {
			t.Fatalf("the groups %s shut the host out", groups)
		}
	}
}

func TestAJoinThatFailedLeavesNoRights(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	wrong := r.token("--groups", "admin", "--name", "vault", "--unsafe-networks", "192.168.7.0/24")
	a := r.applicant(wrong)
	unread, err := a.join(t.Context(), "")
	check(t, err)
	r.run("token", "withdraw", wrong)
	_, err = a.join(t.Context(), "")
	wantError(t, err, "has been withdrawn")

	a.token = r.applicant(r.token("--groups", "guest")).token
	joined, err := a.join(t.Context(), "laptop")
	check(t, err)
	wantGroups(t, joined.Certificate, "guest")
	if c, p := certIn(t, joined.Certificate), r.policy(); c.Name() != "laptop" || len(c.UnsafeNetworks()) > 0 || p.Blocks(c) || !p.Blocks(certIn(t, unread.Certificate)) {
		t.Errorf("it has %v, and the blocklist %q", c, p.Blocklist)
	}
}

func TestTheVersionThatEndsFirstTimesTheRenewal(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	a := r.applicant(r.token())
	both := a.mustAdopt(t, r.signOffRecord(a, asDesk("--version", "1", "--duration", "1h")...)+r.signOffRecord(a, asDesk()...))
	certs, err := pki.ParseCerts([]byte(r.shows(a, both)))
	if check(t, err); len(certs) != 2 || time.Until(certs[0].NotAfter()) < 2*time.Hour {
		t.Errorf("it has %v", certs)
	}
}

func TestAPatternGrantsNoGuardedName(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.add("render-lost")
	r.run("revoke", "render-lost")
	r.run("policy", r.rules("inbound: []", "inbound: [{proto: tcp, port: 22, host: render-master}]"))
	token := r.token("--name", "render-*")
	for _, name := range []string{"render-lost", "render-master"} {
		wantError(t, r.newHost().tryJoin(token, "--name", name), "needs a token made with --name "+name)
	}
	r.newHost().join(token, "--name", "render-1")
}

func TestAMachineWithSeveralKeysIsOneHost(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.lighthouse()
	token := r.token()
	r.put("replaced.pem", r.signOffRecord(r.applicant(token), asDesk("--duration", "1ns")...))
	r.put("earlier.crt", r.signOffRecord(r.applicant(token), asDesk()...))
	a := r.applicant(token)
	a.mustAdopt(t, r.signOffRecord(a, asDesk()...))
	if hosts := r.status().Hosts; len(hosts) != 2 || !hosts[0].Joined {
		t.Errorf("the hosts are %+v", hosts)
	}
	if out := r.run("policy", r.rules("relays:", "relays: []")); strings.Contains(out, "Not joined") {
		t.Errorf("an earlier key counts as a host:\n%s", out)
	}
}

func TestARestoreDoesNotWaitForALighthousesEarlierKey(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	old, north := r.lighthouse(), r.fromInit("north")
	old.stop() // and it counts as online for a moment yet
	r.sign("--name", "north", "--networks", "10.42.0.1/16", "--out-crt", north.file("crt"), "--out-key", north.file("key"))
	write(t, north.file("rekeyed.yml"), "pki: {cert: "+north.file("crt")+", key: "+north.file("key")+"}")
	north.join(r.token()).start()
	r.add("before")
	backup := r.backUp()
	r.stop()
	r.dir = backup
	r.serve().newHost().join(r.token(), "--timeout", patience.String())
}

func TestExportHasBothVersionsFromTwoFiles(t *testing.T) {
	t.Parallel()
	for _, files := range [][2]string{{"desk.crt", "desk-v2.crt"}, {"desk-v1.crt", "desk.crt"}} { // in either order
		r := newRig(t).serve()
		a := r.applicant(r.token())
		write(t, r.file(files[0]), r.signOffRecord(a, asDesk("--version", "1")...))
		nextSecond()
		write(t, r.file(files[1]), r.signOffRecord(a, asDesk()...))
		certs, _ := pki.ParseCerts([]byte(r.run("export", "desk")))
		if certs = slices.DeleteFunc(certs, cert.Certificate.IsCA); len(certs) != 2 {
			t.Errorf("from %q it has %d certificates", files, len(certs))
		}
	}
}

func TestAChangeOfGroupsThatARestoreHasLostRevokesNobody(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	desk := r.add("desk", "--groups", "admin")
	backup := r.backUp()
	r.run("groups", "desk", "render")
	desk.renew(0)
	r.stop()
	check(t, os.RemoveAll(r.dir))
	r.dir = backup
	r.serveTrusting(true)
	desk.launch()
	desk.await("back with its group", func() bool {
		row := r.row("desk")
		return row.Online && slices.Equal(row.Groups, []string{"render"})
	})
}

func TestRevocationCoversCertificatesThatAreNotOnRecord(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		north, token := r.lighthouse(), r.token("--uses", "9")
		present, moved := r.applicant(token), r.applicant(token)
		present.mustAdopt(t, r.signOffRecord(present, asDesk()...))
		unrecorded := map[string]string{
			"key":     r.signOffRecord(present, "--name", "alias", "--networks", "10.42.0.8/16"),
			"name":    r.signOffRecord(moved, asDesk("--networks", "10.42.0.9/16")...),
			"address": r.signOffRecord(r.applicant(token), asDesk("--name", "renamed")...),
		}
		bystander := r.signOffRecord(r.applicant(token), "--name", "other", "--networks", "10.42.0.10/16")
		_, _, id := north.InForce()
		connected, err := id.VerifyCert(certIn(t, unrecorded["name"]), time.Now())
		check(t, err)

		r.run("revoke", "desk")
		for shared, c := range unrecorded {
			if north.admits(certIn(t, c)) {
				t.Errorf("a certificate with the revoked host's %s is admitted", shared)
			}
		}
		if _, _, id = north.InForce(); !errors.Is(id.Recheck(connected, time.Now()), pki.ErrBlocklisted) || !north.admits(certIn(t, bystander)) {
			t.Error("its tunnel stays, or another host is refused")
		}
		_, err = moved.adopt(t, unrecorded["name"])
		wantError(t, err, "a revoked host's name")

		successor := certIn(t, r.put("desk.crt", r.signOffRecord(r.applicant(token), asDesk()...)))
		r.add("any") // a grant, which applies the revocation to its name once more
		north.await("admitting the successor", func() bool { return north.admits(successor) })
		if r.policy().Blocks(successor) {
			t.Error("the successor is revoked")
		}
	})
}

func TestADemotionThatIsOnlyOnRecordCounts(t *testing.T) {
	t.Parallel()
	for _, listed := range []bool{false, true} {
		r := newRig(t).serve()
		a := r.applicant(r.token())
		stale := r.signOffRecord(a, asDesk("--groups", "admin,artist")...)
		nextSecond()
		write(t, r.file("replaced.pem"), r.signOffRecord(a, asDesk("--groups", "artist", "--duration", "100h", "--version", "1,2")...))
		if listed {
			write(t, r.file("blocklist.yml"), pki.Fingerprint(certIn(t, stale)))
		}
		r.put("desk.crt", stale)
		r.put("notes.txt", "")
		exported := r.run("export", "desk")
		if wantGroups(t, exported, "artist"); !strings.Contains(exported, "BEGIN NEBULA CERTIFICATE-") {
			t.Error("version 1 is left out")
		}
	}
}

func TestANewKeyWithFewerGroupsDemotesTheMachine(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	a := r.applicant(r.token())
	earlier := a.mustAdopt(t, r.signOffRecord(a, asDesk("--groups", "admin,artist")...))
	r.sign(asDesk("--groups", "artist", "--out-crt", r.file("desk.crt"), "--out-key", r.file("desk.key"))...)
	if wantGroups(t, r.shows(a, earlier), "artist"); !r.policy().Blocks(certIn(t, earlier)) {
		t.Error("the earlier key is still an admin's")
	}
}

func TestHostsInSubfoldersAreOnRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	check(t, os.MkdirAll(r.file("hosts/desk"), 0o700))
	r.put("hosts/other-network.crt", read(t, newRig(t, "--network", "10.7.0.0/16").file("north.crt")))
	r.put("hosts/desk/host.crt", r.signOffRecord(r.applicant(r.token()), asDesk()...))
	if hosts := r.status().Hosts; len(hosts) != 2 || hosts[0].Name != "desk" {
		t.Errorf("the hosts are %+v", hosts)
	}
}

// Nebula judges a peer by its own cert package, with the CAs and the blocklist that it is given.
func TestNebulaRefusesARevokedHostsCertificateThatIsNotOnRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	a := r.applicant(r.token())
	a.mustAdopt(t, r.signOffRecord(a, asDesk()...))
	unrecorded := certIn(t, r.signOffRecord(a, asDesk("--duration", "1h")...))
	r.run("revoke", "desk")
	p := r.policy()
	pool, err := pki.NewPool(p.Trusted, p.Blocklist, time.Now())
	check(t, err)
	var admitted error
	if _, err := pool.VerifyCertificate(time.Now(), unrecorded); err == nil {
		admitted = errors.New("the revoked host is admitted")
	}
	knownbug.Always(t, "revoked-host-returns-off-record", admitted)
}

func TestThePolicyNamesARevokedLighthouse(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.twoLighthouses()
	r.run("revoke", "south")
	if p := r.policy(); len(p.RevokedLighthouses) != 1 || !slices.Contains(p.Expelled[0].Addrs, p.RevokedLighthouses[0]) {
		t.Errorf("it names %v", p.RevokedLighthouses)
	}
}

func TestADemotionCoversCertificatesThatAreNotOnRecord(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		north, token := r.lighthouse(), r.token("--uses", "9")
		sign := func(flags ...string) string { return r.signOffRecord(r.applicant(token), asDesk(flags...)...) }
		admin, guest := certIn(t, sign("--groups", "admin,guest")), certIn(t, sign("--groups", "guest"))
		namesake := certIn(t, sign("--groups", "admin", "--networks", "10.42.0.9/16"))
		r.put("desk.crt", sign("--groups", "admin"))
		r.run("groups", "desk", "guest")
		north.await("refusing the earlier key", func() bool { return !north.admits(admin) })
		if !north.admits(guest) || !north.admits(namesake) {
			t.Error("a certificate within the grant is refused, or another machine's")
		}
		r.sign(asDesk("--groups", "gpu", "--out-crt", r.file("next.crt"), "--out-key", r.file("next.key"))...)
		promoted := certIn(t, read(t, r.file("next.crt")))
		north.await("admitting a new key with other groups", func() bool { return north.admits(promoted) })
		if north.admits(admin) {
			t.Error("the earlier key is back")
		}
	})
}

func TestCertSignDemotesTheNextKeyOfAJoinedMachine(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, pc, next := r.lighthouse(), r.add("pc", "--groups", "admin,x").cert(), r.applicant(r.token())
	public := write(t, filepath.Join(t.TempDir(), "pub"), string(cert.MarshalPublicKeyToPEM(cert.Curve_CURVE25519, next.key.Public)))
	sign := func(groups string) string {
		out := filepath.Join(t.TempDir(), "next.crt")
		r.sign("--name", "pc", "--networks", pc.Networks()[0].String(), "--groups", groups, "--in-pub", public, "--out-crt", out)
		return read(t, out)
	}
	first := sign("admin,x")
	demoted := sign("x")
	north.await("refusing the earlier certificates", func() bool { return !north.admits(certIn(t, first)) && !north.admits(pc) })
	if wantGroups(t, r.shows(next, first), "x"); !north.admits(certIn(t, demoted)) {
		t.Error("the new certificate is refused")
	}
}

func TestTheGrantOfAListedKeySparesTheMachinesNextOne(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	pc := r.add("pc", "--groups", "x").cert()
	r.run("groups", "pc", "gpu")
	kept := r.policy().Grants
	r.put("blocklist.yml", pki.Fingerprint(certIn(t, r.run("export", "pc"))))
	if p := r.policy(); len(p.Grants) > 0 || !p.HasLost(pc, kept, nil) {
		t.Fatalf("the policy has the grants %+v, and a host would keep %+v", p.Grants, kept)
	}
	r.sign("--name", "pc", "--networks", pc.Networks()[0].String(), "--groups", "gpu,render", "--out-crt", r.file("next.crt"), "--out-key", r.file("next.key"))
	if p, next := r.policy(), certIn(t, read(t, r.file("next.crt"))); p.HasLost(next, kept, nil) || p.Expels(next) || p.Blocks(next) {
		t.Errorf("the next key is refused, under the grants %+v", p.Grants)
	}
}
