package packaging

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// revokeAtOldNebula revokes a host that has a tunnel to a real Nebula 1.6.1, and returns an error if it stays in.
// The Nebula runs from what the sed script edit leaves of init's file.
func revokeAtOldNebula(t *testing.T, edit string, restart bool) error {
	nebula, err := binaries.Binary("1.6.1")
	check(t, err)
	laneway, err := binaries.Laneway()
	check(t, err)
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	old, lost := l.Hosts[0], l.Hosts[1]
	shell := func(script string) []string {
		return []string{"-C", l.Dir, "PATH=" + filepath.Dir(laneway) + ":" + os.Getenv("PATH"), "sh", "-c", script}
	}
	try := func(script string) error { _, err := lost.Run(t.Context(), "env", shell(script)...); return err }
	start := func(h *lab.Host, command string) *lab.Process {
		p, err := h.Spawn(exec.Command("env", shell("exec "+command+" >>log 2>&1")...), lab.Limits{})
		check(t, err)
		return p
	}
	check(t, try(fmt.Sprintf(`laneway init --cert-version 1 --lighthouse %s old lost && mkdir old lost && cp lost.yml lost && sed '%s' old.yml >old/config.yml &&
		echo 'timers: {connection_alive_interval: 1, pending_deletion_interval: 1}' >old/lab.yml &&
		echo '{routines: 1, control: {socket: %s/sock}}' >lost/lab.yml`, old.Underlay4(), edit, l.Dir)))
	daemon := start(old, nebula+" -config old")
	start(lost, "laneway -config lost")
	start(lost, "laneway fleet serve")
	ping := func() error { return try("ping -c 1 -W 0.5 10.76.0.1") }
	logged := func(text string) error { return try("grep -q '" + text + "' log") }
	eventually(t, ping)

	check(t, try("laneway fleet revoke lost && laneway fleet export old >old/fleet.yml"))
	check(t, daemon.Signal(syscall.SIGHUP))
	eventually(t, func() error { return logged("Blocklisting cert") })
	if restart {
		check(t, errors.Join(daemon.Signal(syscall.SIGTERM), daemon.Wait()))
		start(old, nebula+" -config old")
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
