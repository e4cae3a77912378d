// Package chaos runs real daemons under uneven load and seeded random faults,
// records what clients sent and received, and checks the record against each
// of Laneway's promises.
//
// The checker sees only the record, and the wire is read by code that shares
// nothing with the daemon, so a mistake in the daemon cannot hide itself.
package chaos

import (
	"time"

	"laneway/internal/lab/traffic"
)

// Record is everything that a run observed. Times count from its start.
type Record struct {
	Seed      uint64        `json:"seed"`
	Start     time.Time     `json:"start"`
	Duration  time.Duration `json:"duration_ns"`
	Hosts     []Host        `json:"hosts"`
	Faults    []Fault       `json:"faults"`
	Datagrams []Datagrams   `json:"datagrams"`
	Transfers []Transfer    `json:"transfers"`
	Segments  []Segments    `json:"segments"`
	Ledger    Ledger        `json:"ledger"`
	Wire      []Wire        `json:"wire"`
	// Hops and Overflows explain losses on paths with no fault.
	Hops      []Hop      `json:"hops"`
	Overflows []Overflow `json:"overflows"`
	// Unreachable lists the pairs that could not ping once the faults were over.
	Unreachable []Pair      `json:"unreachable"`
	Routes      Routes      `json:"routes"`
	Remainders  []Remainder `json:"remainders"`
	// OrderedNetwork says that the network reorders no 5-tuple, except by a fault.
	OrderedNetwork bool `json:"ordered_network,omitempty"`
	// EarlyAck says that the Laneway hosts had lanes.early_ack.
	EarlyAck bool `json:"early_ack,omitempty"`
	// Overdue is the share of packets that the lab's own network delivered late, for lack of CPU.
	Overdue float64 `json:"overdue,omitempty"`
	// Control is the record of a fleet of Nebulas alone, under the same load and outages at the same time.
	Control   *Record `json:"control,omitempty"`
	IsControl bool    `json:"is_control,omitempty"`
}

// Host is one daemon of the fleet.
type Host struct {
	Name    string `json:"name"`
	Laneway bool   `json:"laneway"`
	Version string `json:"version,omitempty"` // of a Nebula host
	// Userspace and NoUDP say that it has no TUN device, and that only TCP leaves its network.
	Userspace bool `json:"userspace,omitempty"`
	NoUDP     bool `json:"no_udp,omitempty"`
}

// Routes counts the Laneway hosts' peers by how they were reached once the faults were over.
type Routes struct {
	IPv4    int `json:"ipv4"`
	IPv6    int `json:"ipv6"`
	Relayed int `json:"relayed"`
}

// Pair names a sender and a receiver.
type Pair struct {
	From string `json:"from"`
	To   string `json:"to"`
}

func (p Pair) String() string { return p.From + " to " + p.To }

// Datagrams is the record of one numbered UDP flow.
type Datagrams struct {
	Pair
	At time.Duration `json:"at_ns"`
	// For is 0 if the flow lasted the whole run.
	For time.Duration `json:"for_ns,omitempty"`
	traffic.FlowResult
}

// Transfer is the record of one TCP connection, or one run of a real client.
type Transfer struct {
	Pair
	Client string        `json:"client"`
	At     time.Duration `json:"at_ns"`
	traffic.StreamResult
	// LostAt holds the times at which the tunnel lost its segments, if it ever stalled.
	LostAt []time.Duration `json:"lost_at_ns,omitempty"`
}

// Span is a stretch of time.
type Span struct {
	First time.Duration `json:"first_ns"`
	Last  time.Duration `json:"last_ns"`
}

// Queue is that of one direction of a path or, if Host is set, that host's UDP sockets.
type Queue struct {
	Host    string `json:"host,omitempty"`
	Path    int    `json:"path"`
	Reverse bool   `json:"reverse,omitempty"`
}

// Overflow is a time in which a full queue dropped packets in every 100 ms.
type Overflow struct {
	Queue
	Span
	Drops uint32 `json:"drops"`
}

// Wire is what a Nebula host was sent by one Laneway host.
type Wire struct {
	Pair
	Datagrams int `json:"datagrams"`
	// Handshakes holds the times of the first 4,096 handshake messages.
	Handshakes []time.Duration `json:"handshakes_ns"`
	// RelayedReplies holds those of the messages 2 that came through a relay, for tunnels that then went direct.
	RelayedReplies []time.Duration `json:"relayed_replies_ns,omitempty"`
	// Foreign counts the datagrams that Nebula would not have sent, by reason.
	Foreign map[string]int `json:"foreign,omitempty"`
	// Tunnels lists the Nebula host's indexes that data was sent to, in order.
	Tunnels []Tunnel `json:"tunnels"`
	// There and Back hold the times at which each path brought data to the Nebula host, and was given its data.
	There []Ride `json:"there"`
	Back  []Ride `json:"back"`
	// Sprayed is set if the source port changed more than moves off dead paths can explain.
	Sprayed bool `json:"sprayed,omitempty"`
}

// Hop is the data that one host sent straight to another, whether or not it arrived.
type Hop struct {
	Pair
	// Frames says that it was relay frames, to or from a relay.
	Frames bool `json:"frames,omitempty"`
	// Reverse is as in Queue.
	Reverse bool   `json:"reverse,omitempty"`
	Rides   []Ride `json:"rides"`
}

// Ride is a time in which one direction's data took one path.
type Ride struct {
	Path int `json:"path"`
	Span
}

// Tunnel is the time over which one index carried data.
type Tunnel struct {
	Index uint32        `json:"index"`
	First time.Duration `json:"first_ns"`
	Last  time.Duration `json:"last_ns"`
}

// Remainder is the size of each of a Laneway host's tables after its last
// tunnel was closed.
type Remainder struct {
	Host   string         `json:"host"`
	Tables map[string]int `json:"tables"`
	// Error says why the tables could not be read.
	Error string `json:"error,omitempty"`
}
