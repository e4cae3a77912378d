package plane

import (
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/place"
	"laneway/internal/repair"
	"laneway/internal/stripe"
	"laneway/internal/wire"
)

// spreadStream puts f's stream on f's leg, and on those of any other lanes that it is striped over.
func (f *flow) spreadStream(now mono.Time) {
	t := f.tunnel
	parts := t.placer.Parts(make([]place.Part, 0, wire.MaxLanes), f.leg.lane.number)
	subflows := make([]repair.Subflow, 0, wire.MaxLanes)
	t.peer.streams.mu.Lock()
	defer t.peer.streams.mu.Unlock()
	f.stripe = f.stripe[:0]
	for i, part := range parts {
		leg := f.leg
		if i > 0 {
			leg = t.legOf(part.Lane).beside(f.leg.class)
		}
		if leg.lane.number == part.Lane {
			f.stripe = append(f.stripe, leg.openWindow())
			subflows = append(subflows, repair.Subflow{Leg: &leg.openWindow().Leg, Lag: part.Lag, Hold: max(0, f.floor.Lag-part.Lag)})
			leg.lane.class.note(leg.class, true, now)
		}
	}
	f.stream.Use(subflows, now)
	f.stream.SetClass(f.classed.Class)
	f.told = f.stream.Told()
}

// reviewBBR keeps a BBR transfer, whose flow has a stream, from seeing a round trip that is too short for its longest lane, or for its repairs.
func (f *flow) reviewBBR(key *packet.Flow, now mono.Time) {
	t := f.tunnel
	ask := func() time.Duration {
		return t.plane.cfg.BBRMinRTT(netip.AddrPortFrom(key.SrcAddr(), key.SrcPort), netip.AddrPortFrom(key.DstAddr(), key.DstPort))
	}
	if t.plane.cfg.BBRMinRTT == nil || key.Proto != packet.TCP {
		return
	}
	t.peer.streams.mu.Lock()
	heldUp := len(f.stripe) == 1 && f.stripe[0].Window.RepairsHoldUp()
	t.peer.streams.mu.Unlock()
	if heldUp {
		f.place.HeldUp(func() bool { return ask() != 0 })
	}
	skew := t.placer.Skew()
	if now < f.floor.Due || skew.Floor+f.floor.Lag == 0 {
		return
	}
	minRTT := ask()
	if f.floor.Due == 0 {
		t.placer.NoteBBR(minRTT != 0)
	}
	t.peer.streams.mu.Lock()
	defer t.peer.streams.mu.Unlock()
	f.floor.Update(stripe.Transfer{MinRTT: minRTT, RTT: skew.RTT, Needed: skew.Floor, Striped: len(f.stripe) > 1, Gains: f.stream.Outruns(f.place.Rate())}, now)
}

// touchStripe has the legs of f's stream planned. The first takes all that it may, so a flow that keeps no backlog would overrun one leg unless they took turns.
func (w *writer) touchStripe(f *flow) {
	if len(w.touched) == 0 {
		f.turn++
	}
	for i := range f.stripe {
		w.touch(f.stripe[(f.turn+i)%len(f.stripe)])
	}
}

// laneInTurn returns the number of f's lane, or of the one that was first to be offered its last batch.
func (f *flow) laneInTurn() int {
	if len(f.stripe) == 0 {
		return f.leg.lane.number
	}
	return f.stripe[f.turn%len(f.stripe)].sender.lane.number
}

// stripeBroken reports whether a leg of f's stream is over.
func (f *flow) stripeBroken() bool {
	return slices.ContainsFunc(f.stripe, func(lw *legWindow) bool { return lw.sender.over() })
}

// MergeWindow adds another lane's window to l's, as its streams are to take l instead.
func (l *Lane) MergeWindow(from *Lane) {
	other, main := from.Window(), l.tx.Load()
	l.tunnel.peer.streams.mu.Lock()
	defer l.tunnel.peer.streams.mu.Unlock()
	for _, s := range append([]*sender{main}, main.others()...) {
		if lw := s.window.Load(); lw != nil {
			lw.Window.Merge(&other.Controller)
		}
	}
}
