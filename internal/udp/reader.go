package udp

import (
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
	"laneway/internal/underlay"
)

const (
	// SlotSize holds the largest datagram, or the most that GRO joins.
	SlotSize = 64 << 10
	// slotStride staggers the slots. Exactly 64 KiB apart, the first bytes of
	// every slot would compete for one set of the CPU's cache.
	slotStride = SlotSize + 3*64
)

// Message is one datagram, or several from one sender that GRO joined.
type Message struct {
	// Data may be changed in place, and is valid until the Reader's next Read.
	Data []byte
	// Segment is the length of each datagram in Data but the last, which may
	// be shorter. It is 0 only for an empty datagram.
	Segment int
	// From is the sender, and To the address that it called. Neither is IPv4-mapped.
	From netip.AddrPort
	To   netip.Addr
	// Link is the index of the interface that the message came in by.
	Link int
	// TOS is the IP header's byte of DSCP and ECN. GRO joins only datagrams that agree in it.
	TOS uint8
	// Carrier and Channel are those of an underlay.Path. They are zero for what a socket has read.
	Carrier underlay.Carrier
	Channel uint8
	// Stamp is when the kernel received the first datagram, or else when it was read.
	Stamp mono.Time
}

// Reader holds the buffers for batched reads. It belongs to one thread and
// serves any number of sockets.
type Reader struct {
	data     []byte
	headers  []mmsghdr
	slots    []readSlot
	messages []Message
	kept     int // see Keep
}

type readSlot struct {
	iov     unix.Iovec
	control control
	from    sockaddr
}

// NewReader returns a Reader that takes up to slots messages in one call. Its
// buffers last as long as the process. They are mostly never touched, and on Go's
// heap they would set off a collection under the packet that first needed them.
func NewReader(slots int) *Reader {
	data, err := unix.Mmap(-1, 0, slots*slotStride, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		panic(os.NewSyscallError("mmap", err)) // out of memory, where make would panic too
	}
	r := &Reader{
		data:     data,
		headers:  make([]mmsghdr, slots),
		slots:    make([]readSlot, slots),
		messages: make([]Message, slots),
	}
	for i := range r.slots {
		slot, hdr := &r.slots[i], &r.headers[i].hdr
		slot.iov.Base = &r.data[i*slotStride]
		slot.iov.SetLen(SlotSize)
		*hdr = unix.Msghdr{Name: &slot.from[0], Iov: &slot.iov, Iovlen: 1, Control: &slot.control.bytes()[0]}
		r.rearm(i)
	}
	return r
}

// rearm restores the lengths that the kernel overwrites.
func (r *Reader) rearm(i int) {
	hdr := &r.headers[i].hdr
	hdr.Namelen = uint32(len(r.slots[i].from))
	hdr.SetControllen(len(r.slots[i].control.bytes()))
}

// Keep has later reads leave the first n messages as they are, and return them ahead of the new ones.
func (r *Reader) Keep(n int) { r.kept = n }

// Fill is Read for another source. It calls next n times, as far as it has slots, with the room for a message's Data.
func (r *Reader) Fill(n int, next func(room []byte) Message) []Message {
	messages := r.messages[:min(r.kept+n, len(r.messages))]
	for i := r.kept; i < len(messages); i++ {
		start := i * slotStride
		messages[i] = next(r.data[start : start+SlotSize : start+SlotSize])
	}
	return messages
}

// Read takes up to limit waiting messages in one system call. It never blocks:
// the result is empty when nothing waits.
func (r *Reader) Read(s *Socket, limit int) ([]Message, error) {
	limit = min(limit, len(r.headers)-r.kept)
	if limit <= 0 {
		return nil, nil
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.fd),
		uintptr(unsafe.Pointer(&r.headers[r.kept])), uintptr(limit), 0, 0, 0)
	if errno == unix.EAGAIN {
		return nil, nil
	} else if errno != 0 {
		return nil, os.NewSyscallError("recvmmsg", errno)
	}
	wall := time.Now()
	now := mono.At(wall)
	for i := r.kept; i < r.kept+int(n); i++ {
		header, slot, m := &r.headers[i], &r.slots[i], &r.messages[i]
		start, size := i*slotStride, int(header.len)
		*m = Message{Data: r.data[start : start+size : start+SlotSize], Segment: size, From: slot.from.get(), Stamp: now}
		m.readControl(slot.control.bytes()[:header.hdr.Controllen], wall.UnixNano())
		r.rearm(i)
	}
	return r.messages[:r.kept+int(n)], nil
}
