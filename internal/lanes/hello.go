package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// idleClose is how long lanes stay open after the last heavy flow.
	idleClose = 30 * time.Second
	// spareClose is how long a replaced tunnel keeps its lanes, for the packets and markers still on them.
	spareClose = time.Second
	// retrySlack is added to the round trip before a message is sent again.
	retrySlack = 50 * time.Millisecond
	maxRetry   = 5 * time.Second
	// deafTries is how many unanswered messages put the base's pair in doubt.
	deafTries = 3
)

// greeting keeps the two hosts' Hellos in step.
type greeting struct {
	*common
	opener *opener

	own    wire.Hello
	acked  uint32 // the last of our serials that the peer has heard
	retry  backoff
	owed   bool // the peer has asked for a Hello
	owedTo plane.Path
	// wantedSince is our first serial of those that, unbroken, want lanes.
	wantedSince uint32
	lastHeavy   mono.Time
	// replaced is when the tunnel was found to be no longer primary, while it wanted lanes.
	replaced mono.Time
}

// greet times the round trip of a new tunnel.
func (g *greeting) greet(now mono.Time) {
	s := &survey{purpose: timing, waves: 1, then: func(*survey, mono.Time) {}}
	s.addLanes(g.lanes)
	g.surveys.start(s, now)
}

// mayUseLanes reports whether the initiator knows that we want the lanes, and so will not close them.
func (g *greeting) mayUseLanes() bool {
	return g.own.Want && (g.peer.tunnel.Initiator() || g.acked >= g.wantedSince)
}

// negotiate opens or closes lanes as the hosts wish, and returns when it is next due.
func (g *greeting) negotiate(now mono.Time) mono.Time {
	if g.demand.heavy() || g.demand.placer.Rushed(now) {
		g.lastHeavy = now
	}
	next := g.lastHeavy.Add(idleClose)
	hello := g.own
	if g.host.Always {
		next = mono.Never
	}
	if g.peer.tunnel.Primary() {
		g.replaced = 0
	} else {
		if g.replaced == 0 && g.own.Want {
			g.replaced = now
		}
		next = min(next, g.replaced.Add(spareClose))
	}
	if hello.Want = now < next && g.host.Count > 0 && !g.peer.relayed(); !hello.Want {
		next = mono.Never
	}
	if g.peer.tunnel.Initiator() {
		next = min(next, g.opener.lead(hello.Want || g.peer.hello.Want, now))
	}
	hello.Lanes, hello.Port = uint8(g.host.Count), g.host.Ports[0]
	hello.Opened, hello.Closed = g.opener.opened, g.opener.closed
	if hello != g.own {
		hello.Serial++
		if hello.Want && !g.own.Want {
			g.wantedSince = hello.Serial
		}
		g.own, g.retry = hello, backoff{}
	}

	hello.Heard, hello.Ask = g.peer.hello.Serial, g.acked < hello.Serial
	due := hello.Ask && now >= g.retry.at
	if due {
		if g.retry.tries >= deafTries {
			g.lanes[0].doubt(dropping, now)
		}
		g.retry.fail(g.host.Rand, 2*g.peer.rtt+retrySlack, maxRetry, now)
	}
	if g.owed {
		g.peer.reply(g.owedTo, &hello, now)
	} else if due {
		g.peer.retell(&hello, g.retry.tries > 1, now)
	}
	if g.owed = false; hello.Ask {
		next = min(next, g.retry.at)
	}
	return next
}

func (g *greeting) heardHello(msg *wire.Hello, from plane.Path) {
	if msg.Ask {
		g.owed, g.owedTo = true, from
	}
	g.acked = max(g.acked, min(msg.Heard, g.own.Serial))
	if msg.Serial <= g.peer.hello.Serial {
		return
	}
	g.peer.hello = *msg
	if !g.peer.tunnel.Initiator() && len(g.lanes) > 1 && g.lanes[1].attempt <= msg.Closed {
		g.opener.closeLanes()
	}
}
