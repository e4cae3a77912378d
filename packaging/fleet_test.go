package packaging

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// codeUnder returns the blocks of code under a heading of the manual.
func codeUnder(t *testing.T, page, heading string) (blocks []string) {
	t.Helper()
	_, section, _ := strings.Cut(read(t, "../docs/"+page), "# "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, m := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, m[1])
	}
	if len(blocks) == 0 {
		t.Fatalf("%s has no code under %q", page, heading)
	}
	return blocks
}

func (m *machine) await(script string) {
	m.t.Helper()
	eventually(m.t, func() error { _, err := m.try(script); return err })
}

// runCloudInit takes a machine through cloud-init's stages, with user data from its own disk.
func (m *machine) runCloudInit(userData string) {
	m.t.Helper()
	m.write("/var/lib/cloud/seed/nocloud/meta-data", "{instance-id: test, local-hostname: spot}")
	m.write("/var/lib/cloud/seed/nocloud/user-data", userData)
	m.run(`cloud-init schema --config-file /var/lib/cloud/seed/nocloud/user-data
		cloud-init init --local; cloud-init init; cloud-init single --name runcmd; cloud-init single --name scripts-user`)
}

// bootAuthority returns a machine that runs one, with a token in /token, and the configuration of its host north in a directory.
func bootAuthority(t *testing.T, dir string) *machine {
	t.Helper()
	l := lab.ForTest(t, lab.Options{Hosts: 1})
	m := boot(t, l, l.Hosts[0])
	m.run("laneway init --dir /var/lib/laneway-fleet north --lighthouse " + m.Underlay4().String() + `
		install -D -m 640 -g laneway /var/lib/laneway-fleet/north.yml ` + dir + `/config.yml
		systemctl start laneway-fleet; laneway fleet token >/token`)
	return m
}

func (m *machine) refuses(why, script string) {
	m.t.Helper()
	if said, err := m.try(script); err == nil || !strings.Contains(said, why) {
		m.t.Fatalf("%s: %v\n%s", script, err, said)
	}
}

func TestTheUnitStartsAfterATrialRunAsRoot(t *testing.T) {
	t.Parallel()
	m := bootAuthority(t, "/etc/laneway")
	m.run(`laneway join /token; laneway -config /etc/laneway &
		until [ -e /etc/laneway/state ]; do sleep 0.1; done; kill $!; wait
		systemctl enable --now laneway`)
	// On a host in no fleet, that folder may be the operator's, with a blocklist.
	m.refuses("permission denied", "rm /etc/laneway/fleet.yml; laneway reload")
}

func TestTheAuthorityReadsWhatRootPutsInItsDirectory(t *testing.T) {
	t.Parallel()
	m := bootAuthority(t, "/etc/laneway")
	m.run("laneway join /token; systemctl start laneway")
	m.await("laneway fleet status | grep '^1 of 1 host online'")
	m.run(`cd /root; umask 077
		laneway cert ca --name partner; cp ca.crt /var/lib/laneway-fleet/other-cas.pem; laneway fleet trust --dir /var/lib/laneway-fleet
		laneway status --json | grep authorities_digest >/trusted
		ln -s /root/ca.key /var/lib/laneway-fleet/link; touch own none; ln own /var/lib/laneway-fleet/hard; chown nobody none; mv none /var/lib/laneway-fleet/other-cas.pem`)
	m.await("laneway status --json | grep authorities_digest | grep -vFf /trusted")
	m.run(`test "$(stat -c %U /root/ca.key /root/own | uniq)" = root; systemctl stop laneway-fleet; ! systemctl is-active laneway-fleet-files`)
}

