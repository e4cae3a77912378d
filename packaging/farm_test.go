package packaging

import (
	"crypto/ed25519"
	"encoding/pem"
	"fmt"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// serveIssuer starts one on the machine's loopback, with its CA in /issuer.pem. It returns the URL, and an ID token with some claims.
func (m *machine) serveIssuer(claims string) (url, idToken string) {
	public, private, err := ed25519.GenerateKey(nil)
	check(m.t, err)
	issuer := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: public, KeyID: "k", Algorithm: oidc.EdDSA}}}
	server := httptest.NewUnstartedServer(issuer)
	check(m.t, server.Listener.Close())
	server.Listener, err = m.Listen(8443)
	check(m.t, err)
	url = "https://127.0.0.1:8443"
	issuer.SetIssuer(url)
	server.StartTLS()
	m.t.Cleanup(server.Close)
	m.write("/issuer.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
	return url, oidctest.SignIDToken(private, "k", oidc.EdDSA, fmt.Sprintf(`{"iss":%q,"exp":%d,%s}`, url, time.Now().Add(time.Hour).Unix(), claims))
}

// says fails unless a script succeeds, and prints each of some texts.
func (m *machine) says(script string, texts ...string) {
	m.t.Helper()
	said := m.run(script)
	for _, text := range texts {
		if !strings.Contains(said, text) {
			m.t.Fatalf("%s does not say %q:\n%s", script, text, said)
		}
	}
}

func TestTheManualsFarmUnderSystemdBesideAnOldRelease(t *testing.T) {
	t.Parallel()
	released, err := binaries.Released("e3a2b90a") // the last with no settings
	check(t, err)
	l := lab.ForTest(t, lab.Options{Hosts: 3})
	north, render, old := boot(t, l, l.Hosts[0]), boot(t, l, l.Hosts[1]), boot(t, l, l.Hosts[2])
	page := func(page, heading string, block int, swaps ...string) string {
		return strings.NewReplacer(append(swaps, "192.0.2.1", north.Underlay4().String())...).Replace(codeUnder(t, page, heading)[block])
	}
	join := func(m *machine, token string, swaps ...string) {
		m.run(page("fleet.md", "Joining", 1, append(swaps, "TOKEN", token)...))
		m.reach(north)
	}
	north.run(page("fleet.md", "A new fleet", 0))
	token := north.run(page("fleet.md", "Joining", 0))
	check(t, os.WriteFile("/proc/"+old.init+"/root/usr/bin/laneway", []byte(read(t, released)), 0o755))
	join(old, token, "render-1", "old")
	join(render, token)

	const settings, top = "fleet-settings.md", "Settings for a fleet"
	steps := strings.Split(page(settings, top, 1), "\n")
	north.run(steps[0] + "\nsed -i '/^groups:/d; /^settings:/d' rules.yml; cat >>rules.yml <<'END'\n" + page(settings, top, 0) + "END")
	north.says(steps[1], "tun.mtu from unset to 1400, on 3 hosts")
	north.says(steps[2], "in force on 2 of the 3 online hosts", "is too old: old.")
	render.says("ip link show laneway0; ip route; bash -c '</dev/tcp/127.0.0.1/9100'; laneway -test -config /etc/laneway", "mtu 1400", "172.16.1.0/24", "lanes.stripe")
	north.says(steps[3], "in force on 3 of the 3 online hosts")
	render.says("ip link show laneway0", "mtu 1300")
	north.refuses("Has failed at stats.listen", "sed -i 's/:9100/:22/' rules.yml; laneway fleet policy rules.yml")
	north.run(steps[3])

	north.run(`echo 'LANEWAY_FLEET_FLAGS="--advertise ` + north.Underlay4().String() + ` --metrics 127.0.0.1:9280"' >/etc/default/laneway-fleet
		echo SSL_CERT_FILE=/issuer.pem >>/etc/default/laneway-fleet`)
	issuer, idToken := north.serveIssuer(`"aud":"laneway-farm","sub":"gpu-pool","cloud":{"project":"studio-1"}`)
	north.run("systemctl restart laneway-fleet")
	north.await(`bash -c 'exec 3<>/dev/tcp/127.0.0.1/9280; printf "GET /metrics HTTP/1.0\r\n\r\n" >&3; cat <&3' | grep '^laneway_fleet_database_up 1'`)
	north.says(page("fleet-report.md", "The night's report", 0)+"grep -c '<html' night.html", "old")

	const life = "Reimaging, guests and leaving"
	reimage := "systemctl disable --now laneway; rm -rf /etc/laneway/* /var/lib/laneway/*"
	address := render.status().Host.Networks[0]
	render.run(reimage)
	join(render, north.run(page("fleet.md", life, 0)))
	if render.reach(old); render.status().Host.Networks[0] != address {
		t.Errorf("the replacement has not got %v", address)
	}
	render.run(reimage)
	join(render, north.run(page("fleet.md", life, 1, "2027-03-31", time.Now().AddDate(0, 0, 2).Format(time.DateOnly))), "render-1", "guest")
	north.says("laneway fleet status --group vendor --json", `"until"`)

	const noSecret = "Join with no secret in the image"
	north.run("laneway fleet policy >rules.yml; cat >>rules.yml <<'END'\n" + page("cloud.md", noSecret, 0, "https://id.example.org", issuer) + "END\nlaneway fleet policy rules.yml")
	render.run(reimage)
	render.write("/run/id-token", idToken)
	render.run(page("cloud.md", noSecret, 1, "TOKEN", north.run("laneway fleet token --public")) + "systemctl enable --now laneway")
	render.reach(old)
	spot := render.status().Host.Name
	render.run(page("fleet.md", life, 2) + "test ! -e /etc/laneway/config.yml; ! systemctl is-active laneway")
	old.await("! laneway status | grep " + spot)
	north.run("! laneway fleet status | grep " + spot)
	north.says(page("fleet-operations.md", "The log", 0), "token", "join", "rules", "leave", "gpu-pool")
}
