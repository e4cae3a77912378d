package fleetcmd

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"
	"golang.org/x/text/encoding/unicode"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
)

func TestAHostGetsWhatItsTokenGrants(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		token := r.token("--groups", "render, gpu", "--unsafe-networks", "172.16.0.0/24", "--name", "gate", "--lifetime", "2h")
		wantText(t, token, `\Alwjoin1_[a-z2-7]+\z`)
		wantText(t, r.run("token", "list"), `0 of 1 .* gate +render,gpu +2h0m0s, routing for \[172.16.0.0/24\]`)
		h := r.newHost().join(token)
		c := h.cert()
		if got := fmt.Sprint(c.Name(), c.Networks(), c.Groups(), c.UnsafeNetworks()); got != "gate[10.42.255.254/16] [render gpu] [172.16.0.0/24]" {
			t.Errorf("the certificate says %s", got)
		}
		if left := time.Until(c.NotAfter()); left > 2*time.Hour || left < time.Hour {
			t.Errorf("the certificate lasts %v", left)
		}
		if _, cfg, _ := h.InForce(); fmt.Sprint(cfg.Lighthouse.Hosts, cfg.StaticHosts) != "[10.42.0.1] [{10.42.0.1 [192.0.2.1:4242]}]" {
			t.Errorf("the lighthouses are %v at %v", cfg.Lighthouse.Hosts, cfg.StaticHosts)
		}
		if info, err := os.Stat(h.file(configFile)); err != nil || info.Mode().Perm() != 0o600 || len(entriesOf(t, h.dir)) != 2 {
			t.Errorf("the directory has %v, and the key's file is %v, %v", entriesOf(t, h.dir), info, err)
		}
		if h.join(token); pki.Fingerprint(h.cert()) != pki.Fingerprint(c) {
			t.Error("joining again changed the certificate")
		}
	})
}

func entriesOf(t *testing.T, dir string) []os.DirEntry {
	entries, err := os.ReadDir(dir)
	check(t, err)
	return entries
}

func TestARefusedJoinSaysWhyAndChangesNothing(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		spent, withdrawn, expired, good := r.token(), r.token(), r.token("--expires", "1ms"), r.token("--uses", "9")
		r.newHost().join(spent, "--name", "first")
		r.run("token", "withdraw", withdrawn)
		r.add("gone")
		r.run("revoke", "gone")
		r.run("policy", r.rules("inbound: []", "inbound: [{proto: tcp, port: 22, host: bastion}]"))
		altered := func(change func(*protocol.Token)) string {
			token, err := protocol.ParseToken(good)
			check(t, err)
			change(&token)
			return token.Encode()
		}
		named := r.token("--name", "render-*")
		before := r.run("token", "list") + fmt.Sprint(r.status().Hosts)
		for _, c := range []struct{ token, name, want string }{
			{spent, "x", "is spent, as 1 host joined"},
			{withdrawn, "x", "has been withdrawn"},
			{expired, "x", "expired at"},
			{good[:len(good)-5], "x", "cut short or mistyped"},
			{altered(func(t *protocol.Token) { t.Secret[0]++ }), "x", "does not know this token"},
			{altered(func(t *protocol.Token) { t.Key[0]++ }), "x", "not this fleet's authority"},
			{good, "first", "taken, by the host at 10.42.255.254"},
			{good, "NORTH", "taken, by the host at 10.42.0.1"},
			{good, "gone", "needs a token made with --name gone"},
			{good, "bastion", "needs a token made with --name bastion"},
			{good, "x'; DROP TABLE hosts; --", "cannot be a host's name"},
			{good, "10.42.0.1", "it is an address"},
			{named, "files-1", `is for hosts named render-\*`},
		} {
			h := r.newHost()
			if wantError(t, h.tryJoin(c.token, "--name", c.name), c.want); len(entriesOf(t, h.dir)) > 0 {
				t.Errorf("%s: the directory has %v", c.want, entriesOf(t, h.dir))
			}
		}
		if after := r.run("token", "list") + fmt.Sprint(r.status().Hosts); after != before {
			t.Errorf("before:\n%s\nafter:\n%s", before, after)
		}
		r.add("gone", "--name", "gone")
		r.add("bastion", "--name", "bastion")
	})
}

func TestAJoinWhoseReplyWasLostIsRepeated(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	token := r.token()
	a, h := r.applicant(token), r.newHost()
	lost, err := a.join(t.Context(), "a")
	check(t, err)
	write(t, h.file(pendingKey), string(cert.MarshalPrivateKeyToPEM(cert.Curve_CURVE25519, a.key.Private)))
	if h.join(token, "--name", "a"); pki.EncodeCerts(h.cert()) != lost.Certificate {
		t.Errorf("the second reply has %v", h.cert())
	}
}

