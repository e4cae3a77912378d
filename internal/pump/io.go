package pump

import (
	"errors"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/plane"
	"laneway/internal/tun"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

// maxRefusals is how many writes with one offload must fail in a row before it is
// given up. Fewer could be a peer's odd packets.
const maxRefusals = 8

var errNoDevice = errors.New("tun.disabled is set")

// NewIO returns the maker of each thread's way to the sockets and the device, which may be nil.
func NewIO(dev *tun.Device, ports *udp.Ports, log *slog.Logger) func() plane.IO {
	var made atomic.Uint32
	var slabs slabs
	refusals := new([offload.NumKinds]atomic.Int32)
	if dev != nil {
		f := dev.Features()
		for kind, on := range map[offload.Kind]bool{offload.Checksum: f.TSO || f.USO, offload.TSO: f.TSO, offload.USO: f.USO} {
			if !on {
				refusals[kind].Store(maxRefusals)
			}
		}
	}
	return func() plane.IO {
		io := &kernelIO{writer: ports.NewWriter(), refusals: refusals, slabs: &slabs, log: log}
		if dev != nil {
			io.device, io.queue = dev, dev.Queues()[int(made.Add(1))%len(dev.Queues())]
		}
		return io
	}
}

type kernelIO struct {
	writer  *udp.Writer
	batches []udp.GSOBatch

	device *tun.Device
	// queue is only a descriptor to write through. Threads use different ones so as not to share its reference count.
	queue    *tun.Queue
	refusals *[offload.NumKinds]atomic.Int32 // shared by all threads
	slabs    *slabs                          // likewise
	splitter offload.Splitter
	log      *slog.Logger
}

// Send lets only Nebula's datagrams be fragmented. Lanes fit theirs to the path.
func (io *kernelIO) Send(path plane.Path, batches []plane.GSOBatch) (dropped int) {
	if len(batches) == 0 {
		return 0
	}
	route := udp.Route{Slot: path.Port, Local: path.Local, Link: path.Link, To: path.Addr}
	var h wire.Header
	if first := batches[0].Data; len(first) >= wire.HeaderLen {
		h, _ = wire.ParseHeader(first) // we made it
		route.DontFragment = path.Whole || h.Type == wire.TypeLaneData || h.Type == wire.TypeLaneControl
	}
	for i, t := range batches {
		io.batches = append(io.batches, udp.GSOBatch{Data: t.Data, Segment: t.Segment})
		if i+1 == len(batches) || batches[i+1].TOS != t.TOS {
			route.TOS = t.TOS
			// A probe asks how wide the way is, so one that the link refuses has not failed.
			if n := io.writer.Write(route, io.batches); n > 0 && (h.Type != wire.TypeLaneControl || !errors.Is(io.writer.Err(), unix.EMSGSIZE)) {
				dropped += n
			}
			clear(io.batches)
			io.batches = io.batches[:0]
		}
	}
	return dropped
}

// Deliver does the work of any offload that is switched off, or that the kernel refuses.
func (io *kernelIO) Deliver(parts [][]byte) error {
	if io.queue == nil {
		return errNoDevice
	}
	kind := offload.KindOf(parts[0])
	refusals := &io.refusals[kind]
	refused := refusals.Load()
	if refused >= maxRefusals {
		return io.splitter.Split(parts, io.queue.Write)
	}
	err := io.queue.Write(parts)
	if err != nil && offload.IsBig(parts) {
		io.device.PauseBigTCP(mono.Now())
		return io.splitter.Split(parts, io.queue.Write)
	}
	if kind == offload.None || !errors.Is(err, unix.EINVAL) {
		if refused > 0 && err == nil {
			refusals.CompareAndSwap(refused, 0)
		}
		return err
	}
	if err = io.splitter.Split(parts, io.queue.Write); err == nil && refusals.Add(1) == maxRefusals {
		io.log.Warn("The kernel refuses an offload in writes to the device, so they go without it, which is slower", "offload", kind)
	}
	return err
}

func (io *kernelIO) BigTCP(now mono.Time) bool { return io.device.BigTCP(now) }

func (io *kernelIO) BulkBuffer(size int) []byte { return io.slabs.cut(size) }

func (*kernelIO) Now() mono.Time { return mono.Now() }
