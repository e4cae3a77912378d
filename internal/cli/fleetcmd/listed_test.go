package fleetcmd

import (
	"fmt"
	"testing"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/pki"
)

func TestAHostRefusesTheRenewalOfAListedCertificateThatItNeverSaw(t *testing.T) {
	t.Parallel()
	r := newRig(t).serve()
	server, laptop, other := r.add("server"), r.add("laptop", "--groups", "admin").start(), r.add("other", "--groups", "admin")
	regroup := func(groups string) cert.Certificate {
		before := pki.Fingerprint(laptop.cert())
		r.run("groups", "laptop", groups)
		laptop.await("renewed", func() bool { return pki.Fingerprint(laptop.cert()) != before })
		return laptop.cert()
	}
	write(t, server.file("list.yml"), fmt.Sprintf("pki: {blocklist: [%q]}", pki.Fingerprint(laptop.cert())))
	renewed := regroup("admin,more")
	check(t, server.load())
	server.start().await("refusing the renewal", func() bool { return !server.admits(renewed) })
	server.stopAndAwait()

	demoted := regroup("more")
	if check(t, server.load()); server.admits(renewed) || !server.admits(demoted) || !server.admits(other.cert()) {
		t.Errorf("after a restart it admits the renewal: %t, the demoted host: %t, and another: %t", server.admits(renewed), server.admits(demoted), server.admits(other.cert()))
	}
	write(t, server.file("list.yml"), "pki: {blocklist: []}")
	if check(t, server.load()); !server.admits(renewed) {
		t.Error("the refusal outlasts the entry")
	}
}
