package drill

import (
	"net/netip"
	"time"

	"laneway/internal/lab/chaos"
)

// Record is what one machine's hosts saw. Times count from the drill's start.
type Record struct {
	Machine netip.Addr `json:"machine"`
	chaos.Record
	Outages  []Outage  `json:"outages"`
	Meetings []Meeting `json:"meetings"`
	Costs    []Cost    `json:"costs"`
}

// Outage is the time for which a daemon was down.
type Outage struct {
	Host string        `json:"host"`
	At   time.Duration `json:"at_ns"`
	For  time.Duration `json:"for_ns"`
}

// Stage is an occasion on which a host pings all that it talks to, at once.
type Stage string

// The stages, in order.
const (
	AtStart      Stage = "at the start"
	WhenRevoked  Stage = "to a revoked host"
	AfterRestart Stage = "after a restart"
	AtEnd        Stage = "at the end"
)

// Meeting is the wait for one ping's answer.
type Meeting struct {
	chaos.Pair
	Stage Stage         `json:"stage"`
	Took  time.Duration `json:"took_ns"` // 0 if none came
}

// Cost is a daemon's state when the load has ended. Nebula reports only RSS.
type Cost struct {
	Host      string `json:"host"`
	RSS       int    `json:"rss_bytes"`
	Peers     int    `json:"peers"`
	Lanes     int    `json:"lanes"`
	Failovers uint64 `json:"failovers"`
}
