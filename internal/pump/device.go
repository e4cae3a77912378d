package pump

import (
	"errors"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/tun"
)

// maxRefusals is how many writes with one offload must fail in a row before it is
// given up. Fewer could be a peer's odd packets.
const maxRefusals = 8

// deviceWriter is one thread's way into the device.
type deviceWriter struct {
	*tun.Device
	refusals *[offload.NumKinds]atomic.Int32 // shared by all threads
	splitter offload.Splitter
	log      *slog.Logger
}

// newDeviceWriter returns one that each thread may copy before its first write.
func newDeviceWriter(dev *tun.Device, log *slog.Logger) deviceWriter {
	w := deviceWriter{Device: dev, refusals: new([offload.NumKinds]atomic.Int32), log: log}
	if dev != nil {
		f := dev.Features()
		for kind, on := range map[offload.Kind]bool{offload.Checksum: f.TSO || f.USO, offload.TSO: f.TSO, offload.USO: f.USO} {
			if !on {
				w.refusals[kind].Store(maxRefusals)
			}
		}
	}
	return w
}

// write does the work of any offload that is switched off, or that the kernel refuses.
func (w *deviceWriter) write(parts [][]byte) error {
	queue := w.Queues()[tun.EndsOf(parts).Among(len(w.Queues()))]
	kind := offload.KindOf(parts[0])
	refusals := &w.refusals[kind]
	refused := refusals.Load()
	if refused >= maxRefusals {
		return w.splitter.Split(parts, queue.Write)
	}
	err := queue.Write(parts)
	if err != nil && offload.IsBig(parts) {
		w.PauseBigTCP(mono.Now())
		return w.splitter.Split(parts, queue.Write)
	}
	if kind == offload.None || !errors.Is(err, unix.EINVAL) {
		if refused > 0 && err == nil {
			refusals.CompareAndSwap(refused, 0)
		}
		return err
	}
	if err = w.splitter.Split(parts, queue.Write); err == nil && refusals.Add(1) == maxRefusals {
		w.log.Warn("The kernel refuses an offload in writes to the device, so they go without it, which is slower", "offload", kind)
	}
	return err
}
