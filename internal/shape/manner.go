package shape

import "time"

// manner is how closely a Queue keeps to its rate.
type manner struct {
	// quantum is the time at the full rate that one batch should take.
	quantum time.Duration
	// slack is how much unused time may be made up for, and lateness how much if batches waited in it.
	slack, lateness time.Duration
	// train, unless 0, is the most bytes of a flow's batches that share a turn. They leave together, once the rate has paid for them.
	train int
	// A flow counts as queueing once it has waited for target. It is told to slow down only if it also has depth bytes waiting, or has waited for patience.
	target, patience time.Duration
	depth            int
	// A flow may hold flowRoom bytes whatever the rate.
	flowRoom int
	// hopeless, unless 0, is how long a flow's backlog may take at the whole rate. One that has waited for patience and is longer
	// is dropped whole, since a retransmission would wait behind it all. A host's part of a cap may fall to a hundredth.
	hopeless time.Duration
}

// smooth guards the buffer of a link. A light flow waits for one quantum at most.
var smooth = manner{quantum: 500 * time.Microsecond, slack: 4 * time.Millisecond, lateness: Grace, target: 5 * time.Millisecond}

// inTrains is for a host's part of a site's cap, which may be a few packets in a round trip. Sent smoothly, each would cost both hosts
// a wake-up, and TCP would live on timeouts. The cap is exceeded in any span by no more than its lateness. See journal/site-caps.md.
var inTrains = manner{
	quantum: 40 * time.Millisecond, slack: 50 * time.Millisecond, lateness: 150 * time.Millisecond, train: 24 << 10,
	target: 25 * time.Millisecond, patience: 500 * time.Millisecond, depth: 128 << 10, flowRoom: 512 << 10, hopeless: 1500 * time.Millisecond,
}
