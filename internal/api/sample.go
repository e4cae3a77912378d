package api

import (
	"net/netip"
	"time"
)

const (
	// MaxSample bounds Query.Sample.
	MaxSample = 10 * time.Second
	// MaxFlows bounds Sample.Flows.
	MaxFlows = 1000
)

// Sample is what crossed the tunnels while the daemon watched, and what did not. Its lists are never null.
type Sample struct {
	Seconds  float64   `json:"seconds"`
	Flows    []Flow    `json:"flows"`    // busiest first
	Refusals []Refusal `json:"refusals"` // newest first, of the last 10 minutes
	// Unanswered lists the TCP connections that this host has tried to open in the last minute, with no reply.
	Unanswered []Connection `json:"unanswered"`
	// Relayed is busiest first.
	Relayed []Relayed `json:"relayed,omitempty"`
}

// Relayed is one direction of a relayed pair's traffic, on the hop between this host and a peer. Either may be the relay.
type Relayed struct {
	PeerAddr   netip.Addr `json:"peer_addr"`
	Target     netip.Addr `json:"target"` // the end that is on the other hop
	Outbound   bool       `json:"outbound"`
	Rate       float64    `json:"bits_per_second"`
	PacketRate float64    `json:"packets_per_second"`
}

// Connection is one direction of a conversation through a peer's tunnel. The ports are 0 unless it is TCP or UDP.
type Connection struct {
	Peer     string         `json:"peer"`
	PeerAddr netip.Addr     `json:"peer_addr"`
	Outbound bool           `json:"outbound"`
	Proto    string         `json:"proto"`
	From     netip.AddrPort `json:"from"`
	To       netip.AddrPort `json:"to"`
}

// Flow is a connection's traffic during a sample, as inner packets.
type Flow struct {
	Connection
	Class      string  `json:"class,omitempty"` // absent if no rule matches
	Lane       int     `json:"lane"`            // the last that it used
	Lanes      []int   `json:"lanes,omitempty"` // all that it takes in turn, if it is striped
	Rate       float64 `json:"bits_per_second"`
	PacketRate float64 `json:"packets_per_second"`
}

// Refusal counts the packets for one port that this host's firewall kept from a peer, or a peer from.
// Its From is that of the latest.
type Refusal struct {
	Connection
	Reason     string  `json:"reason"` // no_rule, bad_local_addr or bad_remote_addr
	Packets    uint64  `json:"packets"`
	AgoSeconds float64 `json:"ago_seconds"`
}
