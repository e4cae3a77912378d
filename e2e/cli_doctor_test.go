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

func TestCLIDoctorFindsARouteThatTakesOverlayIPv6(t *testing.T) {
	t.Parallel()
	o := software(t, ours)
	o.Cert.IPv6 = true
	_, nodes := newFleet(t, lab.Options{}, o, o)
	a, b := nodes[0], nodes[1]
	a.reach(b, patience)
	wantOutput(t, a.command(0, "doctor"), "^ok +No route keeps")
	runIn(t, a.Host.Machine, "ip route add %s dev eth0", b.Host.Overlay6)
	wantOutput(t, a.command(0, "doctor"), "^warn .* does not route "+b.Host.Overlay6.String())
}

func TestCLIDoctorFindsSettingsThatTheMachineRefuses(t *testing.T) {
	t.Parallel()
	_, nodes := newFleet(t, lab.Options{}, software(t, ours))
	a := nodes[0]
	doctor := func(settings lab.Settings) (string, error) {
		check(t, a.Configure(settings))
		return a.Host.Run(t.Context(), a.Binary(), "doctor", "--config", a.ConfigPath())
	}
	sound := lab.Settings{
		"stats.type": "prometheus", "stats.path": "/metrics", "stats.interval": "10s", "stats.listen": a.Host.Overlay.String() + ":8080",
		"lighthouse.am_lighthouse": true, "lighthouse.serve_dns": true, "lighthouse.dns.host": a.Host.Underlay().String(),
		"tun.dev": lab.TUN, "local_api.control.group": "root",
	}
	_, err := doctor(sound)
	check(t, err)
	check(t, a.Stop())
	_, err = doctor(sound) // with no device, and so no overlay address
	check(t, err)
	out, err := doctor(lab.Settings{"tun.dev": "eth0", "stats.listen": "192.0.2.9:8080", "lighthouse.dns.host": "192.0.2.10", "local_api.control.group": "no-such-group"})
	wantOutput(t, out, "^FAIL .*tun.dev: eth0", "^FAIL .*stats.listen: 192.0.2.9", "^FAIL .*lighthouse.dns: 192.0.2.10", "^FAIL .*local_api.control.group")
	if err == nil {
		t.Error("doctor exits 0")
	}
}
