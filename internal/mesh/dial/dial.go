package dial

import (
	"net/netip"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/handshake"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// Purpose is why a handshake is wanted, in rising order of need.
type Purpose uint8

const (
	// ForSilence: the primary has stopped answering, and the peer may have moved. It may as well be slow, so it is not dialled where it was.
	ForSilence Purpose = iota
	// ForLostTunnel: the peer seems to have lost the primary.
	ForLostTunnel
	// ForRenewal: the primary works, but its keys or certificate are old.
	ForRenewal
	// ForReverse: a lighthouse has said that the peer is looking for us.
	ForReverse
	ForControl
	ForData
)

// Waiter is given the new primary, or nil if none came.
type Waiter func(t *hostmap.Tunnel, now mono.Time)

// State is where a dial is in its life. docs/architecture.md has the diagram.
type State uint8

const (
	// Resolving: there is no message 1, as there is nowhere to send it. The lighthouses are being asked.
	Resolving State = iota
	// Preparing: a job is making message 1. No timer runs.
	Preparing
	// Sent: message 1 goes to every known address and relay, again and again.
	Sent
	// AwaitingBacklog: as Sent, but the copy for a relay that may have been paused waits for its backlog. See RelayReady.
	AwaitingBacklog
	// Booked: a busy peer has named the time at which it will have room. The retries send nothing until then. See Later.
	Booked
	// Lingering: the dial is needed no longer, but still takes its reply, as the peer may already send on that tunnel.
	Lingering
	// TimedOut: it lingers because no reply came in time. The next dial to that host repeats its message.
	TimedOut
)

func (s State) String() string {
	return [...]string{"Resolving", "Preparing", "Sent", "AwaitingBacklog", "Booked", "Lingering", "TimedOut"}[s]
}

// Dial is one handshake, from the wish for it to its reply or time-out.
type Dial struct {
	addr    netip.Addr
	purpose Purpose
	version cert.Version
	state   State
	began   mono.Time
	// lingerBegan is when it was found to be needed no longer.
	lingerBegan mono.Time
	waiters     []Waiter
	// replaced offered an earlier certificate, and may still linger. It is usually nil.
	replaced *Dial
	// timer makes the next try, and wait ends AwaitingBacklog or Booked.
	timer, wait *timer.Timer
	ownRelays   ownRelayUse
	retry       retryPolicy

	// attempt has message 1, which host has made. It is nil while Resolving or Preparing.
	attempt  *handshake.Attempt
	host     *handshake.Host
	attempts int
	// rounds counts the retries that had an address. Their ports come from pool, so that none repeats whatever other dials do.
	rounds int
	pool   path.Pool
	sent   mono.Time
	tried  []netip.AddrPort
	// wrong is the last address at which another host answered.
	wrong netip.AddrPort

	// replies holds messages 2. A job is reading the first.
	replies []reply
	lastErr error
	// answer is what the peer has said through a lighthouse, or nil. invited waits for message 1 to be made.
	answer  *wire.Rendezvous
	invited invitation
}

// retryPolicy is what has been learnt that sets the pace and the width of a dial's retries.
type retryPolicy struct {
	// again says that the last dial to the host has just failed.
	again bool
	// crowded says that many others have been silent too, and queued that the peer has said "later" to our listen port.
	crowded, queued bool
	// resumed says that it said so to the last dial, whose message this one repeats.
	resumed bool
	// callers is the last that a lighthouse has said of the host.
	callers wire.Callers
	// pooled says that a copy has left from a pool port.
	pooled  bool
	probing probing
}

// prepared reports whether the dial has a message 1.
func (dl *Dial) prepared() bool { return dl.state != Resolving && dl.state != Preparing }

// wanted reports whether the dial is still to make a tunnel.
func (dl *Dial) wanted() bool { return dl.state != Lingering && dl.state != TimedOut }

func (dl *Dial) release(t *hostmap.Tunnel, now mono.Time) {
	waiters := dl.waiters
	dl.waiters = nil
	for _, then := range waiters {
		then(t, now)
	}
}