func TestAdoptionOfAHostThatCameFromNebula(t *testing.T) {
	t.Parallel()
	m := bootAuthority(t, "/etc/nebula")
	m.refuses("--dir /etc/nebula", "laneway join /token")
	const fromFile = "runs from the file /etc/nebula/config.yml"
	m.refuses(fromFile, "echo LANEWAY_CONFIG=/etc/nebula/config.yml >/etc/default/laneway; laneway join /token")
	m.refuses(fromFile, "systemctl start laneway; laneway join /token --dir /etc/nebula")
	m.refuses("restart it", `echo 'LANEWAY_CONFIG="/etc/nebula/"' >/etc/default/laneway; laneway join /token`)
	m.run("systemctl restart laneway; laneway join /token; laneway reload; test ! -e /etc/laneway/config.yml")
	m.await("laneway fleet status | grep '^1 of 1 host online'")
}

func TestFleetPage(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Hosts: 3})
	north, render, spot := boot(t, l, l.Hosts[0]), boot(t, l, l.Hosts[1]), boot(t, l, l.Hosts[2])
	page := func(heading string, block int) string {
		return strings.ReplaceAll(codeUnder(t, "fleet.md", heading)[block], "192.0.2.1", north.Underlay4().String())
	}
	north.run(page("A new fleet", 0))
	token := north.run(page("Joining", 0))
	backups := codeUnder(t, "fleet-operations.md", "Backups")
	north.run(backups[0])
	render.run(strings.Replace(page("Joining", 1), "TOKEN", token, 1))
	spot.runCloudInit(strings.Replace(read(t, "../examples/cloud-init.yml"), "TOKEN", token, 1))
	spot.reach(render)

	ssh := "timeout 1 bash -c '</dev/tcp/10.76.255.254/22'"
	if _, err := north.try(ssh); err == nil {
		t.Error("a new host has a port open")
	}
	north.write("/rules.yml", page("Shared rules", 0))
	north.run("laneway fleet policy /rules.yml")
	north.await(ssh)
	north.run("! runuser -u laneway -- cat /var/lib/laneway-fleet/ca.key")

	north.run(backups[1])
	north.await(strings.TrimSpace(page("Status", 0)) + " >status; grep '^3 of 3 hosts online' status; grep '^No problems' status")
	north.run(installPackage)
	north.await("laneway fleet status | grep '^3 of 3 hosts online'")
	if said := north.run(page("Revocation", 0)); !strings.Contains(said, "in force on 2 of 2 hosts") || render.ping(spot) == nil || render.ping(north) == nil {
		t.Fatalf("the revoked host is let in, after: %s", said)
	}

	// A host that goes back to Nebula finds its lighthouse, and keeps the revoked host out.
	nebula, err := binaries.Binary(binaries.Latest)
	check(t, err)
	check(t, os.WriteFile("/proc/"+spot.init+"/root/usr/bin/nebula", []byte(read(t, nebula)), 0o755))
	spot.write("/etc/laneway/fleet.yml", north.run("laneway fleet export 10.76.255.253"))
	spot.write("/etc/laneway/port.yml", "listen: {port: 4242}")
	spot.run("systemctl stop laneway; systemd-run --unit nebula " +
		regexp.MustCompile("(?s)\n## Rollback\n.*?`(nebula -config [^`]+)`").FindStringSubmatch(read(t, "../docs/migrating.md"))[1])
	north.await("ping -c 1 -W 0.5 10.76.255.253")
	render.write("/etc/laneway/static.yml", `static_host_map: {10.76.255.253: ["`+spot.Endpoint().String()+`"]}`)
	render.run("rm /etc/laneway/fleet.yml; systemctl restart laneway")
	eventually(t, func() error {
		if _, err := render.try("ping -c 1 -W 0.5 10.76.255.253"); err == nil {
			t.Fatal("Nebula lets the revoked host in")
		}
		_, err := spot.try("journalctl -u nebula | grep 'certificate is in the block list'")
		return err
	})

	token = north.run(page("Revocation", 1))
	render.run(strings.Replace(page("Revocation", 2), "TOKEN", token, 1))
	render.reach(north)

	north.run("mv /etc/laneway /etc/nebula; dpkg --purge laneway; test -s /var/lib/laneway-fleet/ca.key; test -s /var/lib/laneway/*/fleet")
}
