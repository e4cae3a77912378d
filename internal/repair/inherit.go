package repair

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
)

// Save returns how far each stream has come, and what it holds. Nothing else may be using r.
func (r *Receiver) Save() handover.Streams {
	saved := handover.Streams{Floor: handover.StreamID(r.floor)}
	for id, s := range r.streams {
		stream := handover.Reassembly{ID: handover.StreamID(id), Next: s.next, Pieces: s.pieces, Ended: s.ended, Start: s.start}
		if s.left > 0 {
			stream.Headers, stream.Segment, stream.Offset, stream.Left, stream.Allowed = s.Whole.Header(), s.segment, s.offset, s.left, s.Allowed
		}
		for _, span := range s.held.all() {
			stream.Held = append(stream.Held, handover.Span{Offset: span.offset, Bytes: span.Bytes, Marked: span.Marked})
		}
		saved.Streams = append(saved.Streams, stream)
	}
	return saved
}

// Inherit makes a new Receiver go on from where Save left another.
func (r *Receiver) Inherit(saved *handover.Streams, now mono.Time) {
	r.floor = StreamID(saved.Floor)
	for _, from := range saved.Streams {
		s := r.add(StreamID(from.ID))
		if s == nil {
			r.raiseFloor(StreamID(from.ID))
			continue
		}
		s.next, s.pieces, s.seen = from.Next, from.Pieces, now
		s.Reader = Reader{start: from.Start, segment: from.Segment, offset: from.Offset, left: from.Left, Allowed: from.Allowed}
		whole := !from.Ended
		if from.Left > 0 {
			_, err := s.Whole.Reset(from.Headers, from.Segment)
			whole = whole && err == nil && from.Segment > 0
		}
		for _, span := range from.Held {
			_, kept := s.Arrive(span.Offset, span.Bytes, span.Marked)
			whole = whole && kept
		}
		if !whole {
			s.End()
		}
	}
}
