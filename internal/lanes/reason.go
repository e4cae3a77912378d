package lanes

// reason is why a lane changes port pair, with what follows from that.
type reason struct {
	text string // as status shows it; empty if the move is not recorded
	kind moveKind
	wait drainWait
	// resend says that the old path may have cut TCP flows short.
	resend bool
}

// moveKind says which of Stats' counters a move adds to.
type moveKind uint8

const (
	moveUncounted moveKind = iota
	moveFailover
	moveSearch
	moveRekey
)

// drainWait is how long the peer waits for the markers on the leg that was left.
type drainWait uint8

const (
	waitClean drainWait = iota // they will come, unless the lane is losing
	waitBrief                  // they may not
	waitNone                   // they cannot
)

var (
	reasonFirst   = reason{} // the lane had no pair
	reasonDead    = reason{text: ReasonDead, kind: moveFailover, wait: waitNone, resend: true}
	reasonDeaf    = reason{text: ReasonDeaf, kind: moveFailover, resend: true}
	reasonLossy   = reason{text: "path lossy", kind: moveSearch, wait: waitBrief, resend: true}
	reasonShared  = reason{text: "shared a bottleneck", kind: moveSearch}
	reasonTrial   = reason{text: "trying another path", kind: moveSearch}
	reasonBack    = reason{text: "the last path was faster", kind: moveSearch}
	reasonSwapped = reason{text: "swapped paths with another lane", kind: moveSearch}
	reasonQuicker = reason{text: "found a quicker path", kind: moveSearch}
	reasonRoamed  = reason{text: "peer moved", wait: waitBrief}
	reasonRekey   = reason{text: "rekey", kind: moveRekey}
)

// The texts of the moves that Stats counts as failovers.
const (
	ReasonDead = "path dead"
	ReasonDeaf = "the peer's port is silent"
)
