// Package report makes "laneway fleet report" from the archive of the hosts' summaries.
package report

import (
	"time"

	"laneway/internal/fleet/summary"
)

// Report is what "laneway fleet report --json" prints, so fields are added but never renamed. Its lists are never null.
// Hosts and their certificates choose much of its text, and whoever shows that escapes it.
type Report struct {
	// Since is later than was asked if the summaries begin later. Each list by time has a step every StepSeconds from then.
	Since       time.Time `json:"since"`
	Until       time.Time `json:"until"`
	StepSeconds float64   `json:"step_seconds"`
	Findings    []Finding `json:"findings"` // the gravest first
	Pairs       []Pair    `json:"pairs"`    // the busiest first
	// BusyHosts counts those with a transfer in each step.
	BusyHosts  []int        `json:"busy_hosts"`
	Bursts     []Burst      `json:"bursts"`     // the largest few, in order of time
	Overloaded []Overloaded `json:"overloaded"` // the worst first
	// Reporting counts the hosts that sent a summary in that time, or shortly before.
	Reporting    int      `json:"reporting"`
	NotReporting []Silent `json:"not_reporting"`
}

// Finding is one answer to what went wrong.
type Finding struct {
	Check   string `json:"check"`
	Message string `json:"message"`
	Fix     string `json:"fix,omitempty"`
}

// Pair is the traffic from the hosts of one site, or of some groups, to those of another.
type Pair struct {
	From string `json:"from"`
	To   string `json:"to"`
	Traffic
	// Dead and Slow are there if the pair had such paths.
	Dead  *Fault    `json:"dead,omitempty"`
	Slow  *Fault    `json:"slow,omitempty"`
	Steps []Traffic `json:"steps"`
}

// Traffic is a pair's in some time.
type Traffic struct {
	Bytes uint64 `json:"bytes"`
	// Loss is a share, from 0 to 1. QueueMillis is the mean wait of transfers on their paths.
	Loss        float64 `json:"loss"`
	QueueMillis float64 `json:"queue_ms"`
	// DeadPaths counts the moves off a path that had died. SlowPaths is the share of the port pairs in use that were slow.
	DeadPaths float64 `json:"dead_paths"`
	SlowPaths float64 `json:"slow_paths"`
	// Limits has the share of the transfers' time that each held them back.
	Limits map[summary.Limit]float64 `json:"limits,omitempty"`
}

// Fault describes a pair's dead or slow paths.
type Fault struct {
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
	// Examples are the latest, from different hosts.
	Examples []Path `json:"examples"`
	// For slow paths: their share of the port pairs in use during that time, their rate, and that of the others.
	Share     float64 `json:"share,omitempty"`
	Rate      float64 `json:"bits_per_second,omitempty"`
	UsualRate float64 `json:"usual_bits_per_second,omitempty"`
}

// Path is a port pair, as "laneway status PEER" writes it on a host.
type Path struct {
	Host  string `json:"host"`
	Ports string `json:"ports"`
}

// Burst is a time when many hosts had transfers, with the stragglers after it.
type Burst struct {
	Start time.Time `json:"start"`
	Hosts int       `json:"hosts"`
	// MedianBytes is what the middle host sent and received.
	MedianBytes uint64 `json:"median_bytes"`
	// So many of the hosts had gone quiet by these times. Each is absent if they had not by the next burst, or the report's end.
	Half      time.Time   `json:"half,omitzero"`
	Ninety    time.Time   `json:"ninety,omitzero"`
	Last      time.Time   `json:"last,omitzero"`
	StillBusy int         `json:"still_busy"`
	LastHosts []Straggler `json:"last_hosts"` // the very last first

	bytes float64
	end   time.Time // of the time in which hosts could go quiet
}

// Straggler is one of the last hosts of a Burst.
type Straggler struct {
	Name  string    `json:"name"`
	Site  string    `json:"site"`
	Began time.Time `json:"began"`
	Quiet time.Time `json:"quiet,omitzero"`
	Bytes uint64    `json:"bytes"`
	// ShortOfCPU is a share of its busy time.
	ShortOfCPU float64 `json:"short_of_cpu"`
	// Limit is what mostly held its transfers back.
	Limit summary.Limit `json:"limit"`
	Why   string        `json:"why"`
}

// Overloaded is a host whose daemon says that it was short of CPU for much of its transfers.
type Overloaded struct {
	Name              string  `json:"name"`
	Site              string  `json:"site"`
	BusySeconds       float64 `json:"busy_seconds"`
	ShortOfCPUSeconds float64 `json:"short_of_cpu_seconds"`
	// LagMillis is how late it ran while it had transfers, on average.
	LagMillis float64 `json:"lag_ms"`
}

// Silent is a host that sent no summary.
type Silent struct {
	Name    string `json:"name"`
	State   State  `json:"state"`
	Version string `json:"version,omitempty"`
}

// State is as in "laneway fleet status".
type State string

// The states of a host that is not revoked.
const (
	Online    State = "online"
	Offline   State = "offline"
	NotJoined State = "not joined"
)

// Step returns the length of one.
func (r *Report) Step() time.Duration { return time.Duration(r.StepSeconds * float64(time.Second)) }

// At returns when a step begins.
func (r *Report) At(step int) time.Time { return r.Since.Add(time.Duration(step) * r.Step()) }
