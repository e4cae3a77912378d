package pump

import (
	"errors"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/tun"
	"laneway/internal/udp"
)

var errNoDevice = errors.New("tun.disabled is set")

// NewIO returns the maker of each thread's way to the sockets and the device, which may be nil.
func NewIO(dev *tun.Device, ports *udp.Ports) func() plane.IO {
	var made atomic.Uint32
	return func() plane.IO { return newIO(dev, ports, int(made.Add(1))) }
}

type kernelIO struct {
	ports  *udp.Ports
	writer *udp.Writer
	trains []udp.Train
	// queue is only a descriptor to write through. Threads use different ones so as not to share its reference count.
	queue *tun.Queue
}

func newIO(dev *tun.Device, ports *udp.Ports, n int) *kernelIO {
	io := &kernelIO{ports: ports, writer: udp.NewWriter()}
	if dev != nil {
		io.queue = dev.Queues()[n%len(dev.Queues())]
	}
	return io
}

func (io *kernelIO) Send(path plane.Path, trains []plane.Train) int {
	io.trains = io.trains[:0]
	for _, t := range trains {
		io.trains = append(io.trains, udp.Train(t))
	}
	return io.writer.Write(io.ports.Sender(path.Port, uint32(path.Addr.Port())), path.Addr, io.trains)
}

func (io *kernelIO) Deliver(parts [][]byte) error {
	if io.queue == nil {
		return errNoDevice
	}
	return io.queue.Write(parts)
}

func (*kernelIO) Now() mono.Time { return mono.Now() }
