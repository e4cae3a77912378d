package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"laneway/internal/lab/netns"
)

const shortestPause, longestPause = ms, 5 * ms

// steal takes the case's share of every CPU in random pauses, as a VM's
// neighbours do, until stop. Unlike theirs, these pauses let interrupts through,
// and the scheduler can move a waiting thread to another CPU.
func (t *trial) steal(ctx context.Context) (stop func() error) {
	if t.stolen == 0 {
		return func() error { return nil }
	}
	ctx, cancel := context.WithCancel(ctx)
	var thieves errgroup.Group
	for _, cpu := range netns.CPUs() {
		thieves.Go(func() error { return stealFrom(ctx, cpu, t.stolen, rand.New(rand.NewPCG(t.seed, uint64(cpu)))) })
	}
	return func() error { cancel(); return thieves.Wait() }
}

func stealFrom(ctx context.Context, cpu int, share float64, random *rand.Rand) error {
	runtime.LockOSThread() // the thread ends with the goroutine
	var only unix.CPUSet
	only.Set(cpu)
	if err := cmp.Or(unix.SchedSetaffinity(0, &only), unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)); err != nil {
		return fmt.Errorf("run a real-time thread on CPU %d: %w", cpu, err)
	}
	meanGap := float64(shortestPause+longestPause) / 2 * (1 - share) / share
	for ctx.Err() == nil {
		gap := unix.NsecToTimespec(int64(random.ExpFloat64() * meanGap))
		_ = unix.Nanosleep(&gap, nil) // a short gap is as good a draw as any
		pause := shortestPause + time.Duration(random.Int64N(int64(longestPause-shortestPause)))
		for start := time.Now(); time.Since(start) < pause; {
			continue
		}
	}
	return nil
}
