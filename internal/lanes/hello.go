package lanes

import (
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// greeting keeps the two hosts' Hellos in step.
type greeting struct {
	own, peer wire.Hello
	acked     uint32 // the last of our serials that the peer has heard
	// wantedSince is our first serial of those that, unbroken, want lanes.
	wantedSince uint32
	retry       path.Backoff
	// askers has the paths of the Asks since the last step. A slow host reads many at once, and one Hello answers them all.
	askers []plane.Path
}

// limit returns the most lanes that both hosts allow.
func (g *greeting) limit() int { return int(min(g.own.Lanes, g.peer.Lanes)) }

// wanted returns how many lanes the tunnel should have now.
func (g *greeting) wanted() int { return min(int(max(g.own.Want, g.peer.Want)), g.limit()) }

// wantHeard reports whether the peer knows that we want lanes, and so will not close them.
func (g *greeting) wantHeard() bool { return g.own.Want > 0 && g.acked >= g.wantedSince }

// refusalUnheard reports whether we allow no lanes, and the peer has yet to hear so.
func (g *greeting) refusalUnheard() bool { return g.own.Lanes == 0 && g.acked < g.own.Serial }

// declare states what this host has to say. A change is sent at once.
func (g *greeting) declare(hello wire.Hello) {
	if hello.Serial = g.own.Serial; hello.Equal(&g.own) {
		return
	}
	if hello.Serial++; hello.Want > 0 && g.own.Want == 0 {
		g.wantedSince = hello.Serial
	}
	g.own, g.retry = hello, path.Backoff{}
}

// message returns our Hello as it should be sent now.
func (g *greeting) message() *wire.Hello {
	hello := g.own
	hello.Heard, hello.Ask = g.peer.Serial, g.acked < hello.Serial
	return &hello
}

// due reports whether the Hello should be sent, or sent again.
func (g *greeting) due(jitter *rand.Rand, pto time.Duration, now mono.Time) bool {
	if now < g.deadline() {
		return false
	}
	g.retry.Fail(jitter, pto, maxRetry, now)
	return true
}

func (g *greeting) deadline() mono.Time {
	if g.acked == g.own.Serial {
		return mono.Never
	}
	return g.retry.At
}

// heard takes the peer's Hello, and reports whether it is news.
func (g *greeting) heard(msg *wire.Hello) bool {
	g.acked = max(g.acked, min(msg.Heard, g.own.Serial))
	// A predecessor that knew no tails has handed the latest over without its own.
	if msg.Serial < g.peer.Serial || msg.Serial == g.peer.Serial && msg.Tail == g.peer.Tail {
		return false
	}
	g.peer = *msg
	return true
}
