package store

import (
	"errors"
	"path/filepath"
	"testing"
	"time"
)

func TestAChangeNeedsHalfOfEachSet(t *testing.T) {
	var all Keepers
	for i, id := range []string{"a", "b", "c", "d", "e"} {
		all = append(all, Keeper{Ledger: Ledger{Host: id, Stored: int64(50 - 10*i)}})
	}
	for want, sets := range map[int64][]voters{
		40: {{"a", "b", "c", "d"}},
		30: {nil, {"a", "b", "c", "d", "e"}},
		20: {{"a", "b", "c"}, {"c", "d", "e"}},
		0:  {{"a", "revoked", "waived"}},
	} {
		if got := (quorum{Sets: sets}).confirmed(all); got != want {
			t.Errorf("%v confirm up to %d, want %d", sets, got, want)
		}
	}
}

func TestWhichQuorumOutlastsAMerge(t *testing.T) {
	first, second, third := ballot{time.Unix(1, 0), "x"}, ballot{time.Unix(2, 0), "y"}, ballot{time.Unix(3, 0), "z"}
	ours := promise{second, &quorum{Sets: []voters{{"a", "b", "c"}}, Ballot: second, Step: 2}}
	for name, c := range map[string]struct {
		theirs promise
		stays  bool
	}{
		"an old database that has begun a round": {promise{third, &quorum{Ballot: first, Step: 9}}, true},
		"a later step":                           {promise{second, &quorum{Ballot: second, Step: 3}}, false},
		"the last release, before the upgrade":   {promise{ballot: first}, true},
		"the last release, after a return to it": {promise{ballot: third}, false},
	} {
		s := openForTest(t, filepath.Join(t.TempDir(), "fleet.db"))
		must(0, s.Update(t.Context(), func(tx *Tx) error { return errors.Join(tx.mergePromise(ours), tx.mergePromise(c.theirs)) }))
		if got := must(Read(t.Context(), s, (*Tx).quorum)); got.spares() != c.stays {
			t.Errorf("after %s it is %+v", name, got)
		}
	}
}
