package hostmap

import "time"

// Counters only rise.
type Counters struct {
	Initiated uint64 // handshake_manager.initiated
	TimedOut  uint64 // handshake_manager.timed_out
	// Completed counts the answered handshakes that this host began, and
	// HandshakeTime sums how long they took.
	Completed     uint64
	HandshakeTime time.Duration
	Answered      uint64
	Duplicates    uint64 // messages 1 answered from the cache
	Refused       uint64 // handshake messages that were malformed, barred or not trusted
	Blocklisted   uint64 // those of Refused whose certificate is in pki.blocklist
	Shed          uint64 // handshake messages that found no room in the queue
	Roams         uint64
	PortMoves     uint64 // changes of source port toward a Nebula peer

	Rx, Tx Messages
	// Punches is messages.tx.punchy, and HolePunches messages.tx.holepunch.
	Punches, HolePunches uint64
	// LighthouseRx and LighthouseTx are indexed by wire.MetaType; 0 counts the others.
	LighthouseRx, LighthouseTx [11]uint64
}

// Messages counts control messages in one direction, as Nebula's messages.rx and messages.tx do.
type Messages struct {
	Handshake, RecvError, Lighthouse, TestRequest, TestResponse, Close, Relay uint64
}
