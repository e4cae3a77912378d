// Package bench measures path control in the simulation. It runs one scenario
// three times: through Laneway, with no tunnel, and with each flow placed by hand.
package bench

import (
	"fmt"
	"strings"
	"time"

	"laneway/internal/lab/farm"
	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
)

// Scenario is two sites, the paths between them, and the traffic. Times count from the traffic's start.
type Scenario struct {
	Paths []Path
	// Farm, if set, has the hosts and their transfers. If they all come to an end, so does the run.
	Farm *farm.Farm
	// Senders and Receivers are the hosts at each site, and default to 1. Flows are dealt to them in turn.
	Senders, Receivers int
	Algorithm          tcp.Algorithm

	// Transfers are endless, and start Stagger apart. Reverse ones run from the receivers.
	Transfers, Reverse int
	Stagger            time.Duration
	// Streams are UDP flows, each of StreamRate datagrams a second.
	Streams    int
	StreamRate float64
	// Calls are flows of small requests and answers.
	Calls int
	// Pulls is how many short transfers each receiver keeps going, from senders chosen by Zipf's law.
	Pulls int
	// FileSize, if set, is that of every pull.
	FileSize float64

	Start Start
	// Freeze, if set, is how long each host stops at a time, for a sixth of the time in all.
	Freeze time.Duration
	// Vary, if set, is how often each path's rate is drawn again, from a tenth of its own to twice it.
	Vary time.Duration
	// Rehash, if set, is when the routes change.
	Rehash time.Duration
	// Fault, if set, befalls the path of the first stream at faultAt. The ideal is spared.
	Fault func(*sim.World, *sim.Link)
	// Outage, if set, is how long all paths but the first are dead, from faultAt. The ideal is spared.
	Outage time.Duration
	// Quota, if set, is the bytes after which each of a tunnel's port pairs is throttled.
	Quota int
	// Nebula makes the receivers act as Nebula hosts.
	Nebula bool
	// NoWindows turns lanes.windows off on every host.
	NoWindows bool
	// Stripe sets lanes.stripe on every host.
	Stripe bool
	// OneLink gives the ideal one path in place of all.
	OneLink bool
	// CleanIdeal spares the ideal the paths' random loss.
	CleanIdeal bool
	// Goodput and most figures are measured from From until the End.
	From, End time.Duration
}

const faultAt = 2 * second

// Start is the state of the tunnels when the traffic begins.
type Start uint8

const (
	// Idle tunnels were made by one datagram a second ago.
	Idle Start = iota
	// Cold hosts have no tunnel.
	Cold
	// Warm tunnels carried the same transfers ten minutes ago.
	Warm
)

// Path is a link, and what other hosts send over it from the senders' site.
type Path struct {
	sim.Link
	// Bursts is the share of the rate that UDP takes, half of the time, for about Spell at once.
	Bursts float64
	Spell  time.Duration
	// Rivals are endless TCP transfers.
	Rivals int
}

func (s *Scenario) capacity() (rate float64) {
	for _, p := range s.Paths {
		rate += p.Rate
	}
	return rate
}

// String describes the scenario in one line, and then each path in one.
func (s *Scenario) String() string {
	if s.Farm != nil {
		return s.Farm.String()
	}
	var b strings.Builder
	fmt.Fprintf(&b, "%d paths, %.0f Mbit/s in all; %s: %d transfers, %d reverse, %d pulls a host; %d UDP streams, %d calls",
		len(s.Paths), s.capacity()/mbit, s.Algorithm, s.Transfers, s.Reverse, s.Pulls, s.Streams, s.Calls)
	for i, p := range s.Paths {
		limit := "queue"
		if p.Policer {
			limit = "policer"
		}
		fmt.Fprintf(&b, "\n  path %d: %.0f Mbit/s, %s %.1f ms, one way %.2f ms, jitter %.2f ms, loss %.2f%%, bursts %.0f%%, rivals %d",
			i, p.Rate/mbit, limit, millis(p.Queue), millis(p.Delay), millis(p.Jitter), 100*p.Loss, 100*p.Bursts, p.Rivals)
	}
	return b.String()
}

func millis(d time.Duration) float64 { return float64(d) / float64(ms) }
