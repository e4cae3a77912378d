package metrics

import (
	"bytes"
	"errors"
	"os/exec"
	"testing"

	"laneway/internal/knownbug"
)

func TestMissedPushNamesTheHostWithoutTheShorterBlocklist(t *testing.T) {
	var symptom error
	switch out, err := exec.Command("promtool", "test", "rules", "testdata/shortened_blocklist.yml").CombinedOutput(); {
	case bytes.Contains(out, []byte(`{instance="done"}`)):
		symptom = errors.New("the alert names the host that got the push")
	case err != nil:
		t.Fatalf("promtool: %v\n%s", err, out)
	}
	knownbug.Always(t, "missed-push-of-a-shorter-blocklist", symptom)
}
