package plane

import (
	"encoding/binary"
	"slices"

	"laneway/internal/gcm"
	"laneway/internal/wire"
)

// Most of a transfer's datagrams are slices, chunks or relay frames whose header follows from the one before. Such a series is kept as one
// datagram, with all the bodies in one slice, so lookup, replay window, sequencer and joiner run once for it. One that is out of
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

// gap returns how far apart the bodies lie. Those of frames stay where they came, and others lie end to end.
func (d *datagram) gap() int {
	if d.IsLaneFrame() {
		return wire.FrameOverhead
	}
	return 0
}

// bodyLen returns the sum of their lengths.
func (d *datagram) bodyLen() int { return len(d.body) - int(d.more)*d.gap() }

// step returns what each adds to the chunk header of the one before.
func (d *datagram) step() uint64 {
	if d.IsChunk() {
		return uint64(d.stride)
	}
	return 0
}

// leadsSeries reports whether a series may follow d.
func (d *datagram) leadsSeries() bool {
	if d.IsLaneFrame() {
		_, last := d.frameHeader().Piece()
		return last == 0
	}
	return d.IsChunk() || d.Type == wire.TypeLaneData && d.Subtype.PayloadType() == wire.PayloadSlice
}

// skip gives d the header of the datagram that comes n after it.
func (d *datagram) skip(n int) {
	d.Counter += uint64(n)
	d.chunk += wire.ChunkHeader(uint64(n) * d.step())
}

// cut takes the first n datagrams off a series that has more.
func (d *datagram) cut(n int) datagram {
	front, size := *d, n*(int(d.stride)+d.gap())
	front.body, front.more = d.body[:size-d.gap()], uint16(n-1)
	d.body, d.more = d.body[size:], d.more-uint16(n)
	d.skip(n)
	return front
}

// openSeries unseals the datagrams at the start of b that follow from the last one in opened. It returns how much of b they took.
func (in *Inbound) openSeries(b []byte) (taken int) {
	before := &in.opened[len(in.opened)-1]
	if !before.leadsSeries() || len(before.body) == 0 || before.gap() == 0 && !in.decryptBuffer.HasRoom(len(before.body), b) {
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
	if d.more = uint16(n - 1); d.gap() == 0 {
		d.body = in.decryptBuffer.Take(taken - n*overhead)
	} else {
		d.body = b[d.ClearLen() : taken-wire.TagLen]
		in.decryptBuffer.Keep(b[:taken])
	}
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
	counter, chunk, step, size := d.Counter, uint64(d.chunk), d.step(), clearLen+int(d.stride)+wire.TagLen
	for len(b) > clearLen+wire.TagLen && [8]byte(b) == fixed && binary.BigEndian.Uint64(b[8:]) == counter && counter&wire.MaxSequence != 0 &&
		(clearLen == wire.HeaderLen || binary.BigEndian.Uint64(b[wire.HeaderLen:]) == chunk) {
		n, counter, chunk, b = n+1, counter+1, chunk+step, b[min(size, len(b)):]
	}
	return n
}

// unsealSeries checks d's datagrams, fills its body if that is encrypted, and returns the places of the forged ones.
func (in *Inbound) unsealSeries(d *datagram, sealed []byte) []int {
	k, stride, encrypted := &d.rx.key, int(d.stride), !d.IsLaneFrame()
	batcher, size := k.Batcher(in.cipherBytes(len(sealed))), d.ClearLen()+stride+wire.TagLen
	in.forged = in.forged[:0]
	ops := slices.Grow(in.ops, d.count())[:d.count()]
	for i := range ops {
		b := sealed[i*size : min((i+1)*size, len(sealed))]
		var body []byte
		if encrypted {
			body = d.body[i*stride : min((i+1)*stride, len(d.body))]
		}
		clearLen := len(b) - len(body) - wire.TagLen
		if batcher != nil {
			ops[i] = gcm.OpenOp(b, body)
		} else if _, err := k.Open(body[:0], in.nonce.Of(k, d.Counter+uint64(i)), b[clearLen:], b[:clearLen]); err != nil {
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
