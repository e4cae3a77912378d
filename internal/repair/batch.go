package repair

import "laneway/internal/wire"

// maxBatch is the size at which a Batch is full. It is more than one thread reads from the device at once.
const maxBatch = 560 << 10

// Burst is consecutive bytes of a stream, to be sent in consecutive datagrams.
type Burst struct {
	Stream *Stream
	Offset uint64
	// Each datagram but the last has Stride of its Size bytes.
	Size, Stride int
	ECN          uint8
	// Asks says that the last datagram is to ask for an acknowledgement.
	Asks bool
	// Hint has any of wire.ChunkQueued, wire.ChunkStriped and wire.ChunkTrain.
	Hint wire.ChunkHeader
	// spare says that a copy follows, so its loss calls for no repair.
	spare bool
}

func (b *Burst) end() uint64 { return b.Offset + uint64(b.Size) }

// Datagrams returns how many it takes.
func (b *Burst) Datagrams() int { return (b.Size + b.Stride - 1) / b.Stride }

// perSend returns how many datagrams of a stride fit one GSO batch.
func perSend(stride int) int {
	return max(1, min(wire.MaxGSOSegments, wire.MaxGSOBytes/(stride+wire.ChunkHeaderLen+wire.Overhead)))
}

// Batch is what one thread is about to seal for one leg. Its bytes stay as they are until Reset, even if
// they are acknowledged meanwhile, so it is read with no lock.
type Batch struct {
	Bursts    []Burst
	Datagrams int

	size     int
	parts    [][]byte // of all the bursts, in order
	read     int      // how many of them Next has used up
	borrowed []*Buffer
}

func (b *Batch) full() bool { return b.size >= maxBatch }

func (b *Batch) borrow(from *Buffer, part []byte) {
	from.users.Add(1)
	b.borrowed, b.parts = append(b.borrowed, from), append(b.parts, part)
}

func (b *Batch) add(burst Burst) *Burst {
	b.Bursts, b.Datagrams, b.size = append(b.Bursts, burst), b.Datagrams+burst.Datagrams(), b.size+burst.Size
	return &b.Bursts[len(b.Bursts)-1]
}

// SealedLen returns the length of all its datagrams.
func (b *Batch) SealedLen() int { return b.size + b.Datagrams*(wire.ChunkHeaderLen+wire.Overhead) }

// Next returns the next len(room) bytes of the bursts. Only if they lie in several records does it copy them, to room.
func (b *Batch) Next(room []byte) []byte {
	if part := b.parts[b.read]; len(part) >= len(room) {
		b.parts[b.read] = part[len(room):]
		return part[:len(room)]
	}
	for rest := room; ; b.read++ {
		n := copy(rest, b.parts[b.read])
		if b.parts[b.read], rest = b.parts[b.read][n:], rest[n:]; len(rest) == 0 {
			return room
		}
	}
}

// Reset empties b.
func (b *Batch) Reset() {
	for _, buffer := range b.borrowed {
		buffer.Release()
	}
	clear(b.Bursts)
	clear(b.parts)
	clear(b.borrowed)
	*b = Batch{Bursts: b.Bursts[:0], parts: b.parts[:0], borrowed: b.borrowed[:0]}
}

// Size returns the bytes of all its bursts.
func (b *Batch) Size() (bytes int) {
	for i := range b.Bursts {
		bytes += b.Bursts[i].Size
	}
	return bytes
}
