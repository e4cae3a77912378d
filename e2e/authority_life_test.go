package e2e

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

func TestAReplacedMachineAndAGuestBesideTheLastRelease(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released(lastWithoutSettings)
	check(t, err)
	f := newManagedFleet(t, lab.Options{})
	files := f.addMachine(lab.HostOptions{Name: "files"}).join(f.token()).startProgram(released)
	old := f.add("render", "--groups", "admin")
	f.run("groups", "render", "render")
	old.reach(files)

	next := f.addMachine(lab.HostOptions{Name: "reimaged"})
	_, err = next.Run(t.Context(), f.binary, "join", f.token("--replace", "render"), "--dir", next.dir)
	check(t, err)
	old.awaitShutOut(files)
	if next.start().reach(files); next.addr != old.addr {
		t.Errorf("it was at %s, and is at %s", old.addr, next.addr)
	}
	files.reach(next)

	guest := f.add("guest", "--until", time.Now().Add(10*time.Second).Format(time.RFC3339))
	guest.reach(files)
	f.authority.Kill()
	time.Sleep(10 * time.Second)
	guest.awaitShutOut(files)
}

func TestASpotHostJoinsByAnIDTokenAndLeaves(t *testing.T) {
	t.Parallel()
	f := newManagedFleet(t, lab.Options{})
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	issuer := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: public, KeyID: "k", Algorithm: oidc.EdDSA}}}
	listener, err := f.machine.Listen(8443)
	check(t, err)
	server := httptest.NewUnstartedServer(issuer)
	check(t, server.Listener.Close())
	server.Listener = listener
	url := "https://" + net.JoinHostPort("127.0.0.1", "8443") // in the authority's namespace
	issuer.SetIssuer(url)
	server.StartTLS()
	defer server.Close()
	roots := filepath.Join(f.lab.Dir, "issuer.pem")
	check(t, os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	f.authority.Kill()
	f.authority = f.spawn(f.machine, "env", "SSL_CERT_FILE="+roots, f.binary, "fleet", "serve", "--dir", f.dir, "--listen", netip.AddrPortFrom(f.machine.Underlay(), authorityPort).String())
	f.editRules("relays:", fmt.Sprintf("identities: [{issuer: %q, audience: farm, claims: {sub: pool}, groups: [spot]}]\nrelays:", url))

	spot := f.addMachine(lab.HostOptions{Name: "spot"})
	spot.write("id-token", oidctest.SignIDToken(private, "k", oidc.EdDSA, fmt.Sprintf(`{"iss":%q,"aud":"farm","sub":"pool","exp":%d}`, url, time.Now().Add(time.Hour).Unix())))
	_, err = spot.Run(t.Context(), f.binary, "join", f.token("--public"), "--id-token-file", spot.file("id-token"), "--dir", spot.dir, "--name", "spot")
	check(t, err)
	spot.start().reach(f.lighthouse)
	_, err = spot.Run(t.Context(), f.binary, "leave", "--dir", spot.dir)
	check(t, err)
	spot.awaitShutOut(f.lighthouse)
	if hosts := f.status().Hosts; len(hosts) != 1 {
		t.Errorf("the fleet has %+v", hosts)
	}
}
