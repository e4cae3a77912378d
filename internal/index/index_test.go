package index

import (
	"sync"
	"sync/atomic"
	"testing"

	"laneway/internal/wire"
)

func TestIndexTableFindsASessionWhileOthersComeAndGo(t *testing.T) {
	const sessions, receivers = 5000, 16
	var (
		table   Table[int]
		values  [sessions + 1]int
		done    atomic.Bool
		readers sync.WaitGroup
	)
	count := func() (n int) { table.Each(func(*int) { n++ }); return n }
	_ = table.Put(1, &values[0])
	readers.Go(func() {
		for !done.Load() {
			if table.Get(1) != &values[0] {
				t.Error("a reader missed the session that stays")
				return
			}
		}
	})
	for i := wire.Index(1); i <= sessions; i++ {
		if table.Put(i*receivers, &values[i]) != nil || table.Put(i*receivers, new(int)) == nil {
			t.Errorf("index %d was refused, or taken twice", i*receivers)
		}
	}
	if n, buckets := count(), len(*table.buckets.Load()); n != sessions+1 || buckets < n {
		t.Errorf("the full table has %d sessions in %d buckets", n, buckets)
	}
	for i := wire.Index(1); i <= sessions; i++ {
		if table.Remove(i*receivers, new(int)); table.Get(i*receivers) != &values[i] {
			t.Errorf("index %d was lost", i*receivers)
		}
		table.Remove(i*receivers, &values[i])
	}
	done.Store(true)
	readers.Wait()
	if n, buckets := count(), len(*table.buckets.Load()); n != 1 || buckets > 4<<minBucketBits {
		t.Errorf("the emptied table has %d sessions in %d buckets", n, buckets)
	}
}
