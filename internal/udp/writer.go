package udp

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// writeBatch is the most messages in one system call.
const writeBatch = 128

// Train is datagrams laid end to end. Each is Segment bytes long but the last,
// which may be shorter. A Segment of 0 makes Data one datagram.
type Train struct {
	Data    []byte
	Segment int
}

func (t Train) datagrams() int {
	if t.Segment <= 0 || t.Segment >= len(t.Data) {
		return 1
	}
	return (len(t.Data) + t.Segment - 1) / t.Segment
}

// Writer holds the scratch space for batched writes. It belongs to one thread
// and serves any number of sockets.
type Writer struct {
	headers [writeBatch]mmsghdr
	slots   [writeBatch]writeSlot
	to      sockaddr
	toLen   uint32
	errno   unix.Errno
}

type writeSlot struct {
	iov     unix.Iovec
	control segmentControl
	// from is where this message starts, so that a send can resume there.
	from      cursor
	datagrams int
}

// segmentControl is a UDP_SEGMENT control message.
type segmentControl struct {
	hdr  unix.Cmsghdr
	size uint16
}

// cursor is a place in a list of trains.
type cursor struct {
	train, offset int
	split         bool // this train goes one datagram at a time
}

// NewWriter returns a ready Writer.
func NewWriter() *Writer {
	w := new(Writer)
	for i := range w.slots {
		slot := &w.slots[i]
		slot.control.hdr = unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}
		slot.control.hdr.SetLen(unix.CmsgLen(int(unsafe.Sizeof(slot.control.size))))
		w.headers[i].hdr = unix.Msghdr{
			Name: &w.to[0], Iov: &slot.iov, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&slot.control)),
		}
	}
	return w
}

// Write sends the trains in order and returns how many datagrams it dropped.
// It never blocks: once the socket's buffer is full, it drops the rest.
func (w *Writer) Write(s *Socket, to netip.AddrPort, trains []Train) (dropped int) {
	w.errno = 0
	if w.toLen = w.to.set(to, s.ipv6); w.toLen == 0 {
		w.errno = unix.EAFNOSUPPORT
		dropped = remaining(trains, cursor{})
	} else {
		dropped = w.send(s, trains)
		w.release()
	}
	if dropped > 0 {
		s.unsent.Add(uint64(dropped))
	}
	return dropped
}

// Err says why the last Write dropped datagrams, and is nil if it dropped none.
// A full buffer is unix.EAGAIN.
func (w *Writer) Err() error {
	if w.errno == 0 {
		return nil
	}
	return w.errno
}

func (w *Writer) send(s *Socket, trains []Train) (dropped int) {
	for at := (cursor{}); at.train < len(trains); {
		var count int
		count, at = w.fill(trains, at, s.gso.on())
	batch:
		// After a partial send, the next call starts with the message that
		// failed, and so reports why.
		for next := 0; next < count; {
			sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.fd),
				uintptr(unsafe.Pointer(&w.headers[next])), uintptr(count-next), 0, 0, 0)
			slot := &w.slots[next]
			switch {
			case errno == 0:
				next += int(sent)
			case errno == unix.EAGAIN:
				w.errno = errno
				return dropped + remaining(trains, slot.from)
			case slot.datagrams > 1 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE):
				// EIO means the way out cannot segment at all. The others mean
				// that this train's datagrams need fragmenting, which only
				// single sends get.
				if errno == unix.EIO {
					s.gso.turnOff("a segmented send failed with EIO: the device or an IPsec policy cannot carry it")
				}
				at = cursor{train: slot.from.train, split: true}
				break batch
			default:
				w.errno = errno
				dropped += slot.datagrams
				next++
			}
		}
	}
	return dropped
}

// release lets go of the caller's buffers.
func (w *Writer) release() {
	for i := 0; i < writeBatch && w.slots[i].iov.Base != nil; i++ {
		w.slots[i].iov.Base = nil
	}
}

// fill prepares messages from at onwards. It returns their number, and the place
// where the next batch starts.
func (w *Writer) fill(trains []Train, at cursor, gso bool) (count int, next cursor) {
	for ; count < writeBatch && at.train < len(trains); count++ {
		train, slot, hdr := trains[at.train], &w.slots[count], &w.headers[count].hdr
		data := train.Data[at.offset:]
		slot.from, slot.datagrams = at, train.datagrams()
		if slot.datagrams > 1 && (at.split || !gso) {
			data, slot.datagrams = data[:min(train.Segment, len(data))], 1
		}
		slot.iov.Base = unsafe.SliceData(data)
		slot.iov.SetLen(len(data))
		hdr.Namelen = w.toLen
		hdr.SetControllen(0)
		if slot.datagrams > 1 {
			slot.control.size = uint16(train.Segment)
			hdr.SetControllen(int(unsafe.Sizeof(slot.control)))
		}
		if at.offset += len(data); at.offset == len(train.Data) {
			at = cursor{train: at.train + 1}
		}
	}
	return count, at
}

// remaining counts the datagrams from at to the end.
func remaining(trains []Train, at cursor) (datagrams int) {
	for _, train := range trains[at.train:] {
		train.Data, at.offset = train.Data[at.offset:], 0
		datagrams += train.datagrams()
	}
	return datagrams
}
