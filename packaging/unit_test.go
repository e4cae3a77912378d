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

// The stand-ins note each call that matters in $CALLS. Run with no argument, the daemon's stays until its input ends.
var standIns = map[string]string{
	"getent":    ``,
	"runuser":   `echo "as $2" >>"$CALLS"; shift 3; exec "$@"`,
	"systemctl": `case "$*" in *MainPID*) echo "$PID" ;; *User*) echo laneway ;; *restart*) echo restart >>"$CALLS" ;; esac`,
	"laneway":   `case "$1" in "") echo; read -r _ ;; -test) echo test >>"$CALLS"; exit "$TEST" ;; esac`,
}

func TestPackageUpgrade(t *testing.T) {
	dir := t.TempDir()
	for name, script := range standIns {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("#!/bin/sh\n"+script+"\n"), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	daemon := exec.Command(filepath.Join(dir, "laneway"))
	input, _ := daemon.StdinPipe()
	output, _ := daemon.StdoutPipe()
	if err := daemon.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = input.Close(); _ = daemon.Wait() })
	_, _ = output.Read(make([]byte, 1))
	running := "PID=" + strconv.Itoa(daemon.Process.Pid)

	for name, c := range map[string]struct {
		env         []string
		calls, says string
	}{
		"not running":      {[]string{"PID=0"}, "", ""},
		"a good config":    {[]string{running, "TEST=0"}, "as laneway\ntest\nrestart\n", ""},
		"a refused config": {[]string{running, "TEST=1"}, "as laneway\ntest\n", "still running"},
	} {
		calls := filepath.Join(t.TempDir(), "calls")
		cmd := exec.Command("unshare", "--mount", "sh", "-c", `mount -t tmpfs tmpfs /run && mkdir -p /run/systemd/system && : >"$CALLS" && sh postinstall.sh`)
		cmd.Env = append(c.env, "PATH="+dir+":"+os.Getenv("PATH"), "CALLS="+calls)
		if out, err := cmd.CombinedOutput(); err != nil || read(t, calls) != c.calls || !strings.Contains(string(out), c.says) {
			t.Errorf("%s: %v, after the calls %q:\n%s", name, err, read(t, calls), out)
		}
	}
}
