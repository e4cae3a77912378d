// Package repair carries a flow's packets as a stream of bytes, and sends again what the network loses of it.
//
// At the sender a Stream holds one flow's packets, from when they are read until they are acknowledged. A Leg takes bytes from its
// streams in turn, as its window allows, and knows which datagram had which. A stream may change leg at any byte.
// At the receiver Acks records which of a leg's datagrams have come, a Reassembly puts a stream back in order, and its Reader finds the packets.
//
// Nothing here has a clock, a key or a socket. The caller serialises all use of one peer's streams and legs.
package repair

import "time"

const (
	// Lifetime is how long a stream lasts without advancing.
	// It outlasts the slowest failover. Older data would teach TCP a long round trip.
	Lifetime = 3 * time.Second
	// maxAge is how late a packet may be delivered while its flow goes on sending.
	maxAge = 1200 * time.Millisecond
	// A stream that is not Patient is given up once it has not advanced for repairDeadline and timelyRounds round trips.
	repairDeadline, timelyRounds = 50 * time.Millisecond, 3
	// memory is how long a receiver remembers a silent stream. Its sender has ended it by then, even if the last chunks wait 4 s in a socket.
	memory = Lifetime + 5*time.Second
)
