package api

import (
	"net/netip"
	"time"
)

// Query narrows a status request.
type Query struct {
	Peer    string // a name or overlay address; empty means all
	NoPeers bool   // leave out the peers and their health, which is cheap on a large host
	Collect bool   // collect garbage first, so that Process.HeapBytes is the live heap
	// Sample is how long to watch the traffic, up to MaxSample, for Status.Sample and a peer's Verdict.
	Sample time.Duration
}

// Severity grades a Finding.
type Severity string

// The severities, from best to worst.
const (
	OK      Severity = "ok"
	Warning Severity = "warning"
	Failure Severity = "failure"
)

// Finding is the result of one health check, in plain words.
type Finding struct {
	Check    string   `json:"check"` // a stable code
	Severity Severity `json:"severity"`
	Message  string   `json:"message"`
	Fix      string   `json:"fix,omitempty"` // a command, or a change to the config
}

// Ping is one round of probes, one on each session with a peer.
type Ping struct {
	Name     string     `json:"name"`
	Addr     netip.Addr `json:"addr"`
	Software Software   `json:"software"`
	Relay    netip.Addr `json:"relay,omitzero"`
	Lanes    []LanePing `json:"lanes"` // the base, number 0, comes first
}

// LanePing is the fate of one probe.
type LanePing struct {
	Number    int     `json:"number"`
	RTTMillis float64 `json:"rtt_ms"`
	Lost      bool    `json:"lost"`
}

// Closed names the peer whose tunnels were closed.
type Closed struct {
	Name string     `json:"name"`
	Addr netip.Addr `json:"addr"`
}

// Reload reports on a reload that the daemon accepted. A refused one is an Error.
type Reload struct {
	Applied     []string `json:"applied"`
	NeedRestart []string `json:"need_restart"` // changed in the file, but not in force
	Warnings    []string `json:"warnings"`
}

// Error is a request that the daemon understood and turned down.
type Error struct {
	Message string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Millis converts to the unit of the fields that end in _ms.
func Millis(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }
