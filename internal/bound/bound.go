// Package bound counts the times that a bounded table had no room, and reports them.
//
// A table's owner keeps the limit, and calls Counts.Overflow whenever it refuses
// or evicts an entry. One Reporter turns all such counts into log lines and status.
// A cache that holds "the latest few" by design is not a Table.
package bound

import "sync/atomic"

// Table is a table or queue whose being full costs the operator something.
type Table uint8

// The tables. A new one needs a row in tables, and one in docs/scale.md.
const (
	Relays Table = iota
	PendingHandshakes
	UnconfirmedTunnels
	Jobs
	WaitingMessages
	WaitingPackets
	AddressHints
	Punches
	DNSNames
	Conntrack
	OutboundFlows
	InboundFlows
	HeldBytes
	RepairBytes
	EarlyAck
	LiveEvents
	WantedEvents
	HandshakeEvents
	HintEvents

	numTables
)

var tables = [numTables]struct{ name, effect string }{
	Relays:             {"relays", "idle relayed pairs are forgotten, or new ones refused"},
	PendingHandshakes:  {"pending_handshakes", "no more handshakes are started"},
	UnconfirmedTunnels: {"unconfirmed_tunnels", "the oldest answered handshakes are forgotten"},
	Jobs:               {"jobs", "handshakes are turned away"},
	WaitingMessages:    {"waiting_messages", "messages for a host that has no tunnel yet are dropped"},
	WaitingPackets:     {"waiting_packets", "packets for hosts that have no tunnel yet are dropped"},
	AddressHints:       {"address_hints", "the oldest addresses of hosts are forgotten"},
	Punches:            {"punches", "requests to open this host's NAT are dropped"},
	DNSNames:           {"dns_names", "the names of the hosts that left first are forgotten"},
	Conntrack:          {"conntrack", "the firewall forgets flows of the peer that has the most"},
	OutboundFlows:      {"outbound_flows", "flows are forgotten, and may lose packets in flight"},
	InboundFlows:       {"inbound_flows", "flows of the peer that has the most are forgotten, and may lose packets in flight"},
	HeldBytes:          {"held_bytes", "flows that change lane lose packets in flight"},
	RepairBytes:        {"repair_bytes", "transfers from the peers that have the most waiting for repairs are slowed"},
	EarlyAck:           {"early_ack", "some transfers wait for their readers to acknowledge them"},
	LiveEvents:         {"live_events", "peers' control messages are dropped"},
	WantedEvents:       {"wanted_events", "packets for hosts that have no tunnel yet are dropped"},
	HandshakeEvents:    {"handshake_events", "handshakes are dropped unread"},
	HintEvents:         {"hint_events", "peers that use a lost tunnel are told later"},
}

// String returns the table's name in status and metrics.
func (t Table) String() string { return tables[t].name }

// Effect says what happens while the table is full.
func (t Table) Effect() string { return tables[t].effect }

// Counts holds the overflows of each table. The zero value is ready, and any goroutine may use it.
type Counts struct {
	overflows [numTables]atomic.Uint64
}

// Overflow records that t refused or evicted one entry.
func (c *Counts) Overflow(t Table) { c.overflows[t].Add(1) }

// Full reports whether size has reached limit, and if so records an overflow.
func (c *Counts) Full(t Table, size, limit int) bool {
	if size >= limit {
		c.Overflow(t)
	}
	return size >= limit
}

// Of returns how often t has overflowed.
func (c *Counts) Of(t Table) uint64 { return c.overflows[t].Load() }
