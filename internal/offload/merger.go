package offload

import "laneway/internal/packet"

// Merger holds consecutive packets of one TCP flow as one run of segments, to be cut into super-packets of another length.
// TCP ends a super-packet at the end of each write by its application, so half of them may hold only a few segments.
// It refers to their payloads, which must stay untouched until they have been read.
type Merger struct {
	info    packet.Info
	headers []byte // the first packet's
	segment int
	push    uint8
	parts   [][]byte // the payloads; those from next on are yet to be read
	next    int
	// payload is their total length, of which cut is in super-packets.
	payload, cut int
}

// Start begins with s, whose SliceSegment is not 0.
func (m *Merger) Start(s *Super) {
	n := headersLen(s.Data, &s.Info)
	m.info, m.headers, m.segment, m.push = s.Info, s.Data[:n], s.SliceSegment(), 0
	m.parts, m.next, m.payload, m.cut = append(m.parts[:0], s.Data[n:]), 0, len(s.Data)-n, 0
}

// Add takes s if the run can be cut back into the same segments, but for PSH, which moves to the last, as in a Joiner.
func (m *Merger) Add(s *Super) bool {
	n := len(m.headers)
	size := len(s.Data) - n
	if size <= 0 || m.payload%m.segment != 0 || s.SliceSegment() != min(size, m.segment) ||
		!plainAck(m.headers[m.info.L4:]) || !follows(s.Data, m.headers, &m.info, m.payload/m.segment, m.payload) {
		return false
	}
	m.parts, m.payload, m.push = append(m.parts, s.Data[n:]), m.payload+size, m.push|s.Info.TCPFlags&packet.PSH
	return true
}

// Len returns the length that the run would have as one super-packet.
func (m *Merger) Len() int { return len(m.headers) + m.payload }

// Lengths says how Cut divides the run: into so many full super-packets, and a last one.
func (m *Merger) Lengths(aim int) (full, fullLen, lastLen int) {
	n := len(m.headers)
	size := max(1, (aim-n)/m.segment) * m.segment
	full = (max(0, m.Len()-MaxPacket) + size - 1) / size
	return full, n + size, m.Len() - full*size
}

// Cut appends the headers of the next super-packet, and returns the length of its payload, or 0 at the end. That must
// then be Read. The super-packet is no longer than aim, unless it is one segment or the last.
func (m *Merger) Cut(dst []byte, aim int) (headers []byte, payload int) {
	n, start := len(m.headers), len(dst)
	if payload = m.payload - m.cut; payload == 0 {
		return dst, 0
	}
	if n+payload > MaxPacket {
		_, fullLen, _ := m.Lengths(aim)
		payload = fullLen - n
	}
	dst = append(dst, m.headers...)
	dst[start+m.info.L4+tcpFlags] |= m.push
	advance(dst[start:], &m.info, m.cut, m.cut/m.segment, m.cut+payload == m.payload)
	resize(dst[start:], &m.info, n+payload)
	m.cut += payload
	return dst, payload
}

// Read returns the next len(room) bytes of payload. They are copied to room only if they lie in several packets.
func (m *Merger) Read(room []byte) []byte {
	if len(room) <= len(m.parts[m.next]) {
		return m.take(len(room))
	}
	for n := 0; n < len(room); {
		n += copy(room[n:], m.take(min(len(room)-n, len(m.parts[m.next]))))
	}
	return room
}

func (m *Merger) take(n int) []byte {
	part := m.parts[m.next]
	if m.parts[m.next] = part[n:]; n == len(part) {
		m.next++
	}
	return part[:n]
}
