package packaging

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// unitSetting returns the words of all the unit's lines for a key.
func unitSetting(t *testing.T, key string) (words []string) {
	t.Helper()
	for _, line := range regexp.MustCompile(`(?m)^`+key+`=(.*)$`).FindAllStringSubmatch(read(t, "laneway.service"), -1) {
		words = append(words, strings.Fields(line[1])...)
	}
	return words
}

func TestUnitComesBeforeWhatNeedsTheOverlay(t *testing.T) {
	for _, unit := range []string{"sshd.service", "remote-fs-pre.target"} {
		if !slices.Contains(unitSetting(t, "Before"), unit) {
			t.Errorf("the unit is not ordered before %s", unit)
		}
	}
	// A passive target orders nothing unless some unit pulls it in.
	if !slices.Contains(unitSetting(t, "Wants"), "remote-fs-pre.target") {
		t.Error("the unit does not pull in remote-fs-pre.target")
	}
	if after := unitSetting(t, "After"); !slices.Equal(after, []string{"network-online.target"}) {
		t.Errorf("the unit waits for %v, which may need the overlay", after)
	}
}

// The stand-ins note each call that matters in $CALLS.
var standIns = map[string]string{
	"getent":    ``,
	"runuser":   `[ "$2" = laneway ] && shift 3 && exec "$@"`,
	"systemctl": `case "$*" in *MainPID*) echo "$PID" ;; *User*) echo laneway ;; *restart*) echo restart >>"$CALLS" ;; esac`,
	"laneway":   `case "$*" in upgrade) echo upgrade >>"$CALLS"; exit "$UPGRADE" ;; "-test 1000") echo test >>"$CALLS"; exit "$TEST" ;; esac`,
}

func TestPackageUpgrade(t *testing.T) {
	dir := t.TempDir()
	for name, script := range standIns {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+script+"\n"), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	daemon := exec.CommandContext(t.Context(), "sleep", "1000")
	daemon.Args[0] = filepath.Join(dir, "laneway")
	if err := daemon.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = daemon.Wait() })
	running := "PID=" + strconv.Itoa(daemon.Process.Pid)

	for name, c := range map[string]struct {
		env         []string
		calls, says string
	}{
		"not running":               {[]string{"PID=0"}, "", ""},
		"a handover":                {[]string{running, "UPGRADE=0"}, "upgrade\n", ""},
		"a binary that fails":       {[]string{running, "UPGRADE=1", "TEST=0"}, "upgrade\n", "still running"},
		"a restart":                 {[]string{running, "UPGRADE=4", "TEST=0"}, "upgrade\ntest\nrestart\n", ""},
		"a restart that would fail": {[]string{running, "UPGRADE=4", "TEST=1"}, "upgrade\ntest\n", "still running"},
	} {
		calls := filepath.Join(t.TempDir(), "calls")
		cmd := exec.Command("unshare", "--mount", "sh", "-c", `mount -t tmpfs tmpfs /run && mkdir -p /run/systemd/system && : >"$CALLS" && sh postinstall.sh`)
		cmd.Env = append(c.env, "PATH="+dir+":"+os.Getenv("PATH"), "CALLS="+calls)
		if out, err := cmd.CombinedOutput(); err != nil || read(t, calls) != c.calls || !strings.Contains(string(out), c.says) {
			t.Errorf("%s: %v, after the calls %q:\n%s", name, err, read(t, calls), out)
		}
	}
}
