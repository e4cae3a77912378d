package relay

import "laneway/internal/mono"

// Role is this host's part in a relayed pair.
type Role uint8

const (
	// Endpoint is either end of the pair. The entry's tunnel leads to the relay.
	Endpoint Role = iota
	// Forwarder is the relay. It has an entry on its tunnel to each end.
	Forwarder
)

// State is where an entry is in its exchanges with the peer of its tunnel. docs/architecture.md has the diagram.
type State uint8

const (
	// Requested: no response has come or left, and this host does not repeat the request unasked.
	Requested State = iota
	// Migrating: the entry takes the place of one on a replaced tunnel, and a timer repeats its request.
	Migrating
	// Established: a response has come or left.
	Established
	// Reopening: an endpoint has asked again, of a relay that forwards nothing until the target answers. Its frames are held.
	Reopening
	// Reopened: that relay has answered. Frames are still held if a later request may have paused it again.
	Reopened
	// Refreshing: that relay has not answered, but no frames are held, as no tunnel uses the entry or it has a successor.
	Refreshing
	// AwaitingAck: a forwarder has answered the request for a migrating entry, and the endpoint has yet to show that it has the response.
	AwaitingAck
)

func (s State) String() string {
	return [...]string{"Requested", "Migrating", "Established", "Reopening", "Reopened", "Refreshing", "AwaitingAck"}[s]
}

// event is what changes an entry's state.
type event uint8

const (
	// repeatsBegin and repeatsEnd: the timer of repeatUntilAnswered is set, or has fired for the last time.
	repeatsBegin event = iota
	repeatsEnd
	// responseCame: the peer has answered a request.
	responseCame
	// opened: the entry works without that, as this host has answered a request itself or a test has passed through.
	opened
	// ackDue: this host has answered a request that the peer will not repeat.
	ackDue
	// askedAgain and holdEnded: holdUntilOpen has sent a request, or has stopped holding frames.
	askedAgain
	holdEnded
)

// transitions has them all. An event that a state does not list leaves it as it is.
var transitions = [...]map[event]State{
	Requested:   {responseCame: Established, opened: Established, ackDue: AwaitingAck, repeatsBegin: Migrating},
	Migrating:   {responseCame: Established, opened: Established, ackDue: AwaitingAck, repeatsEnd: Requested},
	Established: {askedAgain: Reopening},
	Reopening:   {responseCame: Reopened, holdEnded: Refreshing},
	Reopened:    {holdEnded: Established},
	Refreshing:  {responseCame: Established, askedAgain: Reopening},
	AwaitingAck: {responseCame: Established},
}

// on is the only writer of an entry's state.
func (e *Entry) on(ev event) {
	if next, ok := transitions[e.state][ev]; ok {
		e.state = next
	}
}

// establish takes an event that leaves the entry usable.
func (e *Entry) establish(ev event, at mono.Time) {
	e.on(ev)
	e.responded = at
}

// usable reports whether both hosts have had each other's index.
func (e *Entry) usable() bool { return e.state != Requested && e.state != Migrating }

// holding reports whether holdUntilOpen keeps the entry's frames back.
func (e *Entry) holding() bool { return e.state == Reopening || e.state == Reopened }

// unanswered reports whether no response has come since holdUntilOpen last asked.
func (e *Entry) unanswered() bool { return e.state == Reopening || e.state == Refreshing }

// pausesRelay reports whether the request for a migrating entry has stopped its relay from forwarding.
func (e *Entry) pausesRelay() bool {
	return e.state == Migrating && e.tunnel.Quirks().RelayPausesOnRequest
}
