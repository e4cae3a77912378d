package handover

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"laneway/internal/packet"
)

// A State's lists of flows may follow its message as records of a fixed size, since gob takes microseconds for
// each flow, while no packet moves. Each list is a count and its records, in the order of eachList.
// A field cannot be added to a record. That takes another layout, and a flag beside Message.ReadsPacked.

// maxPresize bounds the room that is made for a list before its records have come.
const maxPresize = 1 << 18

// record reads each field from its bytes in turn, or else writes it there.
type record struct {
	b       [128]byte
	at      int
	reading bool
}

func (r *record) address(a *[16]byte) {
	if r.reading {
		*a = [16]byte(r.b[r.at:])
	} else {
		*(*[16]byte)(r.b[r.at:]) = *a
	}
	r.at += len(a)
}

// number takes a whole word. It is little-endian, so the bytes beyond size are the next field's.
func number[N ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64](r *record, n *N, size int) {
	if r.reading {
		*n = N(binary.LittleEndian.Uint64(r.b[r.at:]))
	} else {
		binary.LittleEndian.PutUint64(r.b[r.at:], uint64(*n))
	}
	r.at += size
}

func (r *record) flag(f *bool) {
	var n uint8
	if *f {
		n = 1
	}
	number(r, &n, 1)
	*f = n != 0
}

func (r *record) flowID(id *packet.Flow) {
	r.address(&id.Src)
	r.address(&id.Dst)
	number(r, &id.SrcPort, 2)
	number(r, &id.DstPort, 2)
	number(r, &id.Proto, 1)
	r.flag(&id.V6)
}

func (r *record) conn(c *Conn) {
	for i := range c.Key {
		number(r, &c.Key[i], 8)
	}
	r.flag(&c.Outbound)
	r.flag(&c.Answered)
	number(r, &c.Closed, 1)
	number(r, &c.Left, 8)
}

func (r *record) flow(f *Flow) {
	r.flowID(&f.ID)
	for _, n := range [...]*uint64{&f.Last.Rank, &f.Last.Counter, &f.Open.Rank, &f.Open.Counter} {
		number(r, n, 8)
	}
	r.flag(&f.Fresh)
}

func (r *record) sentFlow(f *SentFlow) {
	r.flowID(&f.ID)
	number(r, &f.Queue, 1)
	r.flag(&f.Heavy)
	number(r, &f.Share, 4)
	number(r, &f.Generation, 8)
	number(r, &f.Wait, 1)
	number(r, &f.Moved, 8)
}

// list is one of a State's lists of flows.
type list interface {
	// detach takes the list out of the State. It stays here, for write and for attach to put back.
	detach()
	attach()
	write(*bufio.Writer)
	read(*bufio.Reader) error
}

type listOf[T any] struct {
	field  *[]T
	items  []T
	layout func(*record, *T)
}

func (s *State) eachList(yield func(list) bool) {
	more := yield(&listOf[Conn]{field: &s.Conntrack, layout: (*record).conn})
	for i := range s.Peers {
		more = more && yield(&listOf[Flow]{field: &s.Peers[i].Order.Flows, layout: (*record).flow})
		for _, t := range s.Peers[i].Tunnels {
			for j := range t.Session.Lanes {
				more = more && yield(&listOf[SentFlow]{field: &t.Session.Lanes[j].Flows, layout: (*record).sentFlow})
			}
		}
	}
}

func (l *listOf[T]) detach() { l.items, *l.field = *l.field, nil }
func (l *listOf[T]) attach() { *l.field = l.items }

// write leaves any error to the Writer's Flush.
func (l *listOf[T]) write(w *bufio.Writer) {
	_, _ = w.Write(binary.AppendUvarint(w.AvailableBuffer(), uint64(len(l.items))))
	if len(l.items) == 0 {
		return
	}
	var r record
	for i := range l.items {
		r.at = 0
		l.layout(&r, &l.items[i])
		_, _ = w.Write(r.b[:r.at])
	}
}

func (l *listOf[T]) read(from *bufio.Reader) error {
	count, err := binary.ReadUvarint(from)
	if err != nil || count == 0 {
		return err
	}
	var (
		r    record
		zero T
	)
	l.layout(&r, &zero)
	b, items := r.b[:r.at], slices.Grow([]T(nil), int(min(count, maxPresize)))
	for i := range count {
		if _, err := io.ReadFull(from, b); err != nil {
			return err
		}
		r.at, r.reading, items = 0, true, append(items, zero)
		l.layout(&r, &items[i])
	}
	*l.field = items
	return nil
}
