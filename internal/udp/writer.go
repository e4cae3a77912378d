package udp

import (
	"cmp"
	"hash/maphash"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

const (
	// writeBatch is the most messages in one system call.
	writeBatch = 64
	// sourceLife is how long a Writer remembers a source address.
	sourceLife = time.Second
)

// GSOBatch is datagrams laid end to end. Each is Segment bytes long but the last,
// which may be shorter. A Segment of 0 makes Data one datagram.
type GSOBatch struct {
	Data    []byte
	Segment int
}

func (t GSOBatch) datagrams() int {
	if t.Segment <= 0 || t.Segment >= len(t.Data) {
		return 1
	}
	return (len(t.Data) + t.Segment - 1) / t.Segment
}

// Route is where datagrams leave from and go to. Those with the same Slot, Link and To
// leave the host by one route, in the order of the calls that sent them.
type Route struct {
	// Slot is the index of the source port in Ports.Numbers.
	Slot int
	// Local is the source address, and Link the index of the interface. Zero leaves each to the kernel.
	Local netip.Addr
	Link  int
	To    netip.AddrPort
	// TOS is the IP header's byte of DSCP and ECN.
	TOS uint8
	// DontFragment has a datagram dropped where it does not fit, here or at a router.
	DontFragment bool

	card int32 // which the Writer finds
}

// Writer holds the scratch space for batched writes. It belongs to one thread.
type Writer struct {
	ports   *Ports
	headers [writeBatch]mmsghdr
	slots   [writeBatch]writeSlot
	route   Route
	label   int32 // of IPv6, or 0 for the kernel's
	to      sockaddr
	toLen   uint32
	err     error
	sources [16]source
}

type writeSlot struct {
	iov     unix.Iovec
	control control
	// from is where this message starts, so that a send can resume there.
	from      cursor
	datagrams int
}

// source is the kernel's choice of source address for an IPv6 destination.
type source struct {
	to, local netip.Addr
	until     mono.Time
}

// cursor is a place in a list of GSO batches.
type cursor struct {
	batch, offset int
	split         bool // this GSO batch goes one datagram at a time
}

// NewWriter returns a ready Writer.
func (p *Ports) NewWriter() *Writer {
	w := &Writer{ports: p}
	for i := range w.slots {
		slot := &w.slots[i]
		w.headers[i].hdr = unix.Msghdr{Name: &w.to[0], Iov: &slot.iov, Iovlen: 1, Control: &slot.control.bytes()[0]}
	}
	return w
}

// Write sends the GSO batches in order and returns how many datagrams it dropped.
// It never waits for room: once the socket's buffer is full, it drops the rest.
func (w *Writer) Write(r Route, batches []GSOBatch) (dropped int) {
	now := mono.Now()
	if w.err = w.setRoute(r, now); w.err != nil {
		return remaining(batches, cursor{})
	}
	out := w.ports.sendSocket(&w.route)
	w.toLen = w.to.set(w.route.To, out.ipv6)
	if w.label = 0; out.labels {
		w.label = flowLabel(w.ports.numbers[r.Slot], w.route.To)
	}
	defer w.release()
	return w.send(out, batches, now)
}

// Err says why the last Write dropped datagrams, and is nil if it dropped none.
// A full buffer is unix.EAGAIN.
func (w *Writer) Err() error { return w.err }

// setRoute completes r with a source address, where it needs one.
func (w *Writer) setRoute(r Route, now mono.Time) error {
	host, to := w.ports.host, r.To.Addr().Unmap()
	if !w.ports.reaches(to) {
		return unix.EAFNOSUPPORT
	}
	if r.To = netip.AddrPortFrom(to, r.To.Port()); !host.IsUnspecified() {
		r.Local, r.Link = host, cmp.Or(r.Link, w.ports.zone)
	} else if to.Is6() && !r.Local.IsValid() {
		known := &w.sources[maphash.Comparable(w.ports.sendSockets.seed, to)%uint64(len(w.sources))]
		if known.to != to || now >= known.until {
			local, err := w.ports.sendSockets.source6(r.To)
			if err != nil {
				return err
			}
			*known = source{to, local, now.Add(sourceLife)}
		}
		r.Local = known.local
	}
	w.route = r
	w.route.card = w.ports.cardOf(&w.route)
	return nil
}

func (w *Writer) send(out *sendSocket, batches []GSOBatch, now mono.Time) (dropped int) {
	gso, how := w.ports.features.GSO, w.ports.sendSockets.fragmenting(&w.route, batches)
	if !out.used.Load() {
		out.used.Store(true)
	}
	for at := (cursor{}); at.batch < len(batches); {
		var count int
		count, at = w.fill(batches, at, gso)
	batch:
		// After a partial send, the next call starts with the message that
		// failed, and so reports why.
		for next := 0; next < count; {
			sent, errno := out.sendmmsg(w.headers[next:count], how, now)
			slot := &w.slots[next]
			switch {
			case errno == 0:
				next += sent
			case errno == unix.EAGAIN:
				w.err = errno
				return dropped + remaining(batches, slot.from)
			case slot.datagrams > 1 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE):
				// EIO means that this route cannot segment. The others mean that this
				// GSO batch's datagrams need fragmenting, which only single sends get.
				if errno == unix.EIO {
					gso = false
					w.ports.warnOnce(&w.ports.warnedSplit, "A route's device or IPsec policy cannot segment, so its datagrams go one at a time", errno)
				}
				at = cursor{batch: slot.from.batch, split: true}
				break batch
			case errno == unix.EINVAL && w.label != 0:
				// While any program holds an exclusive lease on a label, the kernel refuses all that are not leased.
				w.label, at = 0, slot.from
				at.split = at.offset > 0
				break batch
			default:
				if errno == unix.EINVAL {
					clear(w.sources[:]) // the source address may have been removed
				}
				w.err = errno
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
func (w *Writer) fill(batches []GSOBatch, at cursor, gso bool) (count int, next cursor) {
	for ; count < writeBatch && at.batch < len(batches); count++ {
		batch, slot, hdr := batches[at.batch], &w.slots[count], &w.headers[count].hdr
		data := batch.Data[at.offset:]
		slot.from, slot.datagrams = at, batch.datagrams()
		if slot.datagrams > 1 && (at.split || !gso) {
			data, slot.datagrams = data[:min(batch.Segment, len(data))], 1
		}
		slot.iov.Base = unsafe.SliceData(data)
		slot.iov.SetLen(len(data))
		hdr.Namelen = w.toLen
		control := w.route.appendControl(slot.control.bytes()[:0])
		if w.label != 0 {
			control = appendControl(control, unix.IPPROTO_IPV6, ipv6FlowInfo, w.label)
		}
		if slot.datagrams > 1 {
			control = appendControl(control, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(batch.Segment))
		}
		hdr.SetControllen(len(control))
		if at.offset += len(data); at.offset == len(batch.Data) {
			at = cursor{batch: at.batch + 1}
		}
	}
	return count, at
}

// remaining counts the datagrams from at to the end.
func remaining(batches []GSOBatch, at cursor) (datagrams int) {
	for _, batch := range batches[at.batch:] {
		batch.Data, at.offset = batch.Data[at.offset:], 0
		datagrams += batch.datagrams()
	}
	return datagrams
}
