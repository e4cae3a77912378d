package bound

import "testing"

func TestAFullMemoTakesANewEntryAndCountsOnlyChanges(t *testing.T) {
	var m Memo[int, bool]
	for i := range MaxMemo + 1 {
		m.Put(i, true)
		m.Put(i, true)
	}
	if last, _ := m.Get(MaxMemo); !last || len(m.entries) != MaxMemo || m.Changes() != MaxMemo+1 {
		t.Errorf("it has %d entries after %d changes, and the last is %t", len(m.entries), m.Changes(), last)
	}
}
