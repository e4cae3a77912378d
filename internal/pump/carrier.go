package pump

import (
	"laneway/internal/plane"
	"laneway/internal/udp"
)

// A Carrier moves sealed datagrams to and from other hosts.
type Carrier interface {
	// Sockets lists what the workers must read, which never changes.
	Sockets() []Socket
	// NewSender returns one thread's way out.
	NewSender() Sender
}

// A Socket is a first-in, first-out queue of datagrams that have arrived. One thread reads it at a time.
type Socket interface {
	// FD is readable while a datagram waits.
	FD() int
	// Read takes up to limit messages, and never blocks. They are valid until the next read into that Reader.
	// Each needs its Stamp, by which a gap in a flow is told from a datagram that is yet to be read.
	Read(into *udp.Reader, limit int) ([]udp.Message, error)
	// Slot is the Path.Port of what arrives.
	Slot() int
	// ReadBuffer returns about how many bytes may wait.
	ReadBuffer() int
	// CarriesData reports whether inner packets may arrive.
	CarriesData() bool
}

// A Sender is never used by two threads at once.
type Sender interface {
	// Send is plane.IO's. It is called with locks held, so it drops what it cannot queue at once.
	Send(path plane.Path, batches []plane.GSOBatch) (dropped int)
}
