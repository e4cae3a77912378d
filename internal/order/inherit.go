package order

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
)

// Save returns the sequence number above all that w has accepted, and the gaps below it as in handover.Window.
func (w *Window) Save() (next uint64, missing []uint64) {
	if w.highest == 0 {
		return w.ring[0] & 1, nil
	}
	top, unused := w.highest/64, 63-w.highest%64
	for i := range min(top+1, windowWords) {
		gaps := ^w.ring[(top-i)%windowWords]
		if i == 0 {
			gaps = gaps << unused >> unused
		}
		if gaps != 0 {
			missing = append(append(missing, make([]uint64, int(i)-len(missing))...), gaps)
		}
	}
	return w.highest + 1, missing
}

// Inherit makes a new Window refuse what the one that was saved would.
func (w *Window) Inherit(next uint64, missing []uint64) {
	if next == 0 {
		return
	}
	w.highest = next - 1
	top := w.highest / 64
	for i := range uint64(windowWords) {
		word := &w.ring[(top-i)%windowWords]
		if *word = ^uint64(0); i < uint64(len(missing)) {
			*word = ^missing[i]
		}
	}
	w.ring[top%windowWords] &= ^uint64(0) >> (63 - w.highest%64)
}

// Save returns the flows of each sender. Nothing else may be using the Guard.
func (g *Guard) Save() map[*Sender][]handover.Flow {
	saved := map[*Sender][]handover.Flow{}
	for i := range g.shards {
		for key, f := range g.shards[i].flows {
			saved[key.sender] = append(saved[key.sender], handover.Flow{
				ID: key.flow, Last: handover.Stamp(f.last), Open: handover.Stamp(f.open), Fresh: f.fresh,
			})
		}
	}
	return saved
}

// Floor returns the highest stamp of the flows that have been forgotten.
func (s *Sender) Floor() handover.Stamp {
	s.mu.Lock()
	defer s.mu.Unlock()
	return handover.Stamp(s.floor)
}

// Inherit gives a new Sender what another process had delivered from the same peer.
func (g *Guard) Inherit(s *Sender, floor handover.Stamp, flows []handover.Flow, now mono.Time) {
	s.floor = Stamp(floor)
	for _, saved := range flows {
		f := g.lock(flowKey{s, saved.ID})
		f.last, f.open, f.fresh, f.seen = Stamp(saved.Last), Stamp(saved.Open), saved.Fresh, now
		f.mu.Unlock()
	}
}