func TestJoinWaitsForTheAuthority(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	token, h := r.token(), r.newHost()
	r.stop()
	wantError(t, h.tryJoin(token, "--timeout", "1s"), "gave up after 1s: no authority answers")
	joined := make(chan error)
	go func() { joined <- h.tryJoin(token) }()
	r.serve()
	check(t, <-joined)
}

func TestMachinesOfOneImageGetNamesOfTheirOwn(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	token := r.token("--uses", "2")
	a, b := r.newHost(), r.newHost()
	write(t, b.file("tuning.yml"), "lanes: {count: 4}")
	if a.join(token).cert().Name() == b.join(token).cert().Name() || b.own.Lanes.Count != 4 {
		t.Errorf("the names are %s and %s, and the second has %d lanes", a.cert().Name(), b.cert().Name(), b.own.Lanes.Count)
	}
}

func TestJoinReadsATokenAsPeopleSaveIt(t *testing.T) {
	r := newRig(t).serve()
	token := r.token("--uses", "9")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(token + "\r\n")
	check(t, err)
	for _, text := range []string{utf16, "\ufeff" + token + "\r\n", "# for tonight\n\"" + token[:40] + "\n  " + token[40:] + "\"\n"} {
		r.newHost().join("--token-file", write(t, r.newHost().file("token"), text))
	}
	t.Setenv(tokenVariable, token)
	r.newHost().join()
	if err := r.newHost().tryJoin("--token-file", token); err == nil || strings.Contains(err.Error(), token[20:]) {
		t.Errorf("a token in the place of its file: %v", err)
	}
}

func TestAHostWithBothVersionsKeepsBoth(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.sign("--name", "north", "--networks", "10.42.0.1/16", "--version", "1", "--in-pub", r.file("north.crt"), "--out-crt", r.file("north-v1.crt"))
	h := r.serve().fromInit("north")
	write(t, h.file("dual.yml"), "pki: {cert: "+write(t, h.file("both.crt"), read(t, r.file("north.crt"))+read(t, r.file("north-v1.crt")))+"}")
	h.join(r.token()).start()
	r.rotate()
	if _, _, id := h.InForce(); len(id.Credentials()) != 2 || !h.admits(id.Credentials()[0].Cert) {
		t.Errorf("it has %d certificates", len(id.Credentials()))
	}
}

func TestJoinLeavesABrokenConfigurationAlone(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	h := r.fromInit("north")
	write(t, h.file("extra.yml"), "listen: [")
	wantError(t, h.tryJoin(r.token()), "does not load.*extra.yml")
}

func TestACrowdAtTwoAuthoritiesSharesNoAddressAndOverusesNoToken(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.database = newDatabase(t)
	second := *r
	second.dir, second.listen = t.TempDir(), ownLoopback()
	check(t, os.CopyFS(second.dir, os.DirFS(r.dir)))
	north := r.serve().lighthouse()
	second.serve()
	north.await("told of both", func() bool { return len(north.current.Load().state.Policy.Authorities) == 2 })

	token := second.token("--uses", "40")
	addrs := make([]netip.Addr, 60)
	var crowd sync.WaitGroup
	for i := range addrs {
		crowd.Go(func() {
			if h := r.newHost(); h.tryJoin(token) == nil && h.load() == nil {
				addrs[i] = addrOf(h.cert())
			}
		})
	}
	crowd.Wait()
	addrs = slices.DeleteFunc(addrs, func(a netip.Addr) bool { return !a.IsValid() })
	if slices.SortFunc(addrs, netip.Addr.Compare); len(addrs) != 40 || len(slices.Compact(addrs)) != 40 {
		t.Errorf("a token of 40 uses gave %v", addrs)
	}

	// Either serves alone.
	r.stop()
	last := second.add("last")
	second.run("revoke", "last")
	north.await("refusing it", func() bool { return !north.admits(last.cert()) })
}

