package plane

import (
	"sync"
	"sync/atomic"
	"testing"

	"laneway/internal/wire"
)

func TestIndexTableFindsASessionWhileOthersComeAndGo(t *testing.T) {
	const sessions, receivers = 5000, 16
	var (
		table   indexTable[int]
		values  [sessions + 1]int
		done    atomic.Bool
		readers sync.WaitGroup
	)
	count := func() (n int) { table.each(func(*int) { n++ }); return n }
	_ = table.put(1, &values[0])
	readers.Go(func() {
		for !done.Load() {
			if table.get(1) != &values[0] {
				t.Error("a reader missed the session that stays")
				return
			}
		}
	})
	for i := wire.Index(1); i <= sessions; i++ {
		if table.put(i*receivers, &values[i]) != nil || table.put(i*receivers, new(int)) == nil {
			t.Errorf("index %d was refused, or taken twice", i*receivers)
		}
	}
	if n, buckets := count(), len(*table.buckets.Load()); n != sessions+1 || buckets < n {
		t.Errorf("the full table has %d sessions in %d buckets", n, buckets)
	}
	for i := wire.Index(1); i <= sessions; i++ {
		if table.remove(i*receivers, new(int)); table.get(i*receivers) != &values[i] {
			t.Errorf("index %d was lost", i*receivers)
		}
		table.remove(i*receivers, &values[i])
	}
	done.Store(true)
	readers.Wait()
	if n, buckets := count(), len(*table.buckets.Load()); n != 1 || buckets > 4<<minBucketBits {
		t.Errorf("the emptied table has %d sessions in %d buckets", n, buckets)
	}
}
