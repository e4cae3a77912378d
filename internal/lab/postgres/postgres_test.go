package postgres

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

// Other tests end threads all the time, as each one that has entered a namespace must.
func TestAServerAndItsPoolerOutliveOtherThreads(t *testing.T) {
	var churn sync.WaitGroup
	t.Cleanup(churn.Wait)
	churn.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			go runtime.LockOSThread()
		}
	})
	if err := Exec(ForTest(t).Pooled(t, "session"), "SELECT pg_sleep(0.2)"); err != nil {
		t.Fatal(err)
	}
}
