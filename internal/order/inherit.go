package order

import (
	"laneway/internal/handover"
	"laneway/internal/mono"
)

// Save returns the sequence number above all that w has accepted, and the gaps below it as in handover.Window.
func (w *Window) Save() (next uint64, missing []uint64) {
	if w.highest == 0 {
		return *w.slot(0) & 1, nil
	}
	top, unused := w.highest/64, 63-w.highest%64
	for i := range min(top+1, w.words()) {
		gaps := ^*w.slot(top - i)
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
	if len(missing) > shortWords {
		w.lengthen()
	}
	for i := range w.words() {
		word := w.slot(top - i)
		if *word = allSeen; i < uint64(len(missing)) {
			*word = ^missing[i]
		}
	}
	*w.slot(top) &= allSeen >> (63 - w.highest%64)
}

// Save returns what ws has accepted.
func (ws *Windows) Save() handover.Window {
	var first handover.Seen
	if first.Next, first.Missing = ws.first.Save(); len(ws.others) == 0 {
		return handover.Window{Next: first.Next, Missing: first.Missing, Unused: ws.unused}
	}
	saved := handover.Window{Next: ws.highest + 1, Classes: []handover.Seen{first}, Unused: ws.unused}
	for i, w := range ws.others {
		if w != nil {
			next, missing := w.Save()
			saved.Classes = append(saved.Classes, handover.Seen{Class: uint16(i + 1), Next: next, Missing: missing})
		}
	}
	return saved
}

// Inherit makes new Windows refuse what those that were saved would.
func (ws *Windows) Inherit(saved handover.Window) {
	ws.highest, ws.unused = max(saved.Next, 1)-1, saved.Unused
	if len(saved.Classes) == 0 {
		ws.first.Inherit(saved.Next, saved.Missing)
	}
	for _, c := range saved.Classes {
		ws.of(int(c.Class)).Inherit(c.Next, c.Missing)
	}
}

// Save returns what has been delivered from each sender and what is held, but no ranks. Nothing else may be using the Guard.
func (g *Guard) Save() map[*Sender]*handover.Order {
	saved := map[*Sender]*handover.Order{}
	for i := range g.shards {
		for key, f := range g.shards[i].flows {
			o := saved[key.sender]
			if o == nil {
				o = &handover.Order{Flows: make([]handover.Flow, 0, key.sender.flows.Load())}
				saved[key.sender] = o
			}
			o.Flows = append(o.Flows, handover.Flow{ID: key.flow, Last: handover.Stamp(f.last), Open: handover.Stamp(f.open), Fresh: f.fresh})
			for _, h := range f.held {
				o.Held = append(o.Held, handover.Run{
					ID: key.flow, First: handover.Stamp(h.First), Last: handover.Stamp(h.Last), Late: h.Late, Wait: h.Wait, Opens: h.Opens, Data: h.Parts[0],
				})
			}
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
// The runs that were held start their waits again, since their markers may be in the sockets still.
func (g *Guard) Inherit(s *Sender, from *handover.Order, to Sink, now mono.Time) {
	flows := from.Flows
	s.floor = Stamp(from.Floor)
	s.flows.Add(int32(len(flows)))
	handover.InParts(flows, func(part []handover.Flow) {
		for _, saved := range part { // not through add, whose lock on the Sender would have the threads take turns
			sh := g.shardOf(&saved.ID)
			f := &flow{sender: s, last: Stamp(saved.Last), open: Stamp(saved.Open), fresh: saved.Fresh, seen: now}
			sh.mu.Lock()
			if sh.flows == nil {
				sh.flows = make(map[flowKey]*flow, len(flows)/guardShards)
			}
			sh.flows[flowKey{s, saved.ID}] = f
			sh.mu.Unlock()
		}
	})
	for _, r := range from.Held {
		f := g.lock(flowKey{s, r.ID})
		g.hold(f, &Run{First: Stamp(r.First), Last: Stamp(r.Last), Late: r.Late, Wait: r.Wait, Opens: r.Opens, Parts: [][]byte{r.Data}}, to, now)
		f.mu.Unlock()
	}
}
