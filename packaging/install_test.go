// Package packaging holds the files that go into the packages, and tests what the installation guide promises.
package packaging

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// asTheService stands in for sudo, giving a daemon no more than the unit does: an ordinary user with a few
// capabilities. The test machine may have no udev to open /dev/net/tun to users, so the daemon gets its own node.
const asTheService = `mount -t tmpfs tmpfs /dev/net && mknod -m 666 /dev/net/tun c 10 200 && chown -R nobody . &&
exec setpriv --reuid nobody --regid nogroup --clear-groups --no-new-privs --pdeathsig keep \
	--bounding-set -all,$CAPS --inh-caps $CAPS --ambient-caps $CAPS env RUNTIME_DIRECTORY="$PWD" "$@"`

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

// unitCapabilities returns the unit's capabilities in setpriv's spelling.
func unitCapabilities(t *testing.T) string {
	t.Helper()
	names := regexp.MustCompile(`(?m)^AmbientCapabilities=(.*)$`).FindStringSubmatch(read(t, "laneway.service"))[1]
	return strings.NewReplacer("cap_", "+", " ", ",").Replace(strings.ToLower(names))
}

// quickStart returns the guide's commands for each of the two hosts.
func quickStart(t *testing.T) [][]string {
	t.Helper()
	_, section, _ := strings.Cut(read(t, "../docs/installing.md"), "## A new network")
	var hosts [][]string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)\n```").FindAllStringSubmatch(section, 2) {
		hosts = append(hosts, strings.Split(block[1], "\n"))
	}
	if len(hosts) != 2 || len(hosts[0])+len(hosts[1]) > 5 {
		t.Fatalf("want five commands at most, on two hosts, got %q", hosts)
	}
	return hosts
}

func TestQuickStartWithTheUnitsCapabilities(t *testing.T) {
	binary, err := binaries.Laneway()
	if err != nil {
		t.Fatal(err)
	}
	root, remove, err := lab.TempDir()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = remove() })
	dirs := []string{filepath.Join(root, "alpha"), filepath.Join(root, "beta")}
	program := filepath.Join(root, "laneway") // where an ordinary user can reach it
	if err := errors.Join(os.Chmod(root, 0o755), os.Mkdir(dirs[0], 0o700), os.Mkdir(dirs[1], 0o700),
		os.WriteFile(program, []byte(read(t, binary)), 0o755)); err != nil {
		t.Fatal(err)
	}
	l := lab.ForTest(t, lab.Options{Hosts: 2})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()

	here := strings.NewReplacer("192.0.2.1", l.Hosts[0].Underlay4().String(), "laneway ", program+" ", "scp ", "cp ", "beta:", dirs[1], " &", "")
	pinged := false
	for i, lines := range quickStart(t) {
		for _, line := range lines {
			run := func(args ...string) (string, error) {
				return l.Hosts[i].Run(ctx, "env", append([]string{"-C", dirs[i]}, args...)...)
			}
			switch args := strings.Fields(here.Replace(line)); args[0] {
			case "sudo":
				startAsService(t, l.Hosts[i], dirs[i], args[1:])
			case "ping":
				// A person would wait for the daemon before typing the next command.
				for _, err = run("ping", "-c1", "-W1", args[1]); err != nil && ctx.Err() == nil; _, err = run("ping", "-c1", "-W1", args[1]) {
					time.Sleep(50 * time.Millisecond)
				}
				pinged = err == nil
			default:
				if out, err := run(args...); err != nil {
					t.Fatalf("%s: %v\n%s", line, err, out)
				}
			}
		}
	}
	for _, dir := range dirs {
		if log := read(t, filepath.Join(dir, "log")); !pinged || strings.Contains(log, "not permitted") {
			t.Errorf("ping answered: %v; the log of %s:\n%s", pinged, filepath.Base(dir), log)
		}
	}
}

func startAsService(t *testing.T, h *lab.Host, dir string, args []string) {
	t.Helper()
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	cmd := exec.CommandContext(t.Context(), "unshare", append([]string{"--mount", "sh", "-c", asTheService, "sh"}, args...)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.Env = dir, log, log, append(os.Environ(), "CAPS="+unitCapabilities(t))
	if _, err := h.Spawn(cmd, lab.Limits{}); err != nil {
		t.Fatal(err)
	}
}
