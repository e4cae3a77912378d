package offload

// Kind is the offload that a write to the device relies on.
type Kind uint8

// The kinds. Super-packets also leave their checksums to the kernel.
const (
	None Kind = iota
	Checksum
	TSO
	USO
	NumKinds
)

func (k Kind) String() string { return [...]string{"none", "checksum", "TSO", "USO"}[k] }

// KindOf reads the virtio header at the start of b.
func KindOf(b []byte) Kind {
	switch v := parseVirtio(b); {
	case v.gso == gsoUDP:
		return USO
	case v.gso != 0:
		return TSO
	case v.flags&needsChecksum != 0:
		return Checksum
	}
	return None
}

// IsBig reports whether a write needs BIG TCP.
func IsBig(parts [][]byte) bool {
	size := -HeaderLen
	for _, part := range parts {
		size += len(part)
	}
	return size > MaxPacket
}

// Splitter turns a write that relies on an offload into writes that rely on none.
type Splitter struct {
	whole  []byte
	super  Super
	cutter Cutter
	header [HeaderLen]byte
	parts  [2][]byte
}

// Split writes each packet that parts stands for, and stops at the first error.
func (s *Splitter) Split(parts [][]byte, write func(parts [][]byte) error) error {
	s.whole = s.whole[:0]
	for _, part := range parts {
		s.whole = append(s.whole, part...)
	}
	if err := s.super.Parse(s.whole); err != nil {
		return err
	}
	s.cutter.Reset(&s.super, false)
	for range s.super.Segments() {
		s.parts = [2][]byte{s.header[:], s.cutter.Next()}
		if err := write(s.parts[:]); err != nil {
			return err
		}
	}
	return nil
}
