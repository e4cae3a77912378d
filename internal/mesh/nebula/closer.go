package nebula

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/single"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// A Nebula that still holds an earlier tunnel to this host may go back to it at its next check, and an old relay may
// panic there. A close is not acknowledged, but a second copy draws a recv_error once the first has arrived.
// See journal/confirmed-closes.md.

const (
	// closeMemory is how long a close stays due. It outlasts Nebula's next check, after which an idle tunnel does no harm.
	closeMemory = 20 * time.Second
	// closeRounds is how many rounds are enough if no recv_error comes, as none does through a relay or with listen.send_recv_error off.
	closeRounds = 4
	// callAfter is the time that a stranded peer has to call first. If two calls cross, Nebula sends what it has queued behind later packets.
	callAfter = 1500 * time.Millisecond
)

// Closer repeats closes to a Nebula, along its primary tunnel's path, until they are known to have arrived.
type Closer struct {
	hostmap.Env
	mesh   Mesh
	record *SealedCloses

	byPeer map[netip.Addr]*dueCloses
	// byIndex has the same by each index that a recv_error may name. If two peers have one alike, one has only its rounds to go by.
	byIndex map[wire.Index]*dueCloses
}

// NewCloser returns one with no close due.
func NewCloser(env hostmap.Env, mesh Mesh) *Closer {
	return &Closer{Env: env, mesh: mesh, record: newSealedCloses(env.Self.Identity.Addrs()[0]), byPeer: map[netip.Addr]*dueCloses{}, byIndex: map[wire.Index]*dueCloses{}}
}

// Record returns what the next daemon's CloseLost needs.
func (c *Closer) Record() *SealedCloses { return c.record }

// closeState is what is known of a tunnel's close.
type closeState struct {
	// ensured says that it has been made due, and fenced that a fence has it. Either then takes it off the record.
	ensured, fenced bool
	final           single.Close
	// unstranded says that the tunnel came of a call to a stranded peer.
	unstranded bool
}

// finalClose returns the close of a tunnel that has ended. Unlike the one on record it has the next counter, so Nebula counts no loss for it.
func finalClose(t *hostmap.Tunnel, now mono.Time) single.Close {
	s := hostmap.StateOf[closeState](t)
	if s.final == (single.Close{}) {
		s.final = t.Nebula().SealFinalClose(now)
	}
	return s.final
}

// dueCloses is the closes that one peer is not known to have had.
type dueCloses struct {
	peer    netip.Addr
	closes  []dueClose
	expires mono.Time
	timer   *timer.Timer
	// callAt is when a stranded peer is next called, or 0.
	callAt mono.Time
	// rounds counts those that were sent since a test was last answered, and answered those answers.
	rounds, answered int
	// probe is an index that the peer lacks. confirms says that it has drawn a recv_error, so nothing else will do for a close.
	probe    wire.Index
	confirms bool
	// requests has the relay requests that wait, by their target.
	requests map[netip.Addr]func(mono.Time)
}

type dueClose struct {
	sealed single.Close
	// tunnel is nil if it was an earlier daemon's.
	tunnel *hostmap.Tunnel
	// stranded says that it was relayed. No recv_error may then tell the peer that it is lost, so the peer is called.
	stranded bool
}

// CloseLost takes the encoded SealedCloses of an earlier daemon. Each is sent once its peer has a primary, unless its tunnel has been handed over.
func (c *Closer) CloseLost(record []byte, now mono.Time) error {
	closes, err := decodeCloses(record, c.record.own)
	known := c.record.all()
	for _, lost := range closes {
		if _, due := known[lost.sealed]; !due && !c.lives(lost.sealed, lost.holder) {
			c.add(lost.peer, dueClose{sealed: lost.sealed, stranded: lost.relayed}, now)
		}
	}
	return err
}

// lives reports whether this host has the tunnel that a close would end.
func (c *Closer) lives(sealed single.Close, at holder) bool {
	return slices.ContainsFunc(c.Table.WithRemoteIndex(sealed.Index()), func(t *hostmap.Tunnel) bool { return t.Peer.Addr == at.peer })
}

