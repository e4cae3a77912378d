package sim

import (
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
	"laneway/internal/timer"
)

// alternate calls on at random times with how long the spell lasts. Spells and
// the gaps between them take from a half to one and a half times their mean.
func (w *World) alternate(seed uint64, spell, gap time.Duration, on func(time.Duration)) {
	r := rand.New(rand.NewPCG(seed, 0))
	around := func(mean time.Duration) time.Duration { return time.Duration(float64(mean) * (0.5 + r.Float64())) }
	var next *timer.Timer
	next = w.timers.New(func(now mono.Time) {
		d := around(spell)
		on(d)
		next.Set(now.Add(d + around(gap)))
	})
	next.Set(w.now.Add(time.Duration(r.Float64() * float64(gap))))
}

// AddBursts has other hosts at a site send UDP into one link, at rate bits a
// second for about spell, and then not at all for about gap.
func (w *World) AddBursts(seed uint64, from *Site, link int, rate float64, spell, gap time.Duration) {
	const size = underlayMTU + EthernetLen
	spacing := (&Link{Rate: rate}).timeFor(size)
	var next *timer.Timer
	var end mono.Time
	next = w.timers.New(func(now mono.Time) {
		if now < end {
			w.Net.cross(from, link, size)
			next.Set(now.Add(spacing))
		}
	})
	w.alternate(seed, spell, gap, func(d time.Duration) {
		end = w.now.Add(d)
		next.Set(w.now)
	})
}

// AddFreezes freezes a host for about spell, then lets it run for about gap, over and over.
func (w *World) AddFreezes(seed uint64, h *Host, spell, gap time.Duration) {
	w.alternate(seed, spell, gap, h.Freeze)
}

// AddPauses is AddFreezes for the daemon alone.
func (w *World) AddPauses(seed uint64, h *Host, spell, gap time.Duration) {
	w.alternate(seed, spell, gap, h.Pause)
}
