package pump

import (
	"laneway/internal/mono"
	"laneway/internal/plane"
)

// Output is the way to the carrier and the device, as far as all threads share it.
type Output struct {
	device  Device
	carrier Carrier
	slabs   slabs
}

// NewOutput joins the two.
func NewOutput(device Device, carrier Carrier) *Output {
	return &Output{device: device, carrier: carrier}
}

// NewIO returns one thread's way out.
func (o *Output) NewIO() plane.IO {
	return &threadIO{Sender: o.carrier.NewSender(), DeviceWriter: o.device.NewWriter(), slabs: &o.slabs}
}

type threadIO struct {
	Sender
	DeviceWriter
	slabs *slabs
}

func (io *threadIO) BulkBuffer(size int) []byte { return io.slabs.cut(size) }

func (*threadIO) Now() mono.Time { return mono.Now() }
