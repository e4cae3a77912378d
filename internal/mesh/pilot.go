package mesh

import (
	"fmt"
	"net/netip"
	"time"

	"laneway/internal/lanes"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh/failover"
	"laneway/internal/mesh/timer"
	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

const (
	// roamBack is how long a return to the previous address is ignored, as in Nebula.
	roamBack = 2 * time.Second
	// flowTime is how long after its last data packet a tunnel counts as in use.
	flowTime = time.Second
	// hearTime is how recent a packet must be to show that the peer still reaches us.
	hearTime = 100 * time.Millisecond
	// knockGap outlasts roamBack. It doubles each time the listen port fails again,
	// and is at its longest once the tunnel has been idle for knockPatience.
	knockGap       = 2500 * time.Millisecond
	knockDoublings = 4
	knockPatience  = time.Minute
	// A knock cannot tell whether a path that answers still loses data, so there is none for shunTime.
	// But a tunnel that is idle for shunIdle goes back, before a firewall forgets its pool port.
	shunTime = 5 * time.Minute
	shunIdle = 20 * time.Second
	// The search for a direct or preferred address slows from firstScout to lastScout.
	firstScout = 100 * time.Millisecond
	lastScout  = 3200 * time.Millisecond
	maxMoves   = 8
)

// course is the pilot's part of a tunnel.
type course struct {
	left   netip.AddrPort
	leftAt mono.Time
	moves  []lanes.Move

	watch  failover.Watch
	step   *timer.Timer
	needed mono.Time
	// astray says that the peer may know a spare by another port, and calls counts the tests sent for that.
	astray bool
	calls  int

	knock       *timer.Timer
	knockIndex  wire.Index
	homecomings int
	shunHome    mono.Time
	// trying is until when a test reply to the listen port brings the tunnel back there.
	trying mono.Time

	scout    *timer.Timer
	scoutGap time.Duration
	queried  mono.Time
}

// pilot chooses each tunnel's home path: it follows a peer that roams, looks for
// a direct or preferred address, and steps around a dead path to a stock peer.
type pilot struct {
	*local
	lanes     *lanes.Manager
	discovery *lighthouse.Discovery
	query     func(netip.Addr, mono.Time)
	// lost is told when no port reaches the peer.
	lost func(*tunnel, mono.Time)

	knocks map[wire.Index]*tunnel
}

func (p *pilot) adopt(t *tunnel, now mono.Time) {
	c := &t.course
	c.step = p.timers.New(func(now mono.Time) { p.step(t, now) })
	c.knock = p.timers.New(func(now mono.Time) { p.knockHome(t, now) })
	c.scout = p.timers.New(func(now mono.Time) { p.scout(t, now) })
	c.queried, c.scoutGap = now, firstScout
	t.SetDrain(t.drain())
	p.arm(t, now)
	if !t.Laneway() {
		c.step.Set(now.Add(failover.Interval))
	}
}

func (p *pilot) release(t *tunnel) {
	c := &t.course
	c.step.Stop()
	c.knock.Stop()
	c.scout.Stop()
	c.astray = c.watch.Waiting()
	c.watch.Reset()
	delete(p.knocks, c.knockIndex)
}

// arm starts the timers that a primary's present path calls for.
func (p *pilot) arm(t *tunnel, now mono.Time) {
	c := &t.course
	if t.Path().Port != 0 && !c.knock.Armed() {
		doublings := min(c.homecomings, knockDoublings)
		if !flowing(t.Activity(), knockPatience, now) && now.Sub(t.created) > knockPatience {
			doublings = knockDoublings
		}
		c.knock.Set(now.Add(knockGap << doublings))
	}
	if p.couldBeBetter(t) && !c.scout.Armed() {
		at := now.Add(c.scoutGap)
		if c.scoutGap == lastScout {
			at = onGrid(at)
		}
		c.scout.Set(at)
	}
}

// move sets a tunnel's path for good, and records why.
func (p *pilot) move(t *tunnel, from, to plane.Path, why string, now mono.Time) {
	t.SetPath(to)
	c := &t.course
	m := lanes.Move{At: now, From: p.name(from), To: p.name(to), Reason: why}
	c.moves = append(c.moves[max(0, len(c.moves)-maxMoves+1):], m)
	p.log.Info("Tunnel moved", "peer", t.cert.Name, "addr", t.peer.addr, "from", m.From, "to", m.To, "reason", why)
	if t.Laneway() {
		p.lanes.Wake(t.Tunnel, now)
	}
	if t.primary() {
		p.arm(t, now)
	}
}

func (p *pilot) name(path plane.Path) string {
	if path.Relay != nil {
		return "relay"
	}
	return fmt.Sprintf(":%d to %s", p.ports[path.Port], path.Addr)
}

// roam follows an authentic packet that came straight from a new address.
func (p *pilot) roam(t *tunnel, from plane.Path, now mono.Time) {
	c, old := &t.course, t.Path()
	if old.Relay == nil && old.Addr == from.Addr || from.Addr == c.left && now.Sub(c.leftAt) < roamBack ||
		!p.cfg.Lighthouse.RemoteAllow.AllowAll(t.cert.Addrs, from.Addr.Addr()) {
		return
	}
	why := "a direct path works"
	if old.Relay == nil {
		from.Port, why = old.Port, "the peer roamed"
	}
	if origin, searching := c.watch.Searching(); searching {
		from.Port = origin
	}
	p.count.Roams++
	c.left, c.leftAt = old.Addr, now
	c.watch.Reset()
	p.move(t, old, from, why, now)
	if t.primary() {
		p.discovery.Roamed(t.cert, from.Addr)
	}
}

// drain is the longest that a datagram is expected to take.
func (t *tunnel) drain() time.Duration { return min(t.rtt.last*3/2+10*time.Millisecond, flowTime) }

func flowing(act plane.Activity, within time.Duration, now mono.Time) bool {
	return now.Sub(max(act.DataHeard, act.DataSpoke)) < within
}

// active starts the watch on a stock peer's tunnel when data flows again.
func (p *pilot) active(t *tunnel, now mono.Time) {
	if t.primary() && !t.course.step.Armed() {
		p.step(t, now)
	}
}

// insist checks the path of a tunnel that is needed, though it carries no data.
func (p *pilot) insist(t *tunnel, now mono.Time) {
	if now.Sub(t.course.needed) < flowTime {
		return
	}
	if t.course.needed = now; t.Laneway() {
		p.lanes.Check(t.Tunnel, now)
	} else {
		p.active(t, now)
	}
}

func (p *pilot) step(t *tunnel, now mono.Time) {
	if p.stock {
		return
	}
	if !flowing(t.Activity(), flowTime, now) {
		// Asking before the look that decides means that no packet falls between.
		t.Sleep()
	}
	t.SetDrain(t.drain())
	if t.course.watch.Overdue(t.rtt.expected(now), now) {
		p.share(t).NoteSilence(now)
	}
	p.follow(t, t.course.watch.Step(now, p.view(t, now)), now)
}

func (p *pilot) view(t *tunnel, now mono.Time) failover.View {
	act, signs := t.Activity(), t.Signs()
	view := failover.View{
		Port: t.Path().Port, Ports: len(p.ports), RTT: t.rtt.expected(now), Lighthouse: p.discovery.IsLighthouse(t.peer.addr),
		Flowing: flowing(act, flowTime, now) || t.course.needed == now, Hearing: now.Sub(act.Heard) < hearTime,
		Signs: failover.Signs{Came: t.Came(), Lost: signs.Lost, Long: signs.Long},
	}
	if t.relayed() {
		view.Ports = 1
	}
	view.Thrift, view.Queued = p.share(t).Patience(now), p.share(t).Queued(now)
	return view
}

func (p *pilot) follow(t *tunnel, plan failover.Plan, now mono.Time) {
	path := t.Path()
	for _, path.Port = range plan.Tests {
		p.testOn(t, path, now)
	}
	if len(plan.Knocks) > 0 {
		p.knockFrom(t, now, plan.Knocks...)
	}
	if path.Port = plan.Port; path != t.Path() {
		t.FailOver(path, t.course.watch.Proven(), now)
	}
	if plan.Next != mono.Never {
		// In step with a periodic sender, every test would meet the queue at its fullest.
		plan.Next = now.Add(p.jitter(plan.Next.Sub(now)))
	}
	t.course.step.Set(plan.Next)
	if plan.Lost {
		p.lost(t, now)
	}
}

// answered takes a test reply.
func (p *pilot) answered(t *tunnel, from plane.Path, now mono.Time) {
	before := t.Path()
	if !t.primary() {
		t.course.astray = t.course.astray && from.Port != before.Port
		return
	}
	origin, searching := t.course.watch.Searching()
	if !searching && from.Port == 0 && before.Port != 0 && from.Addr == before.Addr && now < t.course.trying {
		t.course.homecomings++
		p.count.PortMoves++
		p.move(t, before, from, "the listen port works again", now)
		before = from
	}
	plan, changed := t.course.watch.Reply(now, from.Port, p.view(t, now))
	if !changed {
		return
	}
	p.follow(t, plan, now)
	if _, begun := t.course.watch.Searching(); begun {
		return
	}
	if plan.Late > 0 {
		p.share(t).Late(plan.Late, now)
	}
	moved := searching && plan.Port != origin
	if moved {
		fault := t.course.watch.Fault()
		if fault != failover.Lossy {
			p.share(t).Found(now)
		}
		if fault != failover.Silent && origin == 0 {
			t.course.shunHome = now.Add(shunTime)
		}
		p.count.PortMoves++
		before.Port = origin
		p.move(t, before, t.Path(), string(fault), now)
	}
	// After crossed handshakes, or by swapping back to a replaced tunnel, the peer may be sending on one
	// of our spares, even a closed one if the close was lost, and it roams each tunnel apart.
	for _, spare := range t.peer.tunnels {
		if spare == t || spare.stage == unconfirmed || spare.Laneway() {
			continue
		}
		c, guided := &spare.course, spare.guide() == t
		if moved || guided && spare.Path().Port != plan.Port {
			spare.SetPath(t.Path())
			c.astray, c.calls = true, 0
		} else if !guided || !c.astray {
			continue
		}
		p.call(spare, now)
	}
}

// call asks the peer to send a spare's packets to its present port.
func (p *pilot) call(spare *tunnel, now mono.Time) {
	c := &spare.course
	// The peer refuses a roam back to its last port, until it has been to another.
	if c.calls++; c.calls > 2 && !spare.relayed() {
		detour := spare.Path()
		detour.Port = c.calls % len(p.ports)
		p.testOn(spare, detour, now)
	}
	p.test(spare, now)
}
