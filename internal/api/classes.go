package api

import "net/netip"

// Class is what a host has carried in one class of traffic.classes, since it first had a rule.
type Class struct {
	Name    string `json:"name"`
	TxBytes uint64 `json:"tx_bytes"`
	// RxBytes counts only transfers that are paced and repaired, as nothing else that arrives is given a class.
	RxBytes uint64 `json:"rx_bytes"`
}

// SiteCap is one of the fleet's trunks: a cap on what all the Hosts of one group send to another.
type SiteCap struct {
	From  string  `json:"from"`
	To    string  `json:"to"`
	Rate  float64 `json:"bits_per_second"`
	Hosts int     `json:"hosts"`
	// This host may send Allowed at the moment, and has lately sent Used. Full says that it has more.
	Allowed float64 `json:"allowed_bits_per_second"`
	Used    float64 `json:"used_bits_per_second"`
	Full    bool    `json:"full"`
	// Lighthouses counts those that deal it, and Silent has the ones that do not answer.
	Lighthouses int          `json:"lighthouses"`
	Silent      []netip.Addr `json:"silent,omitempty"`
}
