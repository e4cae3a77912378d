package packaging

import (
	"strings"
	"testing"
)

const (
	unpackOldUnit = "sed -i 's|^Environment=LANEWAY_CONFIG=.*|&/config.yml|' /usr/lib/systemd/system/laneway.service; "
	restartUnit   = "systemctl daemon-reload; systemctl restart laneway"
)

// The unit of 0.1.0 read only config.yml, so anything may lie beside that.
func TestPackageUpgradeFromTheUnitThatReadOneFile(t *testing.T) {
	t.Parallel()
	alpha, beta := bootPair(t)
	const oldUnit = unpackOldUnit + restartUnit
	const closedDirectory = "mkdir -m 700 /etc/laneway/ca"
	followAdvice := func(said string) {
		const then = "then run: "
		if !strings.Contains(said, then) {
			t.Fatalf("the package gave no advice:\n%s", said)
		}
		advice, _, _ := strings.Cut(said[strings.LastIndex(said, then)+len(then):], "\n")
		beta.run(advice)
	}
	readsTheDirectory := func(after string) {
		t.Helper()
		beta.write("/etc/laneway/blocklist.yml", "pki: {blocklist: ["+strings.Repeat("ab", 32)+"]}")
		if beta.run("systemctl reload laneway"); beta.status().Host.BlocklistEntries != 1 {
			t.Errorf("after %s, the blocklist beside config.yml is not in force", after)
		}
		beta.run("rm /etc/laneway/blocklist.yml")
	}

	beta.run(oldUnit + "; " + closedDirectory)
	said := beta.run(installPackage)
	beta.run("systemctl restart laneway")
	beta.reach(alpha)
	beta.run("rmdir /etc/laneway/ca")
	followAdvice(said)
	readsTheDirectory("a directory was removed")

	beta.run(oldUnit + "; cp -p /etc/laneway/config.yml /root/good; echo 'x: [' >/etc/laneway/config.yml")
	said = beta.run(installPackage)
	beta.run("cp -p /root/good /etc/laneway/config.yml")
	followAdvice(said)
	readsTheDirectory("a failed handover")

	beta.run(oldUnit + "; " + closedDirectory + "; systemctl stop laneway; " + installPackage + "; systemctl start laneway")
	beta.run("rmdir /etc/laneway/ca; " + installPackage)
	readsTheDirectory("a second package")

	beta.run(unpackOldUnit + "systemctl daemon-reload; /var/lib/dpkg/info/laneway.postrm upgrade 0.1.0; systemctl restart laneway")
	readsTheDirectory("a rollback")
	beta.run(installPackage + "; rmdir /etc/systemd/system/laneway.service.d")
}

func TestPackageKeepsThePathInTheOperatorsCopyOfTheUnit(t *testing.T) {
	t.Parallel()
	alpha, beta := bootPair(t)
	beta.run(unpackOldUnit + `mkdir -m 755 /etc/nebula; mv /etc/laneway/config.yml /etc/nebula
sed s,/etc/laneway/,/etc/nebula/, /usr/lib/systemd/system/laneway.service >/etc/systemd/system/laneway.service; ` + restartUnit)
	beta.run(installPackage + "; " + restartUnit)
	beta.reach(alpha)
}
