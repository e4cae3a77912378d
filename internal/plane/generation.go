package plane

import (
	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/wire"
)

// A receiver drops whatever a flow's later generation has passed. So each new generation asks it to wait for what the old one may still
// have on its way, and a marker says when that is over. See journal/ending-a-stream.md.

// markerRepeats is at how many more of its flow's reviews the marker at either end of a stream is sent.
// No Ack covers it, and it leaves just as a burst overflows its path's queue.
const markerRepeats = 2

// ending is the marker that follows a flow's last packet of one generation.
type ending struct {
	leg        *sender
	generation uint64
	wait       wire.Wait
	streamEnd  uint64 // as in wire.Marker
	repeats    int
}

// move puts f on a leg, with a generation above any that it has had, and ends its stream. It returns the marker to send, if one is due.
func (w *writer) move(f *flow, t *Tunnel, leg *sender, now mono.Time) (m ending, due bool) {
	m = ending{leg: f.leg, generation: f.generation, wait: f.wait}
	var wait wire.Wait
	switch silence := now.Sub(f.seen); {
	case !f.sharesOrder(t) || silence > drained:
	case silence > arrived:
		wait = wire.WaitFor(0) // which lasts until the receiver has read its sockets
	default:
		wait = f.leg.wait(f.seen, now)
		due = wait != 0
	}
	if f.stream != nil {
		rest := w.closeStream(f, leg, now)
		switch {
		case !f.sharesOrder(t):
		case rest.GivenUp: // so it may never reach an end, and a marker on one leg would pass what the others have brought
			wait, due = wire.WaitFor(rest.Transit), false
		case rest.End != 0:
			wait, due, m.streamEnd = max(f.leg.wait(f.seen, now), wire.WaitFor(rest.Transit)), true, rest.End
		}
	}
	f.tunnel, f.leg, f.wait, f.moved, f.ending = t, leg, wait, now, nil
	if leg != t.nebula.tx {
		f.generation = t.epoch.generation.Add(1)
	}
	return m, due
}

// sharesOrder reports whether the receiver will compare f's stamps on t with those that it has had so far.
func (f *flow) sharesOrder(t *Tunnel) bool {
	old := f.tunnel
	return old != nil && (!old.removed.Load() || f.stream != nil) && f.leg != old.nebula.tx && t.Laneway() &&
		old.peer == t.peer && old.epoch == t.epoch && !t.PeerRestartedSince(old)
}

// stay keeps an unmoved flow's generation current, and so above the floor that
// a receiver sets when it forgets other flows.
func (f *flow) stay(now mono.Time) {
	if f.leg != f.tunnel.nebula.tx && (f.wait == 0 || now.Sub(f.moved) > drained) {
		f.wait, f.generation = 0, f.tunnel.epoch.generation.Load()
	}
}

// mark adds to the batch a marker that opens the generation next.
func (o *Outbound) mark(m *ending, next uint64, key *packet.Flow) {
	it := o.newItem()
	it.Info.Flow, it.marker, it.streamEnd = *key, next, m.streamEnd
	o.assign(it, &flow{leg: m.leg, generation: m.generation, wait: m.wait})
}

func (o *Outbound) repeatMarker(f *flow, key *packet.Flow, now mono.Time) {
	m := f.ending
	if m == nil || m.repeats == markerRepeats || m.leg.over() || now.Sub(f.moved) > f.wait.Duration() {
		f.ending = nil
		return
	}
	m.repeats++
	o.mark(m, f.generation, key)
}
