package api

// Class is what a host has carried in one class of traffic.classes, since it first had a rule.
type Class struct {
	Name    string `json:"name"`
	TxBytes uint64 `json:"tx_bytes"`
	// RxBytes counts only transfers that are paced and repaired, as nothing else that arrives is given a class.
	RxBytes uint64 `json:"rx_bytes"`
}
