package agent

import (
	"errors"
	"os"
	"slices"
	"testing"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/policy/policytest"
	"laneway/internal/fleet/protocol"
	"laneway/internal/statedir"
)

func joinedUnder(t testing.TB, p *policy.Signed) *State {
	t.Helper()
	s, err := NewState(config.Fleet{Policy: p.PEM()}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestNothingLowersAHostsSerial(t *testing.T) {
	fleet, dir := policytest.New(), statedir.Dir(t.TempDir())
	old, current := joinedUnder(t, fleet.Policy(4, 0)), joinedUnder(t, fleet.Policy(5, 1))
	for _, replayed := range []*policy.Signed{old.Policy, fleet.Policy(5, 0)} {
		if next, err := current.updated(&protocol.Update{Policy: replayed.Bytes}); next != current {
			t.Errorf("policy %d replaces 5: %v", replayed.Serial, err)
		}
	}
	if _, err := current.updated(&protocol.Update{Policy: policytest.New().Policy(6, 0).Bytes}); !errors.Is(err, policy.ErrForged) {
		t.Errorf("another fleet's policy: %v", err)
	}
	for _, pair := range [][2]*State{{old, current}, {current, old}} {
		configured, other := pair[0], pair[1]
		if err := other.store(dir); err != nil {
			t.Fatal(err)
		}
		if started, err := configured.Recall(dir); err != nil || started.Policy.Serial != 5 || configured.Keep(other).Policy.Serial != 5 {
			t.Errorf("with %d in its files, a start or a reload goes back: %v", configured.Policy.Serial, err)
		}
	}
}

func TestStateThatIsDamagedOrAnotherFleetsIsPassedOver(t *testing.T) {
	own, dir := joinedUnder(t, policytest.New().Policy(1, 0)), statedir.Dir(t.TempDir())
	for _, spoil := range []func() error{
		func() error { return joinedUnder(t, policytest.New().Policy(9, 0)).store(dir) },
		func() error { return os.Truncate(dir.Path(stateFile), 100) },
	} {
		if err := spoil(); err != nil {
			t.Fatal(err)
		}
		if started, err := own.Recall(dir); err == nil || started != own {
			t.Errorf("got policy %d, and %v", started.Policy.Serial, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(joinedUnder(f, policytest.New().Policy(1, 2)).revoking([]string{"kept"}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := Decode(data); err == nil {
			if again, err := Decode(s.Encode()); err != nil || !slices.Equal(again.Revoked(), s.Revoked()) {
				t.Errorf("it does not read back the same: %v", err)
			}
		}
	})
}
