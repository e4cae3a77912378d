package fleetcmd

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/pki"
)

func TestAnotherCAIsDroppedWithItsFileAndComesBackOnlyByACommand(t *testing.T) {
	t.Parallel()
	r, partner := newRig(t), newRig(t)
	ca, guest := read(t, partner.file("ca.crt")), certIn(t, read(t, partner.file("north.crt")))
	write(t, r.file("other-cas.pem"), ca)
	a := r.serve().add("a").start() // whose own config.yml has that CA too
	if !a.admits(guest) {
		t.Fatal("the partner's host is refused")
	}
	r.put("other-cas.pem", "# none now\n")
	a.await("refusing the partner's host", func() bool { return !a.admits(guest) })

	r.put("other-cas.pem", ca)
	if wantText(t, r.run("status"), "laneway fleet trust"); len(r.policy().Trusted) != 1 {
		t.Error("a file alone brings the CA back")
	}
	if r.run("trust"); !a.admits(guest) {
		t.Error("the command does not bring the CA back")
	}
}

func TestACopyOfTheDirectoryDropsNoCAThatItNeverHad(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.database = newDatabase(t)
	second := *r.serve()
	second.dir = t.TempDir()
	check(t, os.CopyFS(second.dir, os.DirFS(r.dir)))
	write(t, r.file("other-cas.pem"), read(t, newRig(t).file("ca.crt")))
	r.run("trust")
	if second.run("status"); len(r.policy().Trusted) != 2 {
		t.Error("the CA is dropped")
	}
}

func TestANewCAStopsForTheHostsOfAnother(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	write(t, r.file("other-cas.pem"), read(t, newRig(t).file("ca.crt")))
	north := r.serve().lighthouse()
	old := north.cert().Issuer()
	out, err := r.try("rotate-ca")
	wantError(t, err, "stopped, and no host is cut off")
	if wantText(t, out, `hosts of the CA "Laneway CA" cannot join`); north.cert().Issuer() != old {
		t.Error("the lighthouse has a certificate that the other site refuses")
	}
}

func TestAnOldPolicyDropsNoCAThatWasTrustedAgain(t *testing.T) {
	t.Parallel()
	r, ca := newRig(t), read(t, newRig(t).file("ca.crt"))
	write(t, r.file("other-cas.pem"), ca)
	r.serve().lighthouse()
	laptop, backup := r.add("laptop").start(), r.backUp()
	r.put("other-cas.pem", "# none now\n")
	r.run("trust")
	laptop.stop()
	r.put("other-cas.pem", ca)
	r.run("trust")
	r.restore(backup).serve().add("caught-up")
	laptop.start()
	if r.add("later"); len(r.policy().Trusted) != 2 {
		t.Error("the CA is dropped")
	}
}

func TestARestoreDropsNoCAThatWasTrustedAgain(t *testing.T) {
	t.Parallel()
	r, ca := newRig(t), read(t, newRig(t).file("ca.crt"))
	write(t, r.file("other-cas.pem"), ca)
	r.serve().lighthouse()
	r.run("status")
	r.put("other-cas.pem", "# none now\n")
	backup := r.backUp()
	r.put("other-cas.pem", ca)
	r.run("trust")
	r.restore(backup).serve().add("caught-up")
	if wantText(t, r.run("status"), "laneway fleet trust"); len(r.policy().Trusted) != 2 {
		t.Error("the CA is dropped")
	}
	r.put("other-cas.pem", ca)
	if r.put("other-cas.pem", "# none now\n"); len(r.policy().Trusted) != 1 {
		t.Error("the restored directory cannot drop the CA")
	}
}

func TestACAIsDroppedWhileALighthouseIsDown(t *testing.T) {
	t.Parallel()
	r, partner, later := newRig(t), newRig(t), read(t, newRig(t).file("ca.crt"))
	ca, guest := read(t, partner.file("ca.crt")), certIn(t, read(t, partner.file("north.crt")))
	write(t, r.file("other-cas.pem"), ca)
	north, south := r.serve().twoLighthouses()
	north.stop()
	backup := r.backUp()
	write(t, r.file("other-cas.pem"), ca+later)
	r.run("trust") // which only south stores
	south.stop()
	r.restore(backup).serve()
	north.launch()
	r.put("other-cas.pem", "# none now\n")
	north.await("refusing the partner's host", func() bool { return !north.admits(guest) })
	south.launch()
	r.add("caught-up")
	if trusted := r.policy().Trusted; len(trusted) != 2 || !pki.Among(trusted, certIn(t, later)) {
		t.Errorf("the fleet trusts %v", trusted)
	}
}

func TestRootLetsTheAuthorityReadWhatItHasPutInTheDirectory(t *testing.T) {
	t.Parallel()
	const authority = 54321
	r := newRig(t).serve()
	check(t, os.Chown(r.dir, authority, authority))
	linked, shared := write(t, r.newHost().file("linked"), ""), write(t, r.newHost().file("shared"), "")
	check(t, errors.Join(os.Symlink(linked, r.file("linked.txt")), os.Link(shared, r.file("shared.txt")), os.Mkdir(r.file("hosts"), 0o755)))
	for name, command := range map[string]string{"other-cas.pem": "trust", "blocklist.yml": "status", "hosts/nas.crt": "token"} {
		write(t, r.file(name), "pki: {blocklist: []}\n")
		if command == "trust" { // as after scp and sudo mv
			check(t, os.Chown(r.file(name), authority+1, -1))
		}
		r.run(command)
		for path, owner := range map[string]uint32{r.file(name): authority, linked: 0, shared: 0} {
			var file unix.Stat_t
			if check(t, unix.Stat(path, &file)); file.Uid != owner {
				t.Errorf("after %s, %s belongs to %d", command, path, file.Uid)
			}
		}
	}
}
