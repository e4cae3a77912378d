package offload

import "laneway/internal/packet"

// Whole is what a receiver keeps of a TCP super-packet that comes in slices,
// only the first of which has headers. Any later slice can be delivered by
// itself, so losing one loses no other.
type Whole struct {
	Info    packet.Info
	headers []byte
	segment int
	payload int
}

// Reset reads the first slice, and returns the payload in it.
func (w *Whole) Reset(first []byte, segment int) ([]byte, error) {
	if err := packet.Parse(first, &w.Info); err != nil {
		return nil, err
	}
	n, total := headersLen(first, &w.Info), Length(first, w.Info.V6)
	if w.Info.Proto != packet.TCP || n == 0 || n > maxHeaders || total < len(first) || total > MaxPacket {
		return nil, ErrOffload
	}
	w.headers, w.segment, w.payload = append(w.headers[:0], first[:n]...), segment, total-n
	return first[n:], nil
}

// Holds reports whether size bytes at offset lie inside the payload.
func (w *Whole) Holds(offset, size int) bool { return offset+size <= w.payload }

// StartSlice begins a write with the payload that lies at offset in w.
func (j *Joiner) StartSlice(w *Whole, offset int, payload []byte) {
	j.begin(&w.Info, w.headers, payload, w.segment)
	j.bare, j.sliced = true, true
	j.closed = offset+len(payload) == w.payload
	advance(j.head[HeaderLen:], &w.Info, offset, offset/w.segment, j.closed)
}

// Chain adds the first slice of the flow's next super-packet, if all of that fits a write of limit bytes.
// TCP then acknowledges, and wakes its reader, once for all of it.
func (j *Joiner) Chain(w *Whole, payload []byte, limit int) bool {
	h := w.headers
	if !j.sliced || w.Info.V6 || h[6]&dontFragment == 0 || len(h) != j.headers || w.segment != j.segment ||
		!plainAck(h[w.Info.L4:]) || j.headers+j.payload+w.payload > limit ||
		j.n == len(j.parts) || !j.follows(h) {
		return false
	}
	j.closed = false
	return j.ExtendSlice(w, 0, payload)
}

// ExtendSlice adds the slice of w that directly follows the last one added.
func (j *Joiner) ExtendSlice(w *Whole, offset int, payload []byte) bool {
	if j.closed || j.n == len(j.parts) {
		return false
	}
	// The kernel copies one long part faster than many short ones.
	if last := j.parts[j.n-1]; Adjoins(last, payload) {
		j.parts[j.n-1] = last[:len(last)+len(payload)]
		j.payload += len(payload)
	} else {
		j.add(payload)
	}
	if j.closed = offset+len(payload) == w.payload; j.closed {
		flags := w.Info.L4 + tcpFlags
		j.head[HeaderLen+flags] |= w.headers[flags] & lastOnly
	}
	return true
}

// Adjoins reports whether b lies directly behind a, in the same buffer.
func Adjoins(a, b []byte) bool {
	rest := a[len(a):cap(a)]
	return len(b) > 0 && len(rest) >= len(b) && &rest[0] == &b[0]
}
