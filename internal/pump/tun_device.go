package pump

import (
	"errors"
	"log/slog"
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/nic"
	"laneway/internal/offload"
	"laneway/internal/tun"
)

// maxRefusals is how many writes with one offload must fail in a row before it is
// given up. Fewer could be a peer's odd packets.
const maxRefusals = 8

// TUN returns the Device on the kernel's. refused is told of each write that fails after Deliver has returned.
func TUN(dev *tun.Device, log *slog.Logger, refused func()) Device {
	d := &tunDevice{writer: newOffloadWriter(dev, log)}
	conntrack := new(nic.Conntrack)
	for i := range forwarderCount() {
		f := &forwarder{place: i * runtime.NumCPU() / forwarderCount(), device: d.writer, refused: refused}
		f.fates.ask = conntrack.FateOf
		f.progress.L = &f.mu
		d.forwarders = append(d.forwarders, f)
	}
	return d
}

type tunDevice struct {
	writer     offloadWriter // only copied
	forwarders []*forwarder
}

func (d *tunDevice) Queues() (queues []Queue) {
	for _, q := range d.writer.Queues() {
		queues = append(queues, q)
	}
	return queues
}

func (d *tunDevice) NewWriter() DeviceWriter { return &tunWriter{d.writer, d.forwarders} }

func (d *tunDevice) Drain() {
	for _, f := range d.forwarders {
		f.drain()
	}
}

type tunWriter struct {
	offloadWriter
	forwarders []*forwarder
}

func (w *tunWriter) Deliver(parts [][]byte) error {
	ends := tun.EndsOf(parts)
	own := w.Owns(ends)
	if own && !w.Forwards() {
		return w.write(parts)
	}
	f := w.forwarders[ends.Among(len(w.forwarders))]
	if own && f.staysHere(tun.HeadersOf(parts), mono.Now()) {
		return w.write(parts)
	}
	f.add(parts)
	return nil
}

// offloadWriter is one thread's way into the kernel's device.
type offloadWriter struct {
	*tun.Device
	refusals *[offload.NumKinds]atomic.Int32 // shared by all threads
	splitter offload.Splitter
	log      *slog.Logger
}

// newOffloadWriter returns one that each thread may copy before its first write.
func newOffloadWriter(dev *tun.Device, log *slog.Logger) offloadWriter {
	w := offloadWriter{Device: dev, refusals: new([offload.NumKinds]atomic.Int32), log: log}
	f := dev.Features()
	for kind, on := range map[offload.Kind]bool{offload.Checksum: f.TSO || f.USO, offload.TSO: f.TSO, offload.USO: f.USO} {
		if !on {
			w.refusals[kind].Store(maxRefusals)
		}
	}
	return w
}

// write does the work of any offload that is switched off, or that the kernel refuses.
func (w *offloadWriter) write(parts [][]byte) error {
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
