package plane

import (
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/repair"
)

// LeaveStreamMemory has other peers' streams take all but about so many bytes, with one buffer, and returns them.
func (p *Plane) LeaveStreamMemory(bytes int, read []byte) (others []*repair.Stream, err error) {
	var s offload.Super
	buffer := repair.NewBuffer(len(read))
	if err := s.Parse(buffer.Bytes[:copy(buffer.Bytes, read)]); err != nil {
		return nil, err
	}
	for repair.MaxBytes-p.streams.kept.Used() > bytes {
		other := repair.NewStream(1, 0, &repair.Share{Of: &p.streams.kept}, new(repair.Leg))
		other.Push(repair.Adopt(&s, buffer), mono.Start)
		others = append(others, other)
	}
	return others, nil
}