// ended returns the encoded closes of the tunnels that have.
func (c *Closer) ended() []byte {
	closes := c.record.all()
	maps.DeleteFunc(closes, c.lives)
	for sealed, at := range closes { // no crash has ended them, so nobody is to be called
		closes[sealed] = holder{peer: at.peer}
	}
	return c.record.encode(closes)
}

// Ensure makes t's close due.
func (c *Closer) Ensure(t *hostmap.Tunnel, now mono.Time) {
	if t.Quirks().RevertsToOldTunnel && !hostmap.StateOf[closeState](t).ensured {
		hostmap.StateOf[closeState](t).ensured = true
		c.add(t.Peer.Addr, dueClose{sealed: t.Nebula().SealClose(), tunnel: t, stranded: t.Relayed()}, now)
	}
}

func (c *Closer) add(peer netip.Addr, due dueClose, now mono.Time) {
	d := c.byPeer[peer]
	if d == nil {
		d = &dueCloses{peer: peer, requests: map[netip.Addr]func(mono.Time){}}
		d.timer = c.Timers.New(func(now mono.Time) { c.round(d, now) })
		d.probe = hostmap.FreeIndex(c.Rand, func(i wire.Index) bool { return c.byIndex[i] == nil })
		c.byPeer[peer], c.byIndex[d.probe] = d, d
	}
	if len(d.closes) == hostmap.MaxLivePerPeer { // so Nebula has dropped the oldest
		c.drop(d, 0)
	}
	d.closes, d.expires, d.rounds, d.answered = append(d.closes, due), now.Add(closeMemory), 0, 0
	c.byIndex[due.sealed.Index()] = d
	c.record.add(due.sealed, holder{peer, due.stranded})
	d.timer.Set(now)
}

func (c *Closer) drop(d *dueCloses, i int) {
	delete(c.byIndex, d.closes[i].sealed.Index())
	c.record.remove(d.closes[i].sealed)
	d.closes = slices.Delete(d.closes, i, i+1)
}

// Adopt takes a new primary.
func (c *Closer) Adopt(t *hostmap.Tunnel, now mono.Time) {
	if t.Quirks().RevertsToOldTunnel {
		c.record.add(t.Nebula().SealClose(), holder{t.Peer.Addr, t.Relayed()})
	}
	if d := c.byPeer[t.Peer.Addr]; d != nil {
		hostmap.StateOf[closeState](t).unstranded = d.callAt != 0 && t.Initiator()
		c.round(d, now)
	}
}

// Overtaken reports whether a call to a stranded peer has passed the peer's own, whose message 1 has the given Time.
// An answer would have it send what it has queued for that call, behind the data that has come since.
func Overtaken(primary *hostmap.Tunnel, called uint64, now mono.Time) bool {
	return primary != nil && hostmap.StateOf[closeState](primary).unstranded && now.Sub(primary.Created) < closeMemory &&
		called < primary.PeerTime && primary.Activity().DataHeard != 0
}

// Release takes a tunnel that is ending, while it still has its relay entries. last says that its peer has no other.
func (c *Closer) Release(t *hostmap.Tunnel, last bool, now mono.Time) {
	if last && c.mesh.HasEntries(t) && t.Quirks().RelayPanicsOnMigration {
		c.Ensure(t, now)
	} else if s := hostmap.StateOf[closeState](t); t.Quirks().RevertsToOldTunnel && !s.ensured && !s.fenced {
		c.record.remove(t.Nebula().SealClose())
	}
}

// AfterCloses calls request once no close is due to a relay tunnel's peer. It takes the place of an earlier one for the same target.
func (c *Closer) AfterCloses(relayTunnel *hostmap.Tunnel, target netip.Addr, request func(mono.Time), now mono.Time) {
	if d := c.byPeer[relayTunnel.Peer.Addr]; d != nil {
		if len(d.requests) == 0 && d.rounds >= closeRounds {
			d.rounds = 0
			d.timer.Set(now)
		}
		d.requests[target] = request
	} else {
		request(now)
	}
}

