package timer_test

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"laneway/internal/mono"
	"laneway/internal/timer"
)

func TestAgainstASortedList(t *testing.T) {
	type entry struct {
		id int
		at mono.Time
	}
	rapid.Check(t, func(t *rapid.T) {
		var (
			q      timer.Queue
			timers []*timer.Timer
			model  []entry
			fired  []int
			now    = mono.Start
		)
		for id := range 8 {
			timers = append(timers, q.New(func(mono.Time) { fired = append(fired, id) }))
		}
		pick := func(t *rapid.T) int {
			id := rapid.IntRange(0, len(timers)-1).Draw(t, "timer")
			model = slices.DeleteFunc(model, func(e entry) bool { return e.id == id })
			return id
		}
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				e := entry{pick(t), now + mono.Time(rapid.IntRange(0, 5).Draw(t, "in"))}
				timers[e.id].Set(e.at)
				model = append(model, e)
				slices.SortStableFunc(model, func(a, b entry) int { return cmp.Compare(a.at, b.at) })
			},
			"stop":  func(t *rapid.T) { timers[pick(t)].Stop() },
			"never": func(t *rapid.T) { timers[pick(t)].Set(mono.Never) },
			"run": func(t *rapid.T) {
				now, fired = now+2, nil
				q.Run(now)
				var want []int
				for ; len(model) > 0 && model[0].at <= now; model = model[1:] {
					want = append(want, model[0].id)
				}
				if !slices.Equal(fired, want) || q.Len() != len(model) {
					t.Fatalf("fired %v and kept %d, want %v and %d", fired, q.Len(), want, len(model))
				}
			},
		})
	})
}
