package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
)

// BenchmarkUserspace times transfers from a to b, each of which has a TUN device, runs in user space, or is a Nebula. Run it with -benchtime 1x.
func BenchmarkUserspace(b *testing.B) {
	lossy := lab.Path{Rate: 200 * lab.Mbit, Queue: 20 * time.Millisecond, Delay: 10 * time.Millisecond, Loss: 0.001}
	far := lossy
	far.Delay = 40 * time.Millisecond
	for _, network := range []struct {
		name string
		lab.Options
	}{{"unshaped", lab.Options{}}, {"lossy", lab.Options{Plain: true, Path: lossy}}, {"far", lab.Options{Plain: true, Path: far}}} {
		for _, transfers := range []int{8, 1} {
			for _, ends := range [][2]string{{"tun", "tun"}, {"user", "user"}, {"user", "tun"}, {"tun", "user"}, {"user", "nebula"}, {"tun", "nebula"}} {
				b.Run(fmt.Sprintf("%s/%d/%s-%s", network.name, transfers, ends[0], ends[1]), func(b *testing.B) {
					timeTransfers(b, network.Options, transfers, ends)
				})
			}
		}
	}
}

func timeTransfers(b *testing.B, o lab.Options, transfers int, ends [2]string) {
	const port, warmUp, window = 7000, 3 * time.Second, 5 * time.Second
	options := map[string]lab.DaemonOptions{
		"tun": software(b, ours), "nebula": roomyIfNebula(b, binaries.Latest),
		"user": inUserspace(b, lab.Settings{"userspace.expose": port}),
	}
	_, nodes := newFleet(b, o, options[ends[0]], options[ends[1]])
	from, to := nodes[0], nodes[1]
	sink, err := to.Host.Listen(port)
	check(b, err)
	defer sink.Close()
	var received byteCounter
	go serveEach(sink, func(c net.Conn) { _, _ = io.CopyBuffer(&received, struct{ io.Reader }{c}, make([]byte, 256<<10)) })
	dial := func(ctx context.Context, to netip.AddrPort) (net.Conn, error) { return from.Host.Dial(ctx, to) }
	if ends[0] == "user" {
		dial = from.awaitSOCKS().dial
	}
	if ends[1] == "user" {
		to.awaitSOCKS()
	}
	for range transfers {
		c, err := dial(b.Context(), netip.AddrPortFrom(to.Host.Overlay, port))
		check(b, err)
		defer c.Close()
		go func() {
			for block, err := make([]byte, 256<<10), error(nil); err == nil; {
				_, err = c.Write(block)
			}
		}()
	}
	sample := func() (bits, cpu, peak float64) {
		for _, n := range nodes {
			took, err := n.Process().CPUTime()
			check(b, err)
			p, err := procfs.NewProc(n.Process().Pid())
			check(b, err)
			status, err := p.NewStatus()
			check(b, err)
			cpu, peak = cpu+took.Seconds(), max(peak, float64(status.VmHWM))
		}
		return 8 * float64(received.Load()), cpu, peak
	}
	time.Sleep(warmUp)
	bits0, cpu0, _ := sample()
	time.Sleep(window)
	bits, cpu, peak := sample()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric((bits-bits0)/1e6/window.Seconds(), "Mbit/s")
	b.ReportMetric((bits-bits0)/1e9/(cpu-cpu0), "Gbit/CPU-s")
	b.ReportMetric(peak/1e6, "peak-MB")
}

type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(b []byte) (int, error) {
	c.Add(int64(len(b)))
	return len(b), nil
}
