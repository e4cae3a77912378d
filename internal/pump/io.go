package pump

import (
	"errors"
	"log/slog"
	"runtime"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/tun"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

var errNoDevice = errors.New("tun.disabled is set")

// Output is the way to the sockets and the device, as far as all threads share it.
type Output struct {
	ports      *udp.Ports
	device     deviceWriter
	forwarders []*forwarder
	slabs      slabs
}

// NewOutput takes a device that may be nil. refused is told of each write that fails after Deliver has returned.
func NewOutput(dev *tun.Device, ports *udp.Ports, log *slog.Logger, refused func()) *Output {
	o := &Output{ports: ports, device: newDeviceWriter(dev, log)}
	for i := range forwarderCount() {
		f := &forwarder{place: i * runtime.NumCPU() / forwarderCount(), device: o.device, refused: refused}
		f.progress.L = &f.mu
		o.forwarders = append(o.forwarders, f)
	}
	return o
}

// NewIO returns one thread's way out.
func (o *Output) NewIO() plane.IO {
	return &kernelIO{shared: o, writer: o.ports.NewWriter(), device: o.device}
}

// Drain waits until the kernel has all that was delivered.
func (o *Output) Drain() {
	for _, f := range o.forwarders {
		f.drain()
	}
}

type kernelIO struct {
	shared  *Output
	writer  *udp.Writer
	batches []udp.GSOBatch
	device  deviceWriter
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

func (io *kernelIO) Deliver(parts [][]byte) error {
	if io.device.Device == nil {
		return errNoDevice
	}
	ends := tun.EndsOf(parts)
	if io.device.Owns(ends) {
		return io.device.write(parts)
	}
	io.shared.forwarders[ends.Among(len(io.shared.forwarders))].add(parts)
	return nil
}

func (io *kernelIO) BigTCP(now mono.Time) bool { return io.device.BigTCP(now) }

func (io *kernelIO) BulkBuffer(size int) []byte { return io.shared.slabs.cut(size) }

func (*kernelIO) Now() mono.Time { return mono.Now() }
