package hostmap

import "time"

// Symptom is why a tunnel may have failed, in rising order of weight.
type Symptom uint8

const (
	Healthy Symptom = iota
	// Unheard: the tunnel is new, or what we sent brought nothing back.
	Unheard
	// GotRecvError: an unauthenticated recv_error says that the peer has lost it, or our close of a spare may have had that effect.
	GotRecvError
	// Unreachable: our packets do not get there, so only a test reply will do as proof.
	Unreachable
)

// Health is what liveness has found out about a tunnel.
type Health struct {
	Symptom Symptom
	// Waited is how long the symptom has been tested for.
	Waited time.Duration
	// ResetReceived says that an unrefuted recv_error came while no handshake of ours could explain it.
	ResetReceived bool
}
