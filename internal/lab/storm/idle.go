package storm

import (
	"cmp"
	"context"
	"time"

	"github.com/prometheus/procfs"
	"laneway/internal/lab/traffic"
)

// settle outlasts the liveness test that follows a tunnel's last packet.
const settle = 12 * time.Second

// watchIdle counts what the hub spends while nobody has anything to say.
func watchIdle(ctx context.Context, hub node, watch time.Duration) (*IdleCost, error) {
	read := func() (procfs.NetDevLine, time.Duration, error) {
		proc, err := procfs.NewProc(hub.Process().Pid())
		if err != nil {
			return procfs.NetDevLine{}, 0, err
		}
		links, linksErr := proc.NetDev()
		cpu, err := hub.Process().CPUTime()
		return links["eth0"], cpu, cmp.Or(linksErr, err)
	}
	traffic.Sleep(ctx, settle)
	first, cpuBefore, firstErr := read()
	start := time.Now()
	traffic.Sleep(ctx, watch)
	last, cpuAfter, lastErr := read()
	seconds := time.Since(start).Seconds()
	rss, err := hub.Process().RSS()
	return &IdleCost{
		Sent:     float64(last.TxPackets-first.TxPackets) / seconds,
		Received: float64(last.RxPackets-first.RxPackets) / seconds,
		Cores:    (cpuAfter - cpuBefore).Seconds() / seconds,
		RSS:      rss,
	}, cmp.Or(firstErr, lastErr, err)
}
