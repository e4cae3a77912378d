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
	own, peer wire.Hello
	acked     uint32 // the last of our serials that the peer has heard
	retry     backoff
	owed      bool // the peer has asked for a Hello
	owedTo    plane.Path
	// wantedSince is our first serial of those that, unbroken, want lanes.
	wantedSince uint32
	lastHeavy   mono.Time
	// replaced is when the tunnel was found to be no longer primary, while it wanted lanes.
	replaced mono.Time
}

// greet times the round trip of a new tunnel.
func (k *link) greet(now mono.Time) {
	s := &survey{purpose: timing, waves: 1, then: func(*survey, mono.Time) {}}
	s.add(k.lanes[0].pair, k.lanes[0], 0, 1)
	k.start(s, now)
}

// agreed returns how many lanes the tunnel should have when it has any.
func (k *link) agreed() int { return min(k.m.opts.Count, int(k.greeting.peer.Lanes)) }

// mayUseLanes reports whether the initiator knows that we want the lanes, and so will not close them.
func (k *link) mayUseLanes() bool {
	g := &k.greeting
	return g.own.Want && (k.tunnel.Initiator() || g.acked >= g.wantedSince)
}

// negotiate opens or closes lanes as the hosts wish, and returns when it is next due.
func (k *link) negotiate(now mono.Time) mono.Time {
	g, opts := &k.greeting, &k.m.opts
	if k.heavy() || k.tunnel.Placer().Rushed(now) {
		g.lastHeavy = now
	}
	next := g.lastHeavy.Add(idleClose)
	hello := g.own
	if opts.Always {
		next = mono.Never
	}
	if k.tunnel.Primary() {
		g.replaced = 0
	} else {
		if g.replaced == 0 && g.own.Want {
			g.replaced = now
		}
		next = min(next, g.replaced.Add(spareClose))
	}
	if hello.Want = now < next && opts.Count > 0 && k.home.Relay == nil; !hello.Want {
		next = mono.Never
	}
	if k.tunnel.Initiator() {
		next = min(next, k.lead(hello.Want || g.peer.Want, now))
	}
	hello.Lanes, hello.Port = uint8(opts.Count), opts.Ports[0]
	hello.Opened, hello.Closed = k.opening.opened, k.opening.closed
	if hello != g.own {
		hello.Serial++
		if hello.Want && !g.own.Want {
			g.wantedSince = hello.Serial
		}
		g.own, g.retry = hello, backoff{}
	}

	hello.Heard, hello.Ask = g.peer.Serial, g.acked < hello.Serial
	due := hello.Ask && now >= g.retry.at
	if due {
		if g.retry.tries >= deafTries {
			k.lanes[0].doubt(dropping, now)
		}
		g.retry.fail(k.m.opts.Rand, 2*k.rtt+retrySlack, maxRetry, now)
	}
	if g.owed {
		k.reply(g.owedTo, &hello, now)
	} else if due {
		k.retell(&hello, g.retry.tries > 1, now)
	}
	if g.owed = false; hello.Ask {
		next = min(next, g.retry.at)
	}
	return next
}

func (k *link) heardHello(msg *wire.Hello, from plane.Path) {
	g := &k.greeting
	if msg.Ask {
		g.owed, g.owedTo = true, from
	}
	g.acked = max(g.acked, min(msg.Heard, g.own.Serial))
	if msg.Serial <= g.peer.Serial {
		return
	}
	g.peer = *msg
	if !k.tunnel.Initiator() && len(k.lanes) > 1 && k.lanes[1].attempt <= msg.Closed {
		k.closeLanes()
	}
}