// round sends each close twice. While requests wait, a round counts only if a test behind it is answered, and no probe has been.
func (c *Closer) round(d *dueCloses, now mono.Time) {
	primary := c.Table.Primary(d.peer)
	spent := d.rounds >= closeRounds && len(d.requests) == 0
	switch {
	case spent && now < d.expires && primary != nil && !primary.Relayed() && primary.Quirks().RelayPanicsOnMigration:
		d.timer.Set(d.expires) // all may have been lost, so a request must still wait for proof
	case spent || now >= d.expires || d.answered >= closeRounds:
		c.settle(d, now)
	case primary == nil && slices.ContainsFunc(d.closes, func(due dueClose) bool { return due.stranded }):
		if d.callAt == 0 {
			d.callAt = now.Add(callAfter)
		} else if now >= d.callAt {
			c.mesh.DialRelayed(d.peer, now)
			d.callAt = now.Add(hostmap.SlowGap)
		}
		d.timer.Set(d.callAt)
	case primary == nil:
		d.timer.Set(d.expires)
	case !primary.Quirks().KeepsOldTunnels: // a Laneway has taken the Nebula's place
		c.settle(d, now)
	default:
		for _, due := range slices.Repeat(d.closes, 2) {
			c.send(due, primary, now)
		}
		if len(d.requests) > 0 {
			c.SendProbe(primary.Path(), d.probe, wire.Overhead, now)
			c.Out.Test(primary, now)
		}
		d.timer.Set(now.Add(primary.RoundTrip() + hostmap.QuickGap<<min(d.rounds, closeRounds)))
		d.rounds++
	}
}

func (c *Closer) send(due dueClose, primary *hostmap.Tunnel, now mono.Time) {
	if t := due.tunnel; t != nil && t.Stage() != hostmap.Gone { // so that the close follows the data that is queued for it
		c.Out.Close(t, now)
		return
	}
	if due.tunnel != nil {
		due.sealed = finalClose(due.tunnel, now)
	}
	// Nebula counts the jump to a saved close's counter as loss. A recv_error spares it that, if the tunnel had the primary's path.
	if index := due.sealed.LocalIndex(); index != 0 && !primary.Relayed() && c.Plane.IndexFree(index) && c.Self.Config.Listen.SendRecvError.Allow(primary.Path().Addr.Addr()) {
		c.Out.RecvError(primary.Path(), index, now)
	}
	c.Out.Count.Tx.Close++
	c.Plane.SendRaw(primary.Path(), due.sealed[:], now)
}

func (c *Closer) settle(d *dueCloses, now mono.Time) {
	d.timer.Stop()
	delete(c.byPeer, d.peer)
	delete(c.byIndex, d.probe)
	for len(d.closes) > 0 {
		c.drop(d, 0)
	}
	for _, target := range hostmap.SortedAddrs(d.requests) {
		d.requests[target](now)
	}
}

// OnRecvError takes a recv_error, which may answer a probe, or the second copy of a close.
func (c *Closer) OnRecvError(index wire.Index, now mono.Time) {
	d := c.byIndex[index]
	if d == nil {
		return
	}
	if index == d.probe {
		d.confirms = true
		return
	}
	c.drop(d, slices.IndexFunc(d.closes, func(due dueClose) bool { return due.sealed.Index() == index }))
	if len(d.closes) == 0 {
		c.settle(d, now)
	}
}

// Replied takes a test reply.
func (c *Closer) Replied(t *hostmap.Tunnel, now mono.Time) {
	if d := c.byPeer[t.Peer.Addr]; d != nil && len(d.requests) > 0 && !d.confirms && t.Primary() {
		d.rounds, d.answered = 0, d.answered+1
		c.round(d, now)
	}
}
