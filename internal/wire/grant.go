package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// Grant is what a host that receives from a crowd allows one sender. It ends an Ack, and the zero Grant is left out.
type Grant struct {
	// Rate is in bytes a second, for all the sender's streams to this host. Train is the most bytes to send at once.
	Rate  float64
	Train int
	// Queue is the mean wait of the crowd's trains. Overflow is the share of their bytes that is cut off them, and Idle that of trains which do not wait.
	Queue          time.Duration
	Overflow, Idle float64
	// Loss is the share that is lost for any reason.
	Loss float64
	// Contested says that the crowd is competing with others' traffic, so that a long queue is no reason to leave a path.
	Contested bool
}

const (
	grantLen = 14
	// A Grant's rate is sent in rateUnit, and its queue in queueUnit.
	rateUnit, queueUnit = 16, 16 * time.Microsecond
)

func (g Grant) append(b []byte) []byte {
	if g.Rate == 0 {
		return b
	}
	be := binary.BigEndian
	b = be.AppendUint32(b, uint32(min(math.Ceil(g.Rate/rateUnit), math.MaxUint32)))
	b = be.AppendUint16(be.AppendUint16(b, g.packedTrain()), uint16(min(g.Queue/queueUnit, math.MaxUint16)))
	return appendShare(appendShare(appendShare(b, g.Overflow), g.Idle), g.Loss)
}

// packedTrain has Contested in its lowest bit.
func (g Grant) packedTrain() uint16 {
	if g.Contested {
		return uint16(g.Train) | 1
	}
	return uint16(g.Train) &^ 1
}

func appendShare(b []byte, share float64) []byte {
	return binary.BigEndian.AppendUint16(b, uint16(math.Round(min(share, 1)*math.MaxUint16)))
}

func (c *cursor) share() float64 { return float64(c.u16()) / math.MaxUint16 }

func (c *cursor) grant() Grant {
	if len(c.rest) < grantLen {
		return Grant{}
	}
	g := Grant{float64(c.u32()) * rateUnit, int(c.u16()), time.Duration(c.u16()) * queueUnit, c.share(), c.share(), c.share(), false}
	g.Train, g.Contested = g.Train&^1, g.Train&1 != 0
	if g.Rate == 0 {
		return Grant{}
	}
	return g
}

// Only a host that has sent a Grant is sent a timed chunk. Its header has a time in the highest 16 bits of the offset.
const (
	chunkTimed      ChunkHeader = 1 << 58
	timedOffsetBits             = offsetBits - 16
	// timeShift makes nanoseconds into units of about 66 µs.
	timeShift = 16
)

// Expected adds when the chunk would arrive by an empty path, on the clock of the receiver's Acks. There is no room for that beyond 1 TiB.
func (c ChunkHeader) Expected(at int64) ChunkHeader {
	if c.Offset() >= 1<<timedOffsetBits {
		return c
	}
	return c | chunkTimed | ChunkHeader(uint16(at>>timeShift))<<timedOffsetBits
}

// Late returns by how much the chunk has arrived later than it was Expected, within 2 s either way.
func (c ChunkHeader) Late(arrived int64) (by time.Duration, timed bool) {
	return time.Duration(int16(uint16(arrived>>timeShift)-uint16(c>>timedOffsetBits))) << timeShift, c&chunkTimed != 0
}
