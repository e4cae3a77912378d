package place

import (
	"slices"
	"time"
)

// Part is a lane as one of those that a stream takes.
type Part struct {
	Lane int
	Lag  time.Duration
}

// SetStream says whether a flow crosses as a stream, and so can take several lanes.
func (f *Flow) SetStream(stream bool) { f.stream = stream }

// Parts appends the lanes for a stream that has been placed on one, which comes first.
func (p *Placer) Parts(dst []Part, placed int) []Part {
	p.mu.Lock()
	defer p.mu.Unlock()
	if placed >= len(p.lanes) {
		return append(dst, Part{Lane: placed})
	}
	for i := range p.lanes {
		if lane := (placed + i) % len(p.lanes); i == 0 || p.striped(placed) && p.striped(lane) {
			dst = append(dst, Part{lane, p.lanes[lane].Lag})
		}
	}
	return dst
}

func (p *Placer) striped(lane int) bool { return p.usable(lane) && p.lanes[lane].Striped }

// takes reports whether m may be placed on a lane. While streams are striped, that must be one of theirs.
func (p *Placer) takes(lane int, m *member) bool {
	return p.striped(lane) || p.usable(lane) && (!m.stream || !p.striping)
}

// addStripes counts each striped stream in the loads of all its lanes.
func (p *Placer) addStripes(loads []Load) {
	streams := 0
	for lane, load := range loads {
		if p.striped(lane) {
			streams += load.Streams
		}
	}
	for lane := range loads {
		if load := &loads[lane]; p.striped(lane) {
			load.Striped = streams - load.Streams
			load.Bulk += load.Striped
		}
	}
}

func anyStriped(lanes []Lane) bool {
	return slices.ContainsFunc(lanes, func(l Lane) bool { return l.Striped })
}
