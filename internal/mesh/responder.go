package mesh

import (
	"container/list"
	"crypto/sha256"
	"errors"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"laneway/internal/bound"
	"laneway/internal/handshake"
	"laneway/internal/lanes"
	"laneway/internal/mesh/admit"
	"laneway/internal/mesh/dial"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mesh/nebula"
	"laneway/internal/mesh/relay"
	"laneway/internal/mesh/rendezvous"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

const (
	// confirmTime outlasts Nebula's first check, at which it tests an unused tunnel.
	confirmTime = 15 * time.Second
	// The oldest unconfirmed tunnel makes room for a new one.
	maxUnconfirmed        = 8192
	maxUnconfirmedPerPeer = 8
	// maxAskers bounds the sources remembered for copies that come while we work.
	maxAskers = 16
	// A message 1 that finds longQueue jobs before it is answered with "later", up to maxLaters times. So is a copy of one that has
	// waited for laterAfter, or waits among more than a few: a host that has been kept from running reads both at once.
	longQueue  = 64
	laterAfter = 50 * time.Millisecond
	maxLaters  = 2

	// When copies still come after altPortsAfter, our reply's path may be dead, so it also leaves from
	// pool ports: up to altPortsPerCopy times for one copy, and maxAltPorts in all. It is searchAltPorts
	// times if no copy comes by the way of the first, since many paths must then be dead.
	altPortsAfter   = 250 * time.Millisecond
	altPortsPerCopy = 8
	searchAltPorts  = 32
	maxAltPorts     = 96
	// Beyond one reply to each message 1, all who are unconfirmed draw extraRate datagrams a second, after extraBurst.
	extraRate  = 200
	extraBurst = 2000
	// In a crowd, newcomerRate initiators a second, after a few, are replied to in full for their first newcomerTime.
	newcomerRate = 2
	newcomerTime = 3 * time.Second
	// leadBackGap spaces the tests that bring Nebula back from a pool port.
	leadBackGap = 500 * time.Millisecond
)

var errOvertaken = errors.New("the peer has taken up a later tunnel since it began this handshake")

// responder answers message 1. Its tunnels disturb nothing until they are confirmed.
type responder struct {
	hostmap.Env
	extras, newcomers *rate.Limiter
	lifecycle         *lifecycle
	gate              *admit.Gate
	lanes             *lanes.Manager
	relays            *relay.Manager
	dialer            *dial.Dialer
	rendezvous        *rendezvous.Agent
	nebulaPaths       *nebula.Paths

	// answers holds the messages 1 that are queued, or whose tunnel still exists.
	answers map[[sha256.Size]byte]*answer
	// queued holds those whose job is not done, by where they first came from.
	queued map[netip.AddrPort]*answer
	// waiting lists the unconfirmed tunnels, oldest first.
	waiting list.List
	// pool runs on from answer to answer, so that an initiator's next handshake is answered from other ports.
	pool path.Pool
}

// answer is one message 1 and what became of it.
type answer struct {
	digest [sha256.Size]byte
	asked  mono.Time        // when the first copy came
	port   uint16           // that it came from
	hello  *handshake.Hello // until the job is done
	askers []plane.Path
	tunnel *hostmap.Tunnel
	// reply is nil while the job is queued, and once the tunnel is confirmed.
	reply   []byte
	replied mono.Time
	offered bool
	copies  int
	// steady says that a copy has come by the way of the first.
	steady   bool
	newcomer bool
	laters   int
	// altPorts counts the replies that have left from pool.
	altPorts int
	pool     path.Pool
	place    *list.Element
	expiry   *timer.Timer
	leadBack *timer.Timer
}

// answerOf returns nil for a tunnel that this process has not answered.
func answerOf(t *hostmap.Tunnel) *answer { return *hostmap.StateOf[*answer](t) }

func (r *responder) handle(from plane.Path, body []byte, now mono.Time) {
	source := from.Addr.Addr()
	if from.Relay != nil {
		entry := r.relays.EntryOf(from)
		if entry == nil {
			return
		}
		source = entry.Tunnel().Peer.Addr
	} else if from.HasRemote() && !r.Self.Config.Lighthouse.RemoteAllow.AllowUnknown(source) {
		r.Out.Refuse(from, hostmap.ErrBarred, now)
		return
	}
	digest := sha256.Sum256(body)
	if a := r.answers[digest]; a != nil {
		r.repeat(a, from, now)
		return
	}
	if !r.gate.HasRoom(source) {
		r.shed(from, body, now)
		return
	}
	hello, err := r.Self.Handshakes.Peek(body)
	if err != nil {
		r.Out.Refuse(from, err, now)
		return
	}
	a := &answer{digest: digest, hello: hello, asked: now, port: from.Addr.Port(), askers: []plane.Path{from}, pool: r.pool}
	r.answers[digest], r.queued[from.Addr] = a, a
	if r.gate.Booked(hello.Index) {
		a.laters++ // it has had one
	} else if r.gate.Len() >= longQueue {
		r.later(a, from, now)
	}
	params := handshake.AnswerParams{Index: hostmap.FreeIndex(r.Rand, r.Plane.IndexFree), Time: r.Out.NextTime(r.Self.Wall()), Wall: r.Self.Wall()}
	if hello.Marked && !r.Self.AsNebula {
		if offer := r.lanes.Offer(); offer != nil {
			params.Offer = offer.Append(nil)
		}
	}
	host, entropy, keepsNames := r.Self.Handshakes, r.Self.Entropy, r.Self.Config.Lighthouse.AmLighthouse
	r.gate.Stranger(source, func() func(mono.Time) {
		res, reply, err := host.Answer(hello, params, entropy)
		var agreed *agreement
		if err == nil {
			agreed = agree(r.Plane, res)
		}
		if err == nil && keepsNames {
			res.Peer.PEM() // which spares the control goroutine that
		}
		return func(now mono.Time) {
			if r.queued[from.Addr] == a {
				delete(r.queued, from.Addr)
			}
			if err == nil {
				err = r.open(a, agreed, reply, now)
			}
			if err != nil {
				delete(r.answers, digest)
				r.Out.Refuse(from, err, now)
			}
			if refused, ok := errors.AsType[*handshake.CertificateError](err); ok && len(refused.Claimed) > 0 {
				r.rendezvous.Refused(refused.Claimed[0].Addr(), source, now)
			}
		}
	})
}

func (r *responder) open(a *answer, res *agreement, reply []byte, now mono.Time) error {
	// The trust may have been reloaded while the job waited.
	if err := r.Self.Identity.Recheck(res.Peer, r.Self.Wall()); err != nil {
		return err
	}
	if err := r.permits(res.Peer.Addrs, a.askers[0]); err != nil {
		return err
	}
	if nebula.Overtaken(r.Table.Primary(res.Peer.Addrs[0]), res.PeerTime, now) {
		return errOvertaken
	}
	t, err := r.lifecycle.install(res, a.askers[0], now)
	if err != nil {
		return err
	}
	r.Out.Count.Answered++
	a.reply, a.offered = reply, res.Offer != nil
	r.awaitConfirmation(t, a, now)
	for _, asker := range a.askers {
		r.reply(a, asker, now)
	}
	a.hello, a.askers = nil, nil
	// A Laneway initiator confirms at once. Nebula does only when it has something to send.
	if wanted := t.Peer.Primary() != nil || r.dialer.Has(t.Peer.Addr); wanted && !res.Marked {
		r.Out.Test(t, now)
	}
	r.evict(t, now)
	return nil
}

// awaitConfirmation gives a tunnel that we answered confirmTime to bring a sealed packet.
func (r *responder) awaitConfirmation(t *hostmap.Tunnel, a *answer, now mono.Time) {
	*hostmap.StateOf[*answer](t), a.tunnel, t.Asked = a, t, a.asked
	a.place = r.waiting.PushBack(t)
	a.expiry = r.Timers.New(func(now mono.Time) { r.lifecycle.remove(t, "never confirmed", now) })
	a.expiry.Set(now.Add(confirmTime))
}

func (r *responder) permits(addrs []netip.Addr, from plane.Path) error {
	if from.Relay != nil {
		if entry := r.relays.EntryOf(from); entry == nil || !slices.Contains(addrs, entry.Target()) {
			return hostmap.ErrWrongRelay
		}
	} else if from.HasRemote() && !r.Self.Config.Lighthouse.RemoteAllow.AllowAll(addrs, from.Addr.Addr()) {
		return hostmap.ErrBarred
	}
	return nil
}

// evict keeps the unconfirmed tunnels within bounds. Within one peer it spends
// first those of the newcomer's own source, then replays, then the oldest.
func (r *responder) evict(newest *hostmap.Tunnel, now mono.Time) {
	others := slices.DeleteFunc(slices.Clone(newest.Peer.Tunnels()), func(t *hostmap.Tunnel) bool {
		return t.Stage() != hostmap.Unconfirmed || t == newest
	})
	if len(others) >= maxUnconfirmedPerPeer {
		i := slices.IndexFunc(others, func(t *hostmap.Tunnel) bool { return t.Path().Addr.Addr() == newest.Path().Addr.Addr() })
		if i < 0 {
			i = max(0, slices.IndexFunc(others, func(t *hostmap.Tunnel) bool { return t.PeerTime <= t.Peer.Time() }))
		}
		r.lifecycle.remove(others[i], "never confirmed", now)
	}
	if r.Plane.Overflows.Full(bound.UnconfirmedTunnels, r.waiting.Len()-1, maxUnconfirmed) {
		r.lifecycle.remove(r.waiting.Front().Value.(*hostmap.Tunnel), "never confirmed", now)
	}
}

// repeat answers a copy of a message 1, with no public-key work.
func (r *responder) repeat(a *answer, from plane.Path, now mono.Time) {
	r.Out.Count.Duplicates++
	a.steady = a.steady || from.Addr.Port() == a.port
	switch {
	case a.reply != nil:
		r.reply(a, from, now)
	case a.tunnel == nil:
		if len(a.askers) < maxAskers && !slices.Contains(a.askers, from) {
			a.askers = append(a.askers, from)
		}
		slow := now.Sub(a.asked) >= laterAfter || r.gate.Len() > hostmap.Few
		if slow && (a.laters == 0 || from.Addr.Port() != a.port) { // a copy from another port shows that it was lost
			r.later(a, from, now)
		}
	}
}

// later tells a Laneway initiator that its message 1 is in the queue, or it would try many more paths.
func (r *responder) later(a *answer, to plane.Path, now mono.Time) {
	if a.hello.Marked && a.laters < maxLaters && r.maySayLater(to) {
		a.laters++
		r.Out.RecvError(to, a.hello.Index, now)
	}
}

// shed turns away a message 1 for which the queue has no room. A Laneway initiator is told when to send it again.
func (r *responder) shed(from plane.Path, body []byte, now mono.Time) {
	if r.Out.Count.Shed++; !r.gate.CanBook(now) || !r.maySayLater(from) {
		return
	}
	if index, marked := r.Self.Handshakes.Marked(body); marked {
		r.Out.RetryAfter(from, index, r.gate.Book(index, now), now)
	}
}

func (r *responder) maySayLater(to plane.Path) bool {
	return !r.Self.AsNebula && to.Relay == nil && r.Self.Config.Listen.SendRecvError.Allow(to.Addr.Addr())
}

// reply sends message 2 to where a copy of message 1 came from, and by other paths too if the first seem to be dead.
func (r *responder) reply(a *answer, from plane.Path, now mono.Time) {
	// While many wait, a copy more likely means that this host is slow than that a path is dead.
	crowded := a.laters > 0 || r.waiting.Len() > hostmap.Few && !r.isNewcomer(a, now)
	if crowded && now.Sub(a.replied) < laterAfter {
		return
	}
	a.replied, from = now, r.lifecycle.keepHop(a.tunnel.Peer.Addr, from, now)
	r.send(a, from, 0, now)
	// A Laneway initiator leaves its first port only after some tries.
	searching := a.offered && !a.steady && from.Addr.Port() != a.port
	if from.Fixed() || len(r.Self.Ports) < 2 || !searching && now.Sub(a.tunnel.Created) < altPortsAfter {
		return
	}
	others := r.Self.ByOtherHops(from)
	if old := a.tunnel.Peer.Primary(); r.nebulaPaths.HasAlias(old, from.Addr) { // Nebula dials from there though it cannot hear
		others = append(others, old.Path())
	}
	if len(others) > 0 && r.spendExtra(len(others), now) {
		for _, other := range others {
			r.send(a, other, 0, now)
		}
	}
	a.copies++
	// Nebula takes the reply's source for our address, and a firewall may keep it
	// out there, so it is sent one from an alternate port later and more rarely.
	altPorts, flags := min(2*a.copies, altPortsPerCopy), uint16(wire.FlagAway)
	if searching {
		altPorts = searchAltPorts
	} else if !a.offered {
		altPorts, flags = min(a.copies/3, 1), 0
	}
	if crowded {
		altPorts = min(altPorts, a.copies/3, 1)
	}
	for range min(altPorts, maxAltPorts-a.altPorts) {
		if !r.spendExtra(1, now) {
			return
		}
		away := from
		away.Port = a.pool.NextPooled(len(r.Self.Ports))
		r.pool.NextPooled(len(r.Self.Ports))
		a.altPorts++
		if r.send(a, away, flags, now); !a.offered && a.leadBack == nil {
			a.leadBack = r.Timers.New(func(now mono.Time) { r.leadBack(a, from, now) })
			a.leadBack.Set(now.Add(leadBackGap))
		}
	}
}

// isNewcomer reports whether a Laneway initiator is one of the few that are searched for however many wait. Those who cannot hear us
// at all may keep one message 1 for longer than we keep its tunnel, so its Time shows that they have had their turn.
// If they make a new one, an earlier tunnel that is still unconfirmed shows it.
func (r *responder) isNewcomer(a *answer, now mono.Time) bool {
	age := max(now.Sub(a.asked), r.Self.Wall().Sub(time.Unix(0, int64(a.tunnel.PeerTime))))
	inVain := func(t *hostmap.Tunnel) bool {
		return t.Stage() == hostmap.Unconfirmed && now.Sub(t.Asked) >= newcomerTime
	}
	a.newcomer = a.offered && a.copies > 0 && age < newcomerTime &&
		(a.newcomer || !slices.ContainsFunc(a.tunnel.Peer.Tunnels(), inVain) && hostmap.Allow(r.newcomers, now))
	return a.newcomer
}

// spendExtra reports whether n more datagrams may go to the source of a message 1, which may be forged. The probe
// budget keeps them from adding to an overload, but our own traffic refills it, so they have a fixed rate too.
func (r *responder) spendExtra(n int, now mono.Time) bool {
	return hostmap.AllowN(r.extras, n, now) && r.Budget.Spend(path.Handshake, n, 0, now)
}

// leadBack tests an unconfirmed tunnel from the port that Nebula dialled. If a reply from a pool port has reached it, it sends
// there and dials no more, though a filter may keep that out. It follows the first test that gets through.
func (r *responder) leadBack(a *answer, called plane.Path, now mono.Time) {
	if r.permits(a.tunnel.Cert.Addrs, called) == nil && r.spendExtra(1, now) {
		r.Out.TestOn(a.tunnel, called, now)
	}
	a.leadBack.Set(now.Add(leadBackGap))
}

func (r *responder) send(a *answer, to plane.Path, flags uint16, now mono.Time) {
	if r.permits(a.tunnel.Cert.Addrs, to) == nil {
		r.Out.Handshake(to, wire.Header{Reserved: flags, Index: a.tunnel.RemoteIndex(), Counter: 2}, a.reply, now)
	}
}

// confirm takes the first sealed packet on a tunnel that we answered.
func (r *responder) confirm(t *hostmap.Tunnel, e plane.Event, now mono.Time) {
	r.settle(answerOf(t))
	if (e.From.Relay != nil || !away(e.Header)) && r.permits(t.Cert.Addrs, e.From) == nil {
		t.Move(r.lifecycle.firstPath(t.Peer.Addr, t.Laneway(), e.From, now), hostmap.Immediate, now)
	} else if old := t.Peer.Primary(); old != nil && t.Laneway() && !t.Fixed() && !old.Fixed() && t.Path().Addr == abandoned(old) {
		t.Move(old.Path(), hostmap.Immediate, now) // nothing shows that our reply arrived where the first copy came from
	}
	for _, older := range slices.Clone(t.Peer.Tunnels()[:slices.Index(t.Peer.Tunnels(), t)]) {
		// An initiator that dials two of our addresses makes two tunnels at once, and sends on the one whose reply it reads last.
		if older.Stage() == hostmap.Unconfirmed && answerOf(t).replied.Sub(answerOf(older).replied) > hostmap.SlowGap {
			r.lifecycle.remove(older, "superseded", now)
		}
	}
	r.lifecycle.accept(t, now)
}

// away reports whether a packet took a lane's port pair.
func away(h wire.Header) bool {
	return h.Type == wire.TypeLaneData || h.Reserved&wire.FlagAway != 0
}

func (r *responder) settle(a *answer) {
	r.waiting.Remove(a.place)
	a.expiry.Stop()
	a.leadBack.Stop()
	a.reply = nil
}

func (r *responder) forget(t *hostmap.Tunnel) {
	if answerOf(t) != nil {
		r.settle(answerOf(t))
		delete(r.answers, answerOf(t).digest)
	}
}
