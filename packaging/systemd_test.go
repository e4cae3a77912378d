package packaging

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"laneway/internal/lab"
)

// bootPair starts the unit on two machines that have a tunnel. The first is the other's lighthouse.
func bootPair(t *testing.T) (alpha, beta *machine) {
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	alpha, beta = boot(t, l, l.Hosts[0]), boot(t, l, l.Hosts[1])
	alpha.run(fmt.Sprintf("laneway init --dir /ca --lighthouse %s alpha beta", alpha.Underlay4()))
	for name, m := range map[string]*machine{"alpha": alpha, "beta": beta} {
		m.write("/etc/laneway/config.yml", alpha.run("cat /ca/"+name+".yml")+"\nroutines: 2")
		m.run("systemctl enable --now laneway")
	}
	beta.reach(alpha)
	return alpha, beta
}

func (m *machine) unit(property string) string {
	m.t.Helper()
	return m.run("systemctl show --value laneway --property " + property)
}

func TestStopAfterAnUpgradeIsClean(t *testing.T) {
	t.Parallel()
	alpha, beta := bootPair(t)
	for _, upgrade := range []string{"laneway upgrade", installPackage} {
		pid, invocation := beta.unit("MainPID"), beta.unit("InvocationID")
		beta.run(upgrade + "; tail --pid " + pid + " --sleep-interval 0.05 -f /dev/null")
		if beta.unit("MainPID") == pid || beta.unit("InvocationID") != invocation {
			t.Errorf("%s was no handover", upgrade)
		}
		beta.run("systemctl stop laneway; journalctl --sync")
		if log := beta.run("journalctl -o cat -u laneway"); strings.Contains(log, "SIGKILL") || strings.Contains(log, "not our child") {
			t.Fatalf("after %s, systemd did not wait for the daemon", upgrade)
		}
		if peers := alpha.status().Peers; len(peers) > 0 {
			t.Errorf("after %s and a stop, the peer has heard no close", upgrade)
		}
		beta.run("systemctl start laneway")
		beta.reach(alpha)
	}
}

func TestPackageUpgrade(t *testing.T) {
	t.Parallel()
	alpha, beta := bootPair(t)
	// install says what became of the daemon.
	install := func(want, says string) {
		t.Helper()
		pid, invocation := beta.unit("MainPID"), beta.unit("InvocationID")
		out, got := beta.run(installPackage), "left alone"
		if beta.unit("InvocationID") != invocation {
			got = "restarted"
		} else if beta.unit("MainPID") != pid {
			got = "handed over"
		}
		if got != want || !strings.Contains(out, says) {
			t.Fatalf("the daemon was %s, want %s and %q:\n%s", got, want, says, out)
		}
		beta.reach(alpha)
	}
	beta.write("/etc/laneway/more.yml", "pki: {key: /nowhere}")
	install("left alone", "still running")
	beta.write("/etc/laneway/more.yml", "tun: {tx_queue: 777}")
	install("restarted", "needs a restart")

	// A daemon that was started with one file would go on reading only that after a handover.
	const fromOneFile = "echo LANEWAY_CONFIG=/etc/laneway/config.yml >>/etc/default/laneway; systemctl restart laneway"
	const undo = "sed -i '$d' /etc/default/laneway"
	beta.run(fromOneFile)
	install("handed over", "has taken over")
	beta.run(undo)
	beta.write("/etc/laneway/more.yml", "pki: {key: /nowhere}")
	install("handed over", "systemctl restart laneway")
	beta.write("/etc/laneway/more.yml", "pki: {blocklist: ["+strings.Repeat("ab", 32)+"]}")
	install("restarted", "")
	if beta.status().Host.BlocklistEntries != 1 {
		t.Error("the blocklist beside config.yml is not in force")
	}

	// systemd trims a value, and reads every EnvironmentFile.
	beta.write("/etc/laneway.env", "LANEWAY_CONFIG=/etc/laneway/config.yml \r\n")
	beta.write("/etc/systemd/system/laneway.service.d/env.conf", "[Service]\nEnvironmentFile=/etc/laneway.env")
	beta.run(restartUnit)
	install("handed over", "has taken over")
	beta.run("printf '#no newline' >>/etc/default/laneway; echo 'LANEWAY_CONFIG = /etc/laneway/config.yml' >/etc/laneway.env; " + restartUnit)
	install("handed over", "has taken over")

	// A daemon's command line is its own to choose.
	beta.write("/usr/local/bin/decoy", "#!/bin/sh\n[ \"$1\" = -config ] || touch /tmp/decoy-ran\nexec /usr/bin/laneway \"$@\"")
	beta.write("/etc/systemd/system/laneway.service.d/name.conf",
		"[Service]\nExecStart=\nExecStart=@/usr/bin/laneway /usr/local/bin/decoy -config /etc/laneway")
	beta.run("chmod +x /usr/local/bin/decoy; systemctl daemon-reload; systemctl restart laneway")
	install("handed over", "")
	beta.run("test ! -e /tmp/decoy-ran")

	beta.run("test -d /var/lib/laneway; dpkg --purge laneway; test ! -e /var/lib/laneway; ! pidof laneway")
}

func TestReleaseHasTheNoticeOfAllThatItLinks(t *testing.T) {
	t.Parallel()
	dist, err := release()
	check(t, err)
	binary := filepath.Join(dist, "laneway-9.0.0-linux-"+runtime.GOARCH)
	info, err := exec.Command("go", "version", "-m", binary).Output()
	check(t, err)
	want := []string{"==== Go go1."}
	for _, dep := range regexp.MustCompile(`(?m)^\tdep\t(\S+)\t(\S+)`).FindAllStringSubmatch(string(info), -1) {
		want = append(want, "==== "+dep[1]+"@"+dep[2])
	}
	if strings.Contains(string(info), "CGO_ENABLED=1") {
		want = append(want, "statically: glibc", "statically: intel-ipsec-mb", "GNU LESSER GENERAL PUBLIC LICENSE")
	}
	unpacked := t.TempDir()
	check(t, exec.Command("dpkg-deb", "-x", filepath.Join(dist, "laneway_9.0.0_"+runtime.GOARCH+".deb"), unpacked).Run())
	for _, path := range []string{binary + ".copyright.txt", filepath.Join(unpacked, "usr/share/doc/laneway/copyright")} {
		for _, notice := range want {
			if !strings.Contains(read(t, path), notice) || len(want) < 10 {
				t.Errorf("%s lacks %q, one of %d", filepath.Base(path), notice, len(want))
			}
		}
	}
}

const restartUnit = "systemctl daemon-reload; systemctl restart laneway"

func TestPackageKeepsThePathInTheOperatorsCopyOfTheUnit(t *testing.T) {
	t.Parallel()
	alpha, beta := bootPair(t)
	beta.run(`mkdir -m 755 /etc/nebula; mv /etc/laneway/config.yml /etc/nebula
sed 's,^Environment=LANEWAY_CONFIG=.*,Environment=LANEWAY_CONFIG=/etc/nebula/config.yml,' /usr/lib/systemd/system/laneway.service >/etc/systemd/system/laneway.service; ` + restartUnit)
	beta.run(installPackage + "; " + restartUnit)
	beta.reach(alpha)
}
