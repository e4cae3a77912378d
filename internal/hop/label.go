package hop

import (
	"encoding/binary"

	"laneway/internal/offload"
	"laneway/internal/seal"
	"laneway/internal/wire"
)

// Label is the first of the parts of a run of frames. An order guard joins the parts of a run that it holds, so this says
// what they are: the entry's index, the channel, how many datagrams follow, and the length of each.
type Label []byte

const labelLen = 4 + 1 + 2

// Of returns the Label for some datagrams, in l's memory.
func (l Label) Of(entry wire.Index, channel uint8, datagrams [][]byte) Label {
	be := binary.BigEndian
	l = be.AppendUint16(append(be.AppendUint32(l[:0], uint32(entry)), channel), uint16(len(datagrams)))
	for _, d := range datagrams {
		l = be.AppendUint16(l, uint16(len(d)))
	}
	return l
}

// Entry returns the one that Of was given.
func (l Label) Entry() wire.Index { return wire.Index(binary.BigEndian.Uint32(l)) }

// Channel returns the one that Of was given.
func (l Label) Channel() uint8 { return l[4] }

// Split appends the datagrams that have been joined to l.
func (l Label) Split(datagrams [][]byte) [][]byte {
	end := labelLen + 2*int(binary.BigEndian.Uint16(l[5:]))
	for lengths, rest := l[labelLen:end], l[end:]; len(lengths) > 0; lengths = lengths[2:] {
		n := binary.BigEndian.Uint16(lengths)
		datagrams, rest = append(datagrams, rest[:n]), rest[n:]
	}
	return datagrams
}

// CloseUp makes a GSO batch of the first n datagrams, whose frames lay in one. It moves them over the frames' tags and headers.
func CloseUp(datagrams [][]byte) (gso seal.GSOBatch, n int) {
	gso = seal.GSOBatch{Data: datagrams[0], Segment: len(datagrams[0])}
	for n = 1; n < len(datagrams); n++ {
		last, next, frame := datagrams[n-1], datagrams[n], gso.Segment+wire.FrameOverhead
		if len(last) != gso.Segment || len(next) > gso.Segment || cap(last) < frame || !offload.Adjoins(last[:frame], next) {
			break
		}
		gso.Data = append(gso.Data, next...)
	}
	return gso, n
}
