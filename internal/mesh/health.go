package mesh

import "time"

// symptom is why a tunnel may have failed, in rising order of weight.
type symptom uint8

const (
	healthy symptom = iota
	// unheard: the tunnel is new, or what we sent brought nothing back.
	unheard
	// gotRecvError: an unauthenticated recv_error says that the peer has lost it, or our close of a spare may have had that effect.
	gotRecvError
	// unreachable: our packets do not get there, so only a test reply will do as proof.
	unreachable
)

// Health is what liveness has found out about a tunnel.
type Health struct {
	Symptom symptom
	// Waited is how long the symptom has been tested for.
	Waited time.Duration
	// ResetReceived says that an unrefuted recv_error came while no handshake of ours could explain it.
	ResetReceived bool
}