func TestEphemeralHostsComeFreeOnceTheyHaveExpired(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		token := r.token("--ephemeral", "--uses", "99", "--expires", "100h")
		r.add("fixed", "--lifetime", "1h")
		for i := range 4 {
			r.newHost().join(token, "--name", fmt.Sprint("spot-", i))
		}
		wantText(t, r.run("revoke", "spot-0"), "could join again with its token")
		a := r.applicant(token)

		r.ahead.Store(int64(ephemeralLifetime + pki.ClockSlack - time.Minute))
		if blocked := r.policy().Blocklist; len(blocked) != 1 {
			t.Errorf("the blocklist has %q", blocked)
		}
		_, err := a.join(t.Context(), "new")
		wantError(t, err, "network 10.42.0.0/29 has no address left")
		_, err = a.join(t.Context(), "spot-0")
		wantError(t, err, "is taken")

		r.ahead.Add(int64(2 * time.Minute))
		if blocked, hosts := r.policy().Blocklist, r.status().Hosts; len(blocked) != 0 || len(hosts) != 2 {
			t.Errorf("the blocklist has %q, and the hosts are %v", blocked, hosts)
		}
		update, err := a.join(t.Context(), "spot-0")
		if check(t, err); addrOf(certIn(t, update.Certificate)).String() != "10.42.0.5" {
			t.Errorf("it got %v, where the expired host that is not ephemeral keeps 10.42.0.6", addrOf(certIn(t, update.Certificate)))
		}
	}, "--network", "10.42.0.0/29")
}

func TestInitGivesOutNothingThatTheFleetHas(t *testing.T) {
	t.Parallel()
	r := newRig(t, "--network", "10.42.0.0/29").serve()
	r.add("joined")
	for want, names := range map[string][]string{"has the name joined": {"joined"}, "has the address 10.42.0.6": {"a", "b", "c", "d", "e"}} {
		_, err := laneway(t.Context(), append([]string{"init", "--dir", r.dir, "--lighthouse", "192.0.2.1"}, names...)...)
		wantError(t, err, want)
	}
	r.init("north", "a")
}

func wantStatus(t *testing.T, err error, status int) {
	t.Helper()
	if refusal, _ := errors.AsType[*protocol.Refusal](err); refusal == nil || refusal.Status != status {
		t.Errorf("got %v, want status %d", err, status)
	}
}

// It runs alone, as it must make requests faster than the limit allows.
func TestTheAuthorityRefusesUnsoundRequests(t *testing.T) {
	r, ctx := newRig(t).serve(), t.Context()
	token := r.token("--uses", "9")
	member, stranger := r.applicant(token), r.applicant(token)
	joined, err := member.join(ctx, "member")
	check(t, err)
	sound := protocol.Sync{Certificate: joined.Certificate, Header: joined.Policy[:policy.HeaderLen]}
	forged := slices.Clone(joined.Policy)
	forged[1] = 0x7f // the top of its serial

	_, err = stranger.Join(ctx, protocol.Join{Secret: stranger.token.Secret[:], Certificate: read(t, r.file("north.crt"))})
	wantError(t, err, "not for this host's key")
	wantError(t, newRig(t).fromInit("north").tryJoin(token), "not a host's certificate from this fleet's CA")
	_, err = stranger.Sync(ctx, sound)
	wantStatus(t, err, http.StatusForbidden)
	wantStatus(t, stranger.Restore(ctx, protocol.Restore{}), http.StatusForbidden)
	_, err = member.Sync(ctx, protocol.Sync{Certificate: sound.Certificate, Header: forged})
	wantError(t, err, "not signed by this fleet's authority")
	wantError(t, member.Restore(ctx, protocol.Restore{Policy: forged}), "not signed by this fleet's authority")
	wantError(t, member.Restore(ctx, protocol.Restore{Records: []protocol.Record{{ID: "hosts/x", Sealed: make([]byte, 64)}}}), "damaged")
	_, err = stranger.join(ctx, strings.Repeat("x", protocol.MaxRequest))
	wantStatus(t, err, http.StatusRequestEntityTooLarge)
	keyless := protocol.NewClient(&protocol.Dialer{Key: member.token.Key, Addresses: func() []config.HostPort { return member.token.Authorities }})
	defer keyless.Close()
	_, err = keyless.Sync(ctx, sound)
	wantStatus(t, err, http.StatusUnauthorized)

	for deadline := time.Now().Add(patience); protocol.IsFinal(err) && time.Now().Before(deadline); {
		_, err = stranger.Join(ctx, protocol.Join{Name: "guess"})
	}
	wantStatus(t, err, http.StatusTooManyRequests)
	for range 1000 { // as the allowance grows meanwhile
		if _, err = keyless.Sync(ctx, sound); !protocol.IsFinal(err) {
			break
		}
	}
	wantStatus(t, err, http.StatusTooManyRequests)
	// A member at the same address is still served.
	_, err = member.Sync(ctx, sound)
	if s := r.status(); err != nil || s.Serial != 1 || len(s.Hosts) != 2 {
		t.Errorf("after all that: %v, %+v", err, s)
	}
}
