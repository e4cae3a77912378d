package fleetcmd

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"

	"github.com/slackhq/nebula/cert"
)

// signOffRecord signs a key as nebula-cert would, leaving no trace in the CA's directory.
func (r *rig) signOffRecord(a *applicant, flags ...string) string {
	r.t.Helper()
	elsewhere := emptyRig(r.t)
	for _, name := range []string{"ca.crt", "ca.key"} {
		write(r.t, elsewhere.file(name), read(r.t, r.file(name)))
	}
	public := write(r.t, elsewhere.file("pub"), string(cert.MarshalPublicKeyToPEM(cert.Curve_CURVE25519, a.key.Public)))
	elsewhere.sign(append(flags, "--in-pub", public, "--out-crt", elsewhere.file("out"))...)
	return read(r.t, elsewhere.file("out"))
}

func (a *applicant) adopt(t *testing.T, certificate string) (*protocol.Update, error) {
	return a.Join(t.Context(), protocol.Join{Secret: a.token.Secret[:], Certificate: certificate})
}

func TestATokenAdoptsOnlyTheNamesThatItGrants(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("vault", "render-1")
	token := r.token("--name", "render-*")
	wantError(t, r.fromInit("vault").tryJoin(token), `is for hosts named render-\*`)
	r.fromInit("render-1").join(token)
}

func TestARevokedHostDoesNotReturnWithAKeyThatIsOffRecord(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("lost")
	a := r.applicant(r.token())
	earlier := r.signOffRecord(a, "--name", "lost", "--networks", "10.42.0.2/16", "--groups", "admin")
	r.run("revoke", "lost")
	_, err := a.adopt(t, earlier)
	wantError(t, err, "a revoked host's")
	_, err = a.Sync(t.Context(), protocol.Sync{Certificate: earlier, Header: r.policy().Bytes[:policy.HeaderLen]})
	wantError(t, err, "a revoked host's")

	write(t, r.file("vouched-for.crt"), earlier)
	r.run("status")
	_, err = a.adopt(t, earlier)
	check(t, err)
}

func TestAnOldCertificateIsNotRenewedBesideOneThatGrantsLess(t *testing.T) {
	t.Parallel()
	for name, more := range map[string][]string{"group": {"--groups", "admin"}, "route": {"--unsafe-networks", "192.168.7.0/24"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t).serve()
			a := r.applicant(r.token())
			old := r.signOffRecord(a, append([]string{"--version", "1", "--name", "a", "--networks", "10.42.0.7/16"}, more...)...)
			time.Sleep(time.Second) // certificates count whole seconds
			present := r.signOffRecord(a, "--version", "2", "--name", "a", "--networks", "10.42.0.7/16")
			joined, err := a.adopt(t, old+present)
			if check(t, err); joined.Certificate != present {
				t.Errorf("the host is to use:\n%s", joined.Certificate)
			}
		})
	}
}

func TestGroupsBlocksWhatADemotionByHandHasLeft(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("--groups", "admin", "a")
	mighty := certIn(t, read(t, r.file("a.crt")))
	time.Sleep(time.Second) // certificates count whole seconds
	r.sign("--name", "a", "--networks", "10.42.0.2/16", "--groups", "render", "--in-pub", r.file("a.crt"), "--out-crt", r.file("demoted.crt"))
	if r.run("groups", "a", "render"); !r.policy().Blocks(mighty) || r.row("a").Revoked {
		t.Errorf("the blocklist has %q, and the host is %+v", r.policy().Blocklist, r.row("a"))
	}
}

func TestNoNewHostInheritsTheRoleOfAnEphemeralOne(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.add("beacon", "--ephemeral")
	r.add("hop", "--ephemeral")
	r.run("policy", r.rules("lighthouses:\n", "lighthouses:\n  beacon: [\"192.0.2.2:4242\"]\n"))
	r.run("policy", r.rules("relays:", "relays: [hop]"))
	r.ahead.Store(int64(13 * time.Hour))
	if r.policy(); r.row("beacon").Joined {
		t.Fatal("the ephemeral hosts are still there")
	}
	for _, name := range []string{"a", "b"} {
		if _, cfg, _ := r.add(name).InForce(); cfg.Lighthouse.AmLighthouse || cfg.Relay.AmRelay {
			t.Errorf("%s is a lighthouse or a relay", name)
		}
	}
}

func TestAHostThatWasRevokedByMistakeComesBack(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north, a := r.lighthouse(), r.add("gateway", "--groups", "site,edge", "--unsafe-networks", "192.168.7.0/24")
	before := a.cert()
	out := r.run("revoke", "gateway")
	advice := regexp.MustCompile(`(?m)laneway fleet token (--name.*)$`).FindStringSubmatch(out)
	if advice == nil {
		t.Fatalf("no way back in:\n%s", out)
	}
	check(t, os.Rename(a.file(configFile), a.file(configFile+".old")))
	after := a.join(r.token(strings.Fields(strings.ReplaceAll(advice[1], "'", ""))...)).cert()
	if after.Name() != "gateway" || !slices.Equal(after.Groups(), before.Groups()) || !slices.Equal(after.UnsafeNetworks(), before.UnsafeNetworks()) {
		t.Errorf("it came back as %v", pki.Subject(after))
	}
	if !north.admits(after) || north.admits(before) {
		t.Error("the lighthouse should admit the new key alone")
	}
}

func TestNoHostTakesANameThatDNSWouldConfuseWithAnothers(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		r.add("files")
		r.add("db.farm.internal")
		token := r.token("--name", "*", "--uses", "9")
		for _, name := range []string{"files.", "Files.farm.internal", "db"} {
			wantError(t, r.newHost().tryJoin(token, "--name", name), "in DNS")
		}
		r.newHost().join(token, "--name", "files-2.farm.internal")
		r.add("files.eu", "--name", "files.eu")
	})
}
