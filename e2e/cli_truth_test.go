package e2e

import (
	"errors"
	"sync"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func TestStatusNamesAPeerWhoseDataIsAllDropped(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	b.reach(a, patience)
	a.run("ip link set " + lab.TUN + " down")
	eventually(t, patience, func() error {
		_, err := traffic.Ping(t.Context(), b.v4(), a.Host.Overlay, traffic.PingOptions{Interval: 50 * time.Millisecond, Count: 5})
		if check(t, err); !a.hasProblem("peer_dropped") {
			return errors.New("the problem is not reported")
		}
		return nil
	})
	wantOutput(t, a.command(0, "status", "host1"), `drops all the data that comes from host1 \(device\)`)
	a.run("ip link set " + lab.TUN + " up")
	if b.reach(a, patience); a.hasProblem("peer_dropped") {
		t.Error("the problem outlasts a delivered packet")
	}
}

func TestSamplesDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	_, a, b := newPair(t, lab.Options{}, ours, ours)
	a.reach(b, patience)
	var all sync.WaitGroup
	all.Go(func() {
		_, _ = traffic.Ping(t.Context(), a.v4(), b.Host.Overlay, traffic.PingOptions{Interval: 50 * time.Millisecond, Count: 60})
	})
	for range 5 {
		all.Go(func() {
			s, err := api.NewClient(a.Socket()).Query(t.Context(), api.Query{Sample: 2 * time.Second})
			if err != nil || len(s.Sample.Flows) == 0 {
				t.Errorf("a sample failed, or has no flows: %v", err)
			}
		})
	}
	all.Wait()
}
