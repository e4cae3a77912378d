package pump

import (
	"net/netip"
	"time"

	"laneway/internal/mono"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

const (
	// period is how often a socket's arrivals are judged.
	period = 10 * coalesceTime
	// jitter is how far an arrival may be behind an even pace before the path counts as idle.
	jitter = 50 * time.Microsecond
	// A path is full in a period if it is idle for under maxIdle, and brings enough for coalescing to join something.
	maxIdle  = period / 4
	minBytes = 256 << 10
	// maxGap is the longest that one arrival accounts for. Those that come a tick apart would stay even under coalescing.
	maxGap = coalesceTime / 3
	// Coalescing also ends once the bytes have taken maxLost longer than at the rate before it, less one part in lossParts.
	maxLost, lossParts = coalesceTime, 64
	// recovery is the least backoff after coalescing has ended, and what each harmless period of it takes off it.
	recovery = 4
	// maxBackoff bounds the extra periods for which a path must be full, before coalescing is tried again.
	maxBackoff = 31
)

// arrivals judges whether a socket's datagrams come out of a queue that never empties.
//
// Such a queue delivers at an even pace whatever we do, and coalescing (reading only at each tick) only takes the place of some of its wait.
// A flow that its window limits sends when we deliver, so each wait for a tick comes back as a gap, which ends the coalescing.
// A stream's queue is mostly at its sender, whose pace leaves gaps too. So that says when one stands. See journal/queued-chunks.md.
type arrivals struct {
	buffer func() int // the socket's size, in bytes

	from        netip.AddrPort
	start, last mono.Time
	bytes       int
	mixed       bool    // the period had more than one path's lane data
	perByte     float64 // nanoseconds, over the latest periods without coalescing
	behind      time.Duration
	idle        time.Duration

	busy bool             // the last period had one path's lane data, enough to be worth coalescing and not too much for the buffer
	slow bool             // as busy, but with down to an eighth of enough
	hint wire.ChunkHeader // of the last message

	lost          time.Duration
	full, backoff int // in periods
}

// queued reports whether the socket's reads may be coalesced.
func (a *arrivals) queued() bool { return a.even() || a.busy && a.hint&wire.ChunkQueued != 0 }

func (a *arrivals) striped() bool { return a.hint&wire.ChunkStriped != 0 }

func (a *arrivals) even() bool { return a.full > a.backoff }

func (a *arrivals) note(m *udp.Message) {
	if h, err := wire.ParseHeader(m.Data); err != nil || h.Type != wire.TypeLaneData || m.From != a.from {
		a.from, a.mixed = m.From, true
	}
	a.hint = wire.ClaimedChunkHeader(m.Data)
	a.behind = max(0, a.behind+m.Stamp.Sub(a.last)-min(a.timeOf(len(m.Data)), maxGap))
	if a.behind > jitter {
		a.idle, a.behind = a.idle+a.behind-jitter, jitter
	}
	a.last, a.bytes = m.Stamp, a.bytes+len(m.Data)
	if span := a.last.Sub(a.start); span >= period {
		a.judge(span)
		a.start, a.bytes, a.idle, a.mixed = a.last, 0, 0, false
	}
}

func (a *arrivals) timeOf(bytes int) time.Duration { return time.Duration(float64(bytes) * a.perByte) }

func (a *arrivals) judge(span time.Duration) {
	coalesced := a.even()
	if coalesced {
		a.lost = max(0, a.lost+span-span/lossParts-a.timeOf(a.bytes))
	}
	// The buffer must hold what comes between ticks, and while a late worker gets to it.
	needed := 4 * a.bytes / int(period/coalesceTime)
	a.busy = !a.mixed && a.bytes >= minBytes && needed < a.buffer()
	a.slow = !a.mixed && a.bytes >= minBytes/8 && a.bytes < minBytes && relayedTicks*needed < a.buffer()
	switch {
	case a.busy && a.idle < maxIdle && a.lost < maxLost:
		a.full++
		if coalesced && a.lost == 0 {
			a.backoff = max(a.backoff-recovery, 0)
		}
	case coalesced:
		a.full, a.lost, a.backoff = 0, 0, min(2*a.backoff+recovery, maxBackoff)
	default:
		a.full = 0
	}
	if !coalesced {
		a.perByte += (float64(span)/float64(max(a.bytes, minBytes)) - a.perByte) / float64(max(a.full, 1))
	}
}
