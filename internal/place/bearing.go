package place

// bearing is how a transfer bears its repairs. They keep its order, so on a long and lossy path its acknowledgements come two to
// four round trips late. That ends BBR's start, and starves it too. It ignores the loss, and is better off making its own
// repairs. See journal/bbr-and-repair.md.
type bearing uint8

const (
	neverHeldUp bearing = iota
	// needsRepair is not BBR, and would take each loss for congestion.
	needsRepair
	goesWithout
)

// HeldUp says that repairs are holding the flow up. Only the first call asks whether it is BBR's.
func (f *Flow) HeldUp(usesBBR func() bool) {
	switch {
	case f.bearing != neverHeldUp:
	case usesBBR():
		f.bearing = goesWithout
	default:
		f.bearing = needsRepair
	}
}

// SetKeepsStreams says whether streams do more for this tunnel's transfers than repair them, as by striping.
func (p *Placer) SetKeepsStreams(keeps bool) { p.keepsStreams.Store(keeps) }

// GoesWithout reports whether f is better off with no stream. In a crowd it must have one, to take its turn.
func (p *Placer) GoesWithout(f *Flow) bool {
	return f.bearing == goesWithout && !p.keepsStreams.Load() && !p.crowded.Load()
}
