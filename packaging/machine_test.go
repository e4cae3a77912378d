package packaging

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
)

// patience bounds a wait for something that should take moments.
const patience = time.Minute

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, f func() error) {
	t.Helper()
	for deadline := time.Now().Add(patience); f() != nil; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			check(t, f())
		}
	}
}

// release runs scripts/release for this machine, and returns the directory of its files, which goes with the process.
var release = sync.OnceValues(func() (string, error) {
	dist, remove, err := lab.TempDir()
	if err != nil {
		return "", err
	}
	removeRelease = remove
	return dist, buildRelease("..", "9.0.0", dist)
})

func buildRelease(source, version, dist string) error {
	cmd := exec.Command(filepath.Join(source, "scripts/release"), version)
	cmd.Env = append(os.Environ(), "DIST="+dist, "ARCHES="+runtime.GOARCH)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("scripts/release: %w\n%s", err, out)
	}
	return nil
}

var removeRelease = func() error { return nil }

func TestMain(m *testing.M) {
	m.Run()
	_ = removeRelease()
}

// bootScript gives each container cgroups of its own, and removes them afterwards. systemd-nspawn
// would leave that to the machine's systemd, and there may be none.
const bootScript = `groups=$(findmnt -rn -t cgroup2 -o TARGET; findmnt -rn -t cgroup -O name=systemd -o TARGET)
for g in $groups; do mkdir $g/$0; done
(for g in $groups; do echo 0 >$g/$0/cgroup.procs; done; exec systemd-nspawn --machine $0 "$@") &
echo $! >pid; wait
for g in $groups; do find $g/$0 -depth -type d -delete; done`

// machine is a host of the lab that has booted Debian, with the release in /dist. What it writes is not kept.
type machine struct {
	*lab.Host
	t    *testing.T
	init string // process 1, as seen from outside
}

const installPackage = "dpkg -i /dist/laneway_*.deb"

// boot starts a machine, and installs the package.
func boot(t *testing.T, l *lab.Lab, h *lab.Host) *machine {
	t.Helper()
	m := bootDebian(t, l, h)
	m.run(installPackage)
	return m
}

func bootDebian(t *testing.T, l *lab.Lab, h *lab.Host) *machine {
	t.Helper()
	dist, err := release()
	check(t, err)
	cache, err := os.UserCacheDir()
	check(t, err)
	tree := filepath.Join(cache, "laneway-tools", "debian-cloud")
	if _, err := os.Stat(tree); err != nil {
		t.Fatalf("run scripts/bootstrap-debian first: %v", err)
	}
	cmd := exec.Command("sh", "-c", bootScript, filepath.Base(l.Dir)+"-"+h.Name, "--directory", tree, "--volatile=overlay", "--boot",
		"--quiet", "--register=no", "--keep-unit", "--console=passive", "--resolv-conf=off", "--timezone=off", "--kill-signal=SIGKILL",
		"--network-namespace-path=/proc/self/ns/net", "--capability=CAP_NET_ADMIN,CAP_BPF", "--system-call-filter=bpf", "--bind-ro="+dist+":/dist")
	cmd.Dir = t.TempDir()
	cmd.Stderr = t.Output()
	nspawn, err := h.Spawn(cmd, lab.Limits{})
	check(t, err)
	m := &machine{Host: h, t: t}
	t.Cleanup(func() {
		if t.Failed() {
			journal, _ := m.try("journalctl -u laneway -u laneway-guard -u laneway-fleet -u laneway-agent -n 40")
			t.Logf("%s:\n%s", h.Name, journal)
		}
		_ = exec.Command("sh", "-c", `kill "$(cat "$0")"`, filepath.Join(cmd.Dir, "pid")).Run()
		_ = nspawn.Wait()
	})
	eventually(t, func() error {
		children, _ := exec.Command("sh", "-c", `pgrep -x systemd -P "$(cat "$0")"`, filepath.Join(cmd.Dir, "pid")).Output()
		m.init = strings.TrimSpace(string(children))
		_, err := m.try("systemctl is-active ssh")
		return err
	})
	return m
}

// try runs a script on the machine as root.
func (m *machine) try(script string) (string, error) {
	if m.init == "" {
		return "", fmt.Errorf("%s has not booted", m.Name)
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, "nsenter", "--target", m.init, "--all", "env", "-i", "PATH=/usr/sbin:/usr/bin", "sh", "-ec", script).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("on %s, %s: %w\n%s", m.Name, script, err, out)
	}
	return strings.TrimSpace(string(out)), err
}

func (m *machine) run(script string) string {
	m.t.Helper()
	out, err := m.try(script)
	check(m.t, err)
	return out
}

// write makes a file that any user of the machine can read.
func (m *machine) write(path, text string) {
	m.t.Helper()
	m.run(fmt.Sprintf("mkdir -p %s; cat >%s <<'END'\n%s\nEND", filepath.Dir(path), path, text))
}

func (m *machine) status() (s api.Status) {
	m.t.Helper()
	check(m.t, json.Unmarshal([]byte(m.run("laneway status --json")), &s))
	return s
}

// ping sends one to another machine's overlay address.
func (m *machine) ping(other *machine) error {
	_, err := m.try("ping -c 1 -W 0.5 " + other.status().Host.Networks[0].Addr().String())
	return err
}

func (m *machine) reach(other *machine) {
	m.t.Helper()
	eventually(m.t, func() error { return m.ping(other) })
}
