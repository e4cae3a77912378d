package chore

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"laneway/internal/mono"
)

const start = mono.Time(time.Hour)

func TestEachCheckKeepsItsPeriodUntilItFindsWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			l          List
			beat       int
			fast, slow []int
		)
		found := make(chan bool, 2)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { found <- l.Await(ctx, Beat, func() bool { fast = append(fast, beat); return beat == 3 }) }()
		go func() { found <- l.Await(ctx, 2*Beat, func() bool { slow = append(slow, beat); return false }) }()
		synctest.Wait()
		now := start
		for beat = 1; beat <= 6; beat++ {
			now = l.Run(now)
		}
		if !<-found {
			t.Error("a check's work was not reported")
		}
		if cancel(); <-found {
			t.Error("an end was reported as work")
		}
		l.Run(l.Run(now))
		if !slices.Equal(fast, []int{1, 2, 3}) || !slices.Equal(slow, []int{2, 4, 6}) || len(l.checks) > 0 {
			t.Errorf("checked at %v and %v, and %d are left", fast, slow, len(l.checks))
		}
	})
}

func TestALateRunCountsTheTimeButChecksOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l List
		checks, due := 0, l.Run(start)
		go l.Await(t.Context(), 2*Beat, func() bool { checks++; return false })
		synctest.Wait()
		const late = 9 * Beat / 2
		if next := l.Run(due.Add(late)); next != due.Add(5*Beat) || checks != 1 || l.Late() != late {
			t.Errorf("%d checks, %v late, and the next run is after %v", checks, l.Late(), next.Sub(due))
		}
	})
}

func TestAwaitEndsDuringAnothersCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l List
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan bool)
		go l.Await(t.Context(), Beat, func() bool { cancel(); return <-ended })
		synctest.Wait()
		go func() { ended <- l.Await(ctx, Beat, func() bool { t.Error("checked after its end"); return true }) }()
		synctest.Wait()
		l.Run(start)
	})
}
