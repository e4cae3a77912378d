package plane

import (
	"encoding/binary"
	"slices"

	"laneway/internal/gcm"
	"laneway/internal/wire"
)

// Most of a transfer's datagrams are slices or chunks whose header follows from the one before. Such a series is kept as one
// datagram, with the bodies end to end, so lookup, replay window, sequencer and joiner run once for it. One that is out of
// turn is taken apart again. See journal/hundred-gigabits.md.

// count returns how many datagrams d stands for.
func (d *datagram) count() int { return 1 + int(d.more) }

// lastCounter returns the counter of the last of them.
func (d *datagram) lastCounter() uint64 { return d.Counter + uint64(d.more) }

// firstLen returns the length of the first one's body. No other is longer.
func (d *datagram) firstLen() int {
	if d.more == 0 {
		return len(d.body)
	}
	return int(d.stride)
}

// skip gives d the header of the datagram that comes n after it.
func (d *datagram) skip(n int) {
	if d.Counter += uint64(n); d.IsChunk() {
		d.chunk += wire.ChunkHeader(n * int(d.stride))
	}
}

// cut takes the first n datagrams off a series that has more.
func (d *datagram) cut(n int) datagram {
	front, size := *d, n*int(d.stride)
	front.body, front.more = d.body[:size], uint16(n-1)
	d.body, d.more = d.body[size:], d.more-uint16(n)
	d.skip(n)
	return front
}

// openSeries unseals the datagrams at the start of b that follow from the last one in opened. It returns how much of b they took.
func (in *Inbound) openSeries(b []byte) (taken int) {
	before := &in.opened[len(in.opened)-1]
	if kind := before.Subtype.PayloadType(); before.Type != wire.TypeLaneData || kind != wire.PayloadSlice && kind != wire.PayloadChunk ||
		len(before.body) == 0 || !in.decryptBuffer.hasRoom(len(before.body), b) {
		return 0
	}
	d, overhead := *before, before.ClearLen()+wire.TagLen
	d.stride = uint16(len(d.body))
	d.skip(1)
	n := d.seriesLen(b)
	if n == 0 {
		return 0
	}
	in.openBatch() // as the bodies may take the place of those datagrams
	taken = min(len(b), n*(int(d.stride)+overhead))
	d.body, d.more = in.decryptBuffer.take(taken-n*overhead), uint16(n-1)
	at := 0
	for _, forged := range in.unsealSeries(&d, b[:taken]) {
		in.plane.drop(DropBadTag, 1)
		if forged > at {
			in.opened = append(in.opened, d.cut(forged-at))
		}
		if at = forged + 1; at == n {
			return taken
		}
		d.cut(1)
	}
	in.opened = append(in.opened, d)
	return taken
}

// seriesLen counts the datagrams at the start of b that are d and those after it. Each has a body.
func (d *datagram) seriesLen(b []byte) (n int) {
	var header [wire.HeaderLen]byte
	fixed, clearLen := [8]byte(d.Append(header[:0])), d.ClearLen()
	counter, chunk, size := d.Counter, uint64(d.chunk), clearLen+int(d.stride)+wire.TagLen
	for len(b) > clearLen+wire.TagLen && [8]byte(b) == fixed && binary.BigEndian.Uint64(b[8:]) == counter && counter&wire.MaxSequence != 0 &&
		(clearLen == wire.HeaderLen || binary.BigEndian.Uint64(b[wire.HeaderLen:]) == chunk) {
		n, counter, chunk, b = n+1, counter+1, chunk+uint64(d.stride), b[min(size, len(b)):]
	}
	return n
}

// unsealSeries fills d's body from its datagrams, and returns the places of the forged ones.
func (in *Inbound) unsealSeries(d *datagram, sealed []byte) []int {
	k, clearLen, stride := &d.rx.key, d.ClearLen(), int(d.stride)
	batcher := k.batcher(len(sealed))
	in.forged = in.forged[:0]
	ops := slices.Grow(in.ops, d.count())[:d.count()]
	for i := range ops {
		body := d.body[i*stride : min((i+1)*stride, len(d.body))]
		b := sealed[i*(clearLen+stride+wire.TagLen):][:clearLen+len(body)+wire.TagLen]
		if batcher != nil {
			ops[i] = gcm.OpenOp(b, body)
		} else if _, err := k.Open(body[:0], in.nonce.of(k, d.Counter+uint64(i)), b[clearLen:], b[:clearLen]); err != nil {
			in.forged = append(in.forged, i)
		}
	}
	if in.ops = ops[:0]; batcher != nil {
		batcher.OpenAll(ops)
		for i := range ops {
			if !ops[i].Authentic() {
				in.forged = append(in.forged, i)
			}
		}
	}
	return in.forged
}

// takesWhole reports whether all of a series is in turn, with nothing waiting for it.
func (r *receiver) takesWhole(d *datagram) bool {
	return d.seq() == r.window.Highest()+1 && d.seq() == r.sequence.Next() && r.sequence.Waiting() == 0
}

// singly returns a batch with its series taken apart.
func (in *Inbound) singly(batch []datagram) []datagram {
	in.singles = in.singles[:0]
	for _, d := range batch {
		for d.more > 0 {
			in.singles = append(in.singles, d.cut(1))
		}
		in.singles = append(in.singles, d)
	}
	return in.singles
}
