// Package candidates knows the paths that may lead to a Laneway peer, as ICE (RFC 8445) knows candidate pairs. It pairs
// this host's addresses with the peer's, and chooses the ports that are tried between them. Start at Set.
//
// It sends nothing and has no clock. Package lanes probes the paths that it hands out.
package candidates

import (
	"time"

	"laneway/internal/uplink"
)

const (
	maxKnownPaths = 512
	maxPairs      = 32
	// MaxLearnt bounds the paths remembered from the peer's probes.
	MaxLearnt = 96
	// minLearnt of them are kept for each pair, however many pairs there are.
	minLearnt = 16
	// A Hello names EarlyPorts, which a search has probed from by the time that it is overdue. Behind a NAT that keeps ports it names
	// MaxSearchPorts, which are those of all the wide rounds. The way back to each then misses one route of eight once in 200 times.
	EarlyPorts, MaxSearchPorts = 16, 40
	// A pair of addresses that does not answer is tried on PairTrials ports.
	PairTrials = 4
	// A peer is taken to be behind a NAT or firewall once more than maxPoolLost of our pool's ports in a row have had no answer.
	maxPoolLost = 8
	// A pair that only the peer's probes have shown makes room for another after stalePair of silence.
	stalePair = 30 * time.Second

	// AnyCost is the limit that admits every pair that can be used.
	AnyCost = uplink.Unusable - 1
)
