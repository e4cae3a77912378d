package order

import "laneway/internal/handover"

// Windows is the replay state of one counter whose datagrams wait in several queues. Each class of datagram
// has a Window of its own, so one that is read early does not make another's backlog too old. A datagram's
// class must follow from what is authenticated, since a copy is only known by the Window that saw the first.
// The zero value has seen nothing. The caller serialises its use.
type Windows struct {
	first Window
	// others are those of the classes from 1 on. Each is made when it is first needed, from unused.
	others  []*Window
	unused  handover.Seen
	highest uint64
}

// Accept records seq, which must belong to an authenticated datagram.
func (ws *Windows) Accept(class int, seq uint64) Freshness {
	ws.highest = max(ws.highest, seq)
	return ws.of(class).Accept(seq)
}

// Extend records the n sequence numbers after a class's highest, as Accept would.
func (ws *Windows) Extend(class int, n uint64) {
	w := ws.of(class)
	w.extend(n)
	ws.highest = max(ws.highest, w.highest)
}

func (ws *Windows) of(class int) *Window {
	if class == 0 {
		return &ws.first
	}
	if missing := class - len(ws.others); missing > 0 {
		ws.others = append(ws.others, make([]*Window, missing)...)
	}
	w := &ws.others[class-1]
	if *w == nil {
		*w = new(Window)
		(*w).Inherit(ws.unused.Next, ws.unused.Missing)
	}
	return *w
}

// Start makes new Windows refuse every sequence number below first.
func (ws *Windows) Start(first uint64) {
	ws.Inherit(handover.Window{Next: first})
}

// HighestOf returns the highest sequence number accepted in one class.
func (ws *Windows) HighestOf(class int) uint64 { return ws.of(class).highest }

// Highest returns the highest sequence number accepted in any class.
func (ws *Windows) Highest() uint64 { return ws.highest }
