package turn_test

import (
	"slices"
	"testing"

	"laneway/internal/mono"
	"laneway/internal/turn"
)

func TestWaitlistKeepsWhatIsStillDueAheadOfWhatCameMeanwhile(t *testing.T) {
	type item struct {
		due    mono.Time
		listed bool
	}
	var list turn.Waitlist[*item]
	late, done, soon, meanwhile := &item{due: 9}, &item{due: mono.Never}, &item{due: 5}, &item{due: 7}
	for _, it := range []*item{late, done, soon} {
		if !list.Add(it, &it.listed) || list.Add(it, &it.listed) {
			t.Fatal("an item must be listed the first time, and only then")
		}
	}
	next := list.Expire(func(it *item) mono.Time {
		list.Add(meanwhile, &meanwhile.listed)
		it.listed = it.due != mono.Never
		return it.due
	})
	if got := list.Items(); next != soon.due || !slices.Equal(got, []*item{late, soon, meanwhile}) {
		t.Errorf("next due at %v, with %d items left or their order changed", next, len(got))
	}
}
