package mesh

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"laneway/internal/config"
	"laneway/internal/lanes"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/plane"
)

// Job is public-key work. It may run on any goroutine, and the function that it
// returns must then be called on the control goroutine.
type Job = func() (done func(mono.Time))

// Options is everything that a Mesh takes from outside.
type Options struct {
	Config   *config.Config
	Identity *pki.Identity
	Plane    *plane.Plane
	// Ports are the local UDP ports by slot. Slot 0 is the listen port.
	Ports []uint16

	// Wall reads the clock that certificates are judged by. It may step.
	Wall func() time.Time
	// Rand draws indexes and jitter, on the control goroutine only.
	Rand *rand.Rand
	// Entropy makes keys. Jobs read it, so it must be safe wherever they run.
	Entropy io.Reader
	Log     *slog.Logger

	// Start hands over the most urgent Job, and must not run it or block. At most
	// Jobs are ever started and not done, so a channel of that size has room.
	// The rest wait inside the Mesh, where they can still be put in order.
	Start func(Job)
	Jobs  int

	// PeerChanged, if set, is told when a peer gets its first confirmed tunnel or
	// a new certificate (up), and when it loses its last tunnel, unless by Close.
	PeerChanged func(peer *pki.Peer, up bool)
	// Resolve, if set, is told of each name that should be looked up again. It must not wait.
	Resolve func(name string)
	// TunnelEnded, if set, is given the last figures of each tunnel, primary or not.
	TunnelEnded func(last PeerStatus, now mono.Time)
	// Directions, if set, is given the fleet's directions from a query, and returns those to answer with, or nil. It must not wait.
	Directions func(theirs []byte) []byte

	// These are as in lanes.Options. The simulation lowers RekeyPackets.
	Version      string
	Condition    func() uint32
	RekeyPackets uint64
	NoLaneFrames bool
	Shards       int
	Fan          lanes.Fan
	// AsNebula makes this host neither mark its handshakes nor offer lanes, so that
	// every peer treats it as Nebula. The simulation uses it.
	AsNebula bool
}
