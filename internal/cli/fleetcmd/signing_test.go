package fleetcmd

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/config"
)

func (r *rig) tryInit(names ...string) (string, error) {
	return laneway(r.t.Context(), append([]string{"init", "--dir", r.dir, "--lighthouse", "192.0.2.1"}, names...)...)
}

// tryCert runs "cert sign" or "cert renew" with the directory's CA.
func (r *rig) tryCert(verb string, args ...string) (string, error) {
	return laneway(r.t.Context(), append([]string{"cert", verb, "--ca-crt", r.file("ca.crt"), "--ca-key", r.file("ca.key")}, args...)...)
}

func (r *rig) trySign(name, network string) (string, error) {
	return r.tryCert("sign", "--name", name, "--networks", network, "--out-crt", r.file(name+".crt"), "--out-key", r.file(name+".key"))
}

func TestWhatACommandSignsIsTakenAtOnce(t *testing.T) {
	onEachDatabase(t, func(t *testing.T, r *rig) {
		token := r.token()
		r.init("files")
		wantError(t, r.newHost().tryJoin(token, "--name", "files"), "is taken")
		_, err := r.trySign("nas", "10.42.255.254/16")
		check(t, err)
		wantError(t, r.newHost().tryJoin(token, "--name", "nas"), "is taken")
		if addr := addrOf(r.newHost().join(token, "--name", "joined").cert()).String(); addr != "10.42.255.253" {
			t.Errorf("a host joins at %s", addr)
		}
		for name, network := range map[string]string{"joined": "10.42.0.9/16", "other": "10.42.255.253/16"} {
			_, err := r.trySign(name, network)
			wantError(t, err, "belongs to joined at 10.42.255.253")
			if _, err := os.Stat(r.file(name + ".crt")); err == nil {
				t.Errorf("%s.crt is written", name)
			}
		}
	})
}

func TestCertRenewChangesNoHostsGroups(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.init("--groups", "admin,artist", "demoted", "promoted", "revoked")
	r.fromInit("demoted").join(r.token())
	r.run("groups", "demoted", "artist")
	r.run("groups", "promoted", "admin,artist,gpu")
	r.run("revoke", "revoked")
	nextSecond()
	out, err := r.tryCert("renew", "--duration", "100h", r.file("demoted.crt"), r.file("promoted.crt"), r.file("revoked.crt"))
	check(t, err)
	wantText(t, out, "demoted has lost a group", "promoted is renewed", "revoked has been revoked")
	r.run("status")
	if demoted, promoted := r.row("demoted"), r.row("promoted"); !slices.Equal(demoted.Groups, []string{"artist"}) || len(promoted.Groups) != 3 {
		t.Errorf("the hosts are %+v and %+v", demoted, promoted)
	}
	out, err = r.tryInit("revoked")
	check(t, err)
	wantText(t, out, "REVOKED")
}

func TestRootLeavesItsFilesToTheAuthority(t *testing.T) {
	t.Parallel()
	const authority = 54321
	r := newRig(t).serve()
	check(t, os.Chown(r.dir, authority, authority))
	r.init("files")
	_, err := r.trySign("nas", "10.42.0.9/16")
	check(t, err)
	_, err = r.tryCert("renew", "--duration", "1h", r.file("nas.crt"))
	check(t, err)
	for _, name := range []string{"files.yml", "files.crt", "nas.crt", "replaced.pem"} {
		var file unix.Stat_t
		if check(t, unix.Stat(r.file(name), &file)); file.Uid != authority || file.Mode&0o777 != 0o600 {
			t.Errorf("%s belongs to %d, with mode %o", name, file.Uid, file.Mode)
		}
	}
}

func TestAFileThatCannotBeReadHidesNoOther(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	token := r.token()
	check(t, os.Symlink("nowhere", r.file("broken.crt")))
	write(t, r.file("desk.crt"), r.signOffRecord(r.applicant(token), asDesk()...))
	for range 2 {
		wantText(t, r.run("status"), "warning: .*broken.crt", "^desk ")
	}
}

func TestInitInASnapshotGivesNoAddressTwice(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	north := r.lighthouse()
	r.stop()
	snapshot := t.TempDir()
	check(t, os.CopyFS(snapshot, os.DirFS(r.dir)))
	r.serve().init("later")
	later := certIn(t, read(t, r.file("later.crt")))
	north.stop()
	r.stop()

	r.dir = snapshot
	check(t, os.Remove(r.file("original.stamp"))) // which in a disk's snapshot would pass
	_, err := r.serve().tryInit("next")
	wantError(t, err, "lighthouse")
	north.launch()
	if r.init("next"); addrOf(certIn(t, read(t, r.file("next.crt")))) == addrOf(later) {
		t.Errorf("%s is given twice", addrOf(later))
	}
	_, err = r.tryInit("later")
	wantError(t, err, "has the name later")
}

func TestInitCanBeRepeatedAfterItHasFailedToWrite(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	check(t, os.Remove(r.file("issued.pem")))
	check(t, os.Mkdir(r.file("issued.pem"), 0o700))
	_, err := r.tryInit("files")
	wantError(t, err, "issued.pem")
	check(t, os.Remove(r.file("issued.pem")))
	r.init("other", "files")
	if hosts := r.status().Hosts; len(hosts) != 3 || certIn(t, r.run("export", "files")).String() != certIn(t, read(t, r.file("files.crt"))).String() {
		t.Errorf("the hosts are %+v", hosts)
	}
}

func TestInitTakesLighthousesAndCipherFromTheRules(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	r.add("south")
	r.run("policy", "--force", r.rules("lighthouses:\n", "cipher: chachapoly\nlighthouses:\n  south: [\"192.0.2.2:4242\"]\n"))
	for name, more := range map[string][]string{"a": nil, "b": {"--lighthouse", "192.0.2.2"}, "c": {"--lighthouse", "south=south.example.org"}} {
		r.init(append(more, name)...)
		f, err := config.Load(r.file(name + ".yml"))
		check(t, err)
		if cfg := f.Config; fmt.Sprint(cfg.Lighthouse.Hosts) != "[10.42.0.1 10.42.255.254]" || cfg.Cipher == config.CipherAES {
			t.Errorf("with %q it has the lighthouses %v, and %s", more, cfg.Lighthouse.Hosts, cfg.Cipher)
		}
	}
}
