package policy_test

import (
	"runtime"
	"slices"
	"testing"

	"laneway/internal/fleet/policy/policytest"
)

// An authority asks in every write, while the other writers wait.
func TestSaysDoesNotEncodeTheBlocklist(t *testing.T) {
	signed := policytest.New().Policy(1, 10_000)
	same, shorter, other := signed.Policy, signed.Policy, signed.Policy
	same.Blocklist, shorter.Blocklist, other.Rules.Text = slices.Clone(signed.Blocklist), signed.Blocklist[1:], "other"
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	says := signed.Says(same)
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; used > uint64(signed.Size/10) {
		t.Errorf("comparing a policy of %d bytes allocates %d", signed.Size, used)
	}
	if !says || signed.Says(shorter) || signed.Says(other) {
		t.Error("it mistakes one policy for another")
	}
}
