package packaging

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// The agent restarts 1.6, and signals any other.
func TestTheManualsAgentUnderSystemd(t *testing.T) {
	t.Parallel()
	dist, err := release()
	check(t, err)
	for version, starts := range map[string]string{"1.6.1": "-gt 1", binaries.Latest: "-eq 1"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			nebula, err := binaries.Binary(version)
			check(t, err)
			check(t, os.WriteFile(filepath.Join(dist, "nebula-"+version), []byte(read(t, nebula)), 0o755))
			l := lab.ForTest(t, lab.Options{Hosts: 2})
			north, desk := boot(t, l, l.Hosts[0]), boot(t, l, l.Hosts[1])
			north.run("laneway init --cert-version 1 --dir /var/lib/laneway-fleet north --lighthouse " + north.Underlay4().String() + `
				install -m 640 -g laneway /var/lib/laneway-fleet/north.yml /etc/laneway/config.yml
				systemctl start laneway-fleet; laneway fleet token | laneway join -; systemctl start laneway
				laneway fleet token | laneway join --dir /lost --name lost -`)
			desk.write("/etc/systemd/system/nebula.service", "[Service]\nExecStart=/usr/bin/nebula -config /etc/nebula\n")
			desk.run("cp /dist/nebula-" + version + " /usr/bin/nebula; systemctl daemon-reload")
			token := strings.TrimSpace(north.run("laneway fleet token --name desk"))
			desk.refuses("systemd has no unit other", "laneway agent join --service other "+token)
			desk.run(strings.ReplaceAll(codeUnder(t, "fleet-nebula.md", "On Linux")[0], "TOKEN", token) + "systemctl start nebula")
			desk.await("ping -c 1 -W 1 10.76.0.1")
			north.await("laneway fleet status | grep '^desk .* online .* nebula " + version + "'")

			north.run("laneway fleet revoke lost | grep 'in force on 2 of 2'")
			desk.await("journalctl -u nebula | grep -i blocklist")
			desk.await("ping -c 1 -W 1 10.76.0.1")
			desk.run(`test "$(journalctl -u nebula | grep -c 'Nebula interface is active')" ` + starts)
		})
	}
}
