package pump

import (
	"errors"

	"laneway/internal/mono"
	"laneway/internal/plane"
)

// A Device is where the host's own packets come from and go to. Each starts with a virtio header.
type Device interface {
	// Queues lists the queues, which never change. A flow's packets are all read from one.
	Queues() []Queue
	// NewWriter returns one thread's way in.
	NewWriter() DeviceWriter
	// Drain waits until the host has all that was delivered.
	Drain()
}

// A Queue has packets for the network. One thread reads it at a time.
type Queue interface {
	plane.Queue
	// FD is readable while a packet waits.
	FD() int
}

// A DeviceWriter is never used by two threads at once.
type DeviceWriter interface {
	// Deliver takes one packet, and keeps none of its parts. It may be called with the lock of a queue's
	// plane.Ingress held, so it must not wait for a queue to be read.
	Deliver(parts [][]byte) error
	// BigTCP reports whether Deliver takes IPv4 TCP of up to offload.MaxBigPacket.
	BigTCP(now mono.Time) bool
}

// NoDevice is the Device of a host under tun.disabled.
type NoDevice struct{}

var errNoDevice = errors.New("tun.disabled is set")

func (NoDevice) Queues() []Queue           { return nil }
func (d NoDevice) NewWriter() DeviceWriter { return d }
func (NoDevice) Drain()                    {}
func (NoDevice) Deliver([][]byte) error    { return errNoDevice }
func (NoDevice) BigTCP(mono.Time) bool     { return false }
