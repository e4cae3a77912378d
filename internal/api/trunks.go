package api

import "net/netip"

// Trunk is the paths to a group of peers that are near each other, by address and by round trip.
type Trunk struct {
	Prefix    netip.Prefix `json:"prefix"`
	RTTMillis float64      `json:"rtt_ms"` // the least
	Peers     int          `json:"peers"`
	// Tx and Rx are there if that direction has a crowd.
	Tx *TrunkFlow `json:"tx,omitempty"`
	Rx *TrunkFlow `json:"rx,omitempty"`
}

// TrunkFlow is the transfers in one direction of a trunk.
type TrunkFlow struct {
	// Hosts counts the peers that share the budget.
	Hosts int `json:"hosts"`
	// Budget is what may be sent, and Rate what arrives.
	Budget      float64 `json:"budget_bits_per_second"`
	Rate        float64 `json:"rate_bits_per_second"`
	QueueMillis float64 `json:"queue_ms"`
	Loss        float64 `json:"loss"`
	// Contested says that other traffic keeps the queues long, so that the budget competes with it.
	Contested bool `json:"contested"`
}
