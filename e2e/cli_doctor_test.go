package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"laneway/internal/lab"
)

func TestCLIDoctorWorksBeforeTheDaemonRuns(t *testing.T) {
	t.Parallel()
	_, a, _ := newPair(t, lab.Options{}, "1.11.1", ours)
	doctor := func(status string, args ...string) string {
		t.Helper()
		out, err := a.Host.Run(t.Context(), software(t, ours).Binary, append([]string{"doctor"}, args...)...)
		if (err == nil) != (status == "") || err != nil && !strings.Contains(err.Error(), status) {
			t.Errorf("doctor %v: %v, want %q", args, err, status)
		}
		return out
	}
	wantOutput(t, doctor("", "-config", a.ConfigPath()), "^warn +Another program holds UDP port 4242", "^ok .* fits eth0", "^ok +No local network")
	check(t, a.Stop())
	check(t, a.Configure(lab.Settings{"tun.mtu": 1500, "punchy.pnuch": true}))
	runIn(t, a.Host.Machine, "ip address add 100.64.7.1/24 dev eth0")
	wantOutput(t, doctor("exit status 1", "-config", a.ConfigPath()), "^ok +UDP port 4242 is free", "fix: set tun.mtu: 1440",
		"^warn .*punchy.pnuch", "^warn .* 100.64.7.1/24 lies in the overlay", "^ok +The certificate", "Linux ")
	wantOutput(t, doctor("exit status 3: laneway: no daemon", "--socket", a.Socket()), "/dev/net/tun", "Linux ", "eth0", "clock")
}

func TestCLITellsAUserWithoutPermissionSo(t *testing.T) {
	t.Parallel()
	dir, remove, err := lab.TempDir()
	check(t, err)
	t.Cleanup(func() { check(t, remove()) })
	o := software(t, ours)
	o.Settings, o.Env = lab.Settings{"control.socket": nil}, []string{"RUNTIME_DIRECTORY=" + filepath.Join(dir, "run")}
	newFleet(t, lab.Options{}, o)
	program, err := os.Open(o.Binary) // its directory may be closed to the user
	check(t, err)
	defer program.Close()
	check(t, os.Chmod(dir, 0o755))
	for _, args := range []string{"status", "doctor", "status --socket " + filepath.Join(dir, "run", "host0.sock")} {
		cmd := exec.CommandContext(t.Context(), "/proc/self/fd/3", strings.Fields(args)...)
		cmd.Env, cmd.ExtraFiles = o.Env, []*os.File{program}
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		out, err := cmd.CombinedOutput()
		if wantOutput(t, string(out), "^laneway: permission denied: .* try sudo"); cmd.ProcessState.ExitCode() != 1 {
			t.Errorf("%s: %v", args, err)
		}
	}
}
