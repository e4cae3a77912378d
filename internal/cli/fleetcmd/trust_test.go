package fleetcmd

import (
	"os"
	"testing"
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
