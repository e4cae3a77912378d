package agent

import (
	"fmt"
	"slices"
	"testing"

	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/fleet/protocol"
	"laneway/internal/statedir"
)

func TestAHigherSerialUndoesNoRevocation(t *testing.T) {
	fleet, dir := policytest.New(), statedir.Dir(t.TempDir())
	revoking, forgetful := fleet.Policy(5, 3), fleet.Policy(6, 1)
	running, err := joinedUnder(t, revoking).updated(&protocol.Update{Policy: forgetful.Bytes})
	if err == nil {
		err = running.store(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	restarted, err := joinedUnder(t, fleet.Policy(1, 0)).Recall(dir)
	if err != nil {
		t.Fatal(err)
	}
	for name, s := range map[string]*State{
		"running": running, "restarted": restarted, "at the next policy": restarted.withPolicy(fleet.Policy(7, 0)),
		"joined again": joinedUnder(t, forgetful).Keep(joinedUnder(t, revoking)),
	} {
		if got := slices.Sorted(slices.Values(s.Revoked())); s.Policy.Serial < 6 || !slices.Equal(got, revoking.Blocklist) {
			t.Errorf("%s: policy %d, blocking %v", name, s.Policy.Serial, got)
		}
	}
}

func TestTheOldestKeptRevocationGoesFirst(t *testing.T) {
	var all []string
	for i := range maxKept + 1 {
		all = append(all, fmt.Sprint(i))
	}
	if s := joinedUnder(t, policytest.New().Policy(1, 0)).revoking(all[:maxKept]).revoking(all[maxKept:]); !slices.Equal(s.Revoked(), all[1:]) {
		t.Errorf("%d are kept, from %s", len(s.Revoked()), s.Revoked()[0])
	}
}
