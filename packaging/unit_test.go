package packaging

import (
	"regexp"
	"slices"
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

// The tests' containers have no memory controller, so they cannot show the kill itself.
func TestUnitOutlivesASuccessorThatRunsOutOfMemory(t *testing.T) {
	if policy := unitSetting(t, "OOMPolicy"); !slices.Equal(policy, []string{"continue"}) {
		t.Errorf("OOMPolicy is %v, so systemd would stop the old daemon too", policy)
	}
}
