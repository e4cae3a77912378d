package packaging

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// start runs a command in the fleet's directory, and adds its output to the file log there.
func (f *fleet) start(h *lab.Host, command string) *lab.Process {
	cmd := exec.Command("sh", "-c", "exec "+command+" >>log 2>&1")
	cmd.Dir = f.dir
	p, err := h.Spawn(cmd, lab.Limits{})
	check(f.t, err)
	return p
}

// revokeAtOldNebula revokes a host that has a tunnel to a real Nebula 1.6.1, and returns an error if it stays in.
// The Nebula runs from what the sed script edit leaves of init's file.
func revokeAtOldNebula(t *testing.T, edit string, restart bool) error {
	nebula, err := binaries.Binary("1.6.1")
	check(t, err)
	laneway, err := binaries.Laneway()
	check(t, err)
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	old, lost := l.Hosts[0], l.Hosts[1]
	f := &fleet{t: t, admin: lost, dir: t.TempDir()}
	f.must(fmt.Sprintf(`laneway init --cert-version 1 --lighthouse %s old lost && mkdir old lost && cp lost.yml lost && sed '%s' old.yml >old/config.yml &&
		echo 'timers: {connection_alive_interval: 1, pending_deletion_interval: 1}' >old/lab.yml &&
		echo '{routines: 1, control: {socket: %s/sock}}' >lost/lab.yml`, old.Underlay4(), edit, l.Dir))
	daemon := f.start(old, nebula+" -config old")
	f.start(lost, laneway+" -config lost")
	ping := func() error { return f.try("ping -c 1 -W 0.5 10.42.0.1") }
	logged := func(text string) error { return f.try("grep -q '" + text + "' log") }
	eventually(t, ping)

	f.write("fleet.sh", fleetScript(t, "The functions")+fmt.Sprintf(`give_nebula() { cp "$2"/* old && kill -HUP %d; }`, daemon.Pid()))
	f.must("lost=lost nebula=old\n" + fleetScript(t, "Revocation"))
	eventually(t, func() error { return logged("Blocklisting cert") })
	if restart {
		check(t, errors.Join(daemon.Signal(syscall.SIGTERM), daemon.Wait()))
		f.start(old, nebula+" -config old")
	}
	var symptom error
	end := time.Now().Add(10 * time.Second)
	eventually(t, func() error {
		if time.Now().After(end) && ping() == nil {
			symptom = errors.New("the revoked host still has its tunnel")
			return nil
		}
		if ping() == nil {
			return errors.New("the tunnel is not closed yet")
		}
		return logged("certificate has been blocked") // as its next handshake is refused
	})
	return symptom
}

func TestRevocationAtAnOldNebulaFromInit(t *testing.T) {
	t.Parallel()
	check(t, revokeAtOldNebula(t, "", false))
}

const ownConfiguration = "/disconnect_invalid/d"

func TestRevocationAtAnOldNebulaThatIsRestarted(t *testing.T) {
	t.Parallel()
	check(t, revokeAtOldNebula(t, ownConfiguration, true))
}

func TestRevocationAtAnOldNebulaThatIsOnlyReloaded(t *testing.T) {
	t.Parallel()
	knownbug.Always(t, "revoked-host-stays-in-at-nebula-161", revokeAtOldNebula(t, ownConfiguration, false))
}

func TestTheManualsRollbackToNebulaKeepsARevokedHostOut(t *testing.T) {
	t.Parallel()
	command := regexp.MustCompile("(?s)\n## Rollback\n.*?`(nebula -config [^`]+)`").FindStringSubmatch(read(t, "../docs/migrating.md"))
	if command == nil {
		t.Fatal("migrating.md does not say what Nebula is to read")
	}
	nebula, err := binaries.Binary(binaries.Latest)
	check(t, err)
	f := bootFleet(t, "north", "lost")
	north, lost := f.machines["north"], f.machines["lost"]
	f.must(fmt.Sprintf(". ./fleet.sh; laneway init --lighthouse %s north lost && enrol north lost && push north /usr/bin/nebula %s", north.Underlay4(), nebula))
	north.run("systemctl start laneway")
	lost.run("systemctl start laneway")
	lost.reach(north)
	f.must("lost=lost\n" + fleetScript(t, "Revocation"))

	north.run("systemctl stop laneway; systemd-run --unit nebula " + command[1])
	lost.run("systemctl restart laneway") // so that it calls at once
	eventually(t, func() error {
		if _, err := lost.try("ping -c 1 -W 0.5 10.42.0.1"); err == nil {
			t.Fatal("the revoked host is let in")
		}
		_, err := north.try("journalctl -u nebula | grep 'certificate is in the block list'")
		return err
	})
}
