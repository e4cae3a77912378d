package hostload

import "testing"

func TestWhenALinkIsFull(t *testing.T) {
	const gigabit = 125e6 // bytes
	for name, c := range map[string]struct {
		before, after  link
		txFull, rxFull bool
	}{
		"half used":             {after: link{txBytes: gigabit * 5, rxBytes: gigabit * 5}},
		"at its speed":          {after: link{txBytes: gigabit * 9.4}, txFull: true},
		"receiving at speed":    {after: link{rxBytes: gigabit * 9.4}, rxFull: true},
		"a burst in the queue":  {after: link{txBytes: gigabit, backlog: 1e6}},
		"a standing queue":      {before: link{backlog: 1e6}, after: link{txBytes: gigabit, backlog: 1e6}, txFull: true},
		"dropping":              {after: link{txBytes: gigabit, drops: 1}, txFull: true},
		"dropped long ago":      {before: link{drops: 9}, after: link{txBytes: gigabit, drops: 9}},
		"only receiving, quiet": {after: link{rxBytes: gigabit}},
	} {
		got := busyLinks([]link{c.before}, []link{c.after}, 1, func(string) float64 { return 10e9 })
		if len(got) != 1 || got[0].TxFull != c.txFull || got[0].RxFull != c.rxFull {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
