package hostmap

import (
	"time"

	"laneway/internal/compat"
	"laneway/internal/wire"
)

const (
	// More than a few handshakes or searches under way suggest an overload rather than a dead path.
	Few = 8
	// MaxLivePerPeer is how many confirmed tunnels one peer may have. It is Nebula's own bound.
	MaxLivePerPeer = 5

	// A tunnel that may have failed is tested QuickTests times, about QuickGap apart, before
	// a handshake begins. Loss on a healthy path seldom takes them all.
	QuickTests = 4
	QuickGap   = 40 * time.Millisecond
	// SlowGap spaces the tests after those.
	SlowGap = time.Second

	// DrainTime is how long a replaced tunnel stays open, and then again how long
	// it still receives after our close.
	DrainTime = 2 * time.Second
	// FollowTime is how long we wait for a peer whose turn it is to close.
	FollowTime = 3 * DrainTime
)

// A label in a test's body tells whose its reply is. Toward a Nebula, all below FirstDrainLabel are the path monitor's.
const (
	// EntryLabel marks a test to a Laneway through a migrating relay entry.
	EntryLabel wire.Label = 1
	// ReturnLabel marks a test of a Laneway's address that the lanes have left.
	ReturnLabel wire.Label = 2
	// FirstRaceLabel is the first of those that mark tests to a Laneway through each of its relays.
	FirstRaceLabel wire.Label = 3
	// SpareLabel, which follows the last of those, marks a test through another relay by a host that hears nothing through its own.
	SpareLabel = wire.MaxLabel
	// FirstDrainLabel is the first of two that drains take in turn, since the answer to one's last test may come during the next.
	FirstDrainLabel = compat.Labels + 1
)
