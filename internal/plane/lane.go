package plane

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/ecn"
	"laneway/internal/mono"
	"laneway/internal/place"
	"laneway/internal/seal"
	"laneway/internal/wire"
)

const (
	// maxLegs is how many of a lane's legs can be draining at a receiver.
	maxLegs = 2 * wire.LegClasses
	// legIdle is how long a replaced leg is kept after its last packet.
	legIdle = 5 * time.Second
	// wornLeg leaves enough leg numbers for the time that a new base tunnel takes.
	wornLeg = math.MaxUint16 - 1024*wire.LegClasses
	// usualDrain is how long a receiver may wait for a leg that nothing is known to be wrong with.
	usualDrain = 250 * time.Millisecond
	// longerPath is how much delay a path may gain, be left for it, and still lose nothing. It is just short of a wire.Wait.
	longerPath = 127 * time.Millisecond
)

// Lane is one session of a tunnel. Each direction runs as a series of legs, and
// each leg has its own key, sequence, replay window and port pair. A sender
// starts a new leg by itself, to change port pair or to rekey.
type Lane struct {
	tunnel        *Tunnel
	number        int
	local, remote wire.Index
	send, recv    seal.Secret

	tx      atomic.Pointer[sender] // nil until the first Steer
	traffic traffic
	class   mainClass
	txECN   ecnSender
	overrun mono.Instant // see SetOverrun
	// ownFrames counts those of this host's relayed tunnels, which have the same data in the plane's totals.
	ownFrames traffic
	// txLast is the leg before tx, which may still send markers, and txEnded counts the datagrams of those before that.
	txLast  *sender
	txEnded uint64

	rx      atomic.Pointer[[]*receiver] // ascending by leg; copied on change
	mu      sync.Mutex                  // orders changes of rx
	rxFloor int                         // legs below this are over, unless still in rx
	rxEnded uint32                      // counts the datagrams of legs that are over
	rxECN   ecn.Receiver
}

// laneTable has the lanes from number 1 on.
type laneTable [wire.MaxLanes]atomic.Pointer[Lane]

// LaneSpec is the outcome of a lane handshake.
type LaneSpec struct {
	// Number is from 1 to wire.MaxLanes.
	Number                  int
	LocalIndex, RemoteIndex wire.Index
	Send, Recv              [32]byte
}

// OpenLane installs a lane. It receives at once, and sends once it is steered.
func (t Lanes) OpenLane(spec LaneSpec) (*Lane, error) {
	l := &Lane{
		tunnel: t.Tunnel, number: spec.Number, local: spec.LocalIndex, remote: spec.RemoteIndex,
		send: spec.Send, recv: spec.Recv,
	}
	if err := t.plane.sessions.Put(l.local, l); err != nil {
		return nil, err
	}
	if t.lanes.Load() == nil {
		t.lanes.Store(new(laneTable))
	}
	if old := t.lanes.Load()[l.number-1].Swap(l); old != nil {
		old.remove()
	}
	return l, nil
}

// CloseLanes moves the flows off every lane but the base. The lanes go on receiving until RemoveClosedLanes, or the next call.
func (t Lanes) CloseLanes() {
	t.removeClosedLanes()
	t.placer.SetLanes(nil)
	t.eachLane(func(l *Lane) {
		t.lanes.Load()[l.number-1].Store(nil)
		l.Retire(usualDrain)
		l.closeAccount()
		t.former.lanes = append(t.former.lanes, l)
	})
	t.lanes.Store(nil)
}

// RemoveClosedLanes does so once all that came before a deadline has been read, and otherwise returns when to call again.
func (t Lanes) RemoveClosedLanes(deadline, now mono.Time) mono.Time {
	if len(t.former.lanes) == 0 {
		return mono.Never
	}
	if due := t.plane.extend(deadline, now); due > now {
		return due
	}
	t.removeClosedLanes()
	return mono.Never
}

func (t Lanes) removeClosedLanes() {
	for _, l := range t.former.lanes {
		l.remove()
	}
	t.former.lanes = nil
}

func (l *Lane) remove() {
	l.tunnel.plane.sessions.Remove(l.local, l)
	l.Retire(0)
	l.closeAccount()
}

func (l *Lane) closeAccount() {
	l.tunnel.former.traffic.add(l.traffic.take())
	l.tunnel.former.ownFrames.add(l.ownFrames.take())
}

// take returns the counts, and clears them.
func (c *traffic) take() Traffic {
	return Traffic{TxPackets: c.txPackets.Swap(0), RxPackets: c.rxPackets.Swap(0), TxBytes: c.txBytes.Swap(0), RxBytes: c.rxBytes.Swap(0)}
}

// eachLane visits the lanes beside the base.
func (t *Tunnel) eachLane(visit func(*Lane)) {
	lanes := t.lanes.Load()
	for i := 0; lanes != nil && i < len(lanes); i++ {
		if l := lanes[i].Load(); l != nil {
			visit(l)
		}
	}
}

// Base returns the base tunnel's own lane, which starts out on the tunnel's primary path.
func (t Lanes) Base() *Lane { return t.base }

// Placer returns what spreads t's flows over its lanes.
func (t Lanes) Placer() *place.Placer { return &t.placer }

// LanePSK returns the secret that binds a lane handshake to this tunnel.
func (t Lanes) LanePSK() [32]byte {
	initiator, responder := t.nebula.send, t.nebula.recv
	if !t.initiator {
		initiator, responder = responder, initiator
	}
	return seal.LanePSK(t.plane.cfg.Cipher, initiator, responder)
}

// SetMTU makes packets longer than mtu cross in slices. Zero lifts the limit.
func (t Lanes) SetMTU(mtu int) { t.mtu.Store(int32(mtu)) }

// Steer starts a new leg on path, and retires the old one as Retire does. It
// fails only when the leg numbers have run out, long after Tunnel.Worn.
func (l *Lane) Steer(path Path, drain time.Duration) bool {
	old, leg := l.tx.Load(), uint16(0)
	if old != nil {
		if leg = wire.MainLeg(old.leg) + wire.LegClasses; leg == 0 {
			return false
		}
	}
	l.txEnded, l.txLast = l.txEnded+l.txLast.sent(), old
	l.txECN.stopped.Store(false)
	l.txECN.sent.Store(0)
	l.tx.Store(l.newLeg(leg, path))
	old.retire(drain)
	return true
}

func (l *Lane) newKey(source func() seal.Secret) seal.Key {
	p := l.tunnel.plane
	return seal.NewKey(p.cfg.Cipher, source, &p.keys)
}

func (l *Lane) newLeg(leg uint16, path Path) *sender {
	s := newSender(l, l.newKey(seal.LegSecret(&l.send, leg)), 0, wire.MaxSequence)
	s.leg, s.path = leg, path
	return s
}

// Retire makes flows leave the current leg. The receiver waits up to drain for
// each one's last packet on it; for a dead path, give 0.
func (l *Lane) Retire(drain time.Duration) { l.tx.Load().retire(drain) }

// AwaitUntil makes the receiver wait for the current leg until a time, however short the drain that it is retired with.
// A packet that leaves before then is also given longerPath.
func (l *Lane) AwaitUntil(until mono.Time) {
	s := l.tx.Load()
	s.awaited.Touch(until)
	for _, leg := range s.others() {
		leg.awaited.Touch(until)
	}
}

func (l *Lane) worn() bool {
	s := l.tx.Load()
	return s != nil && s.leg >= wornLeg
}

// Path returns the current leg's path.
func (l *Lane) Path() Path { return l.tx.Load().path }

// Sent is what a lane has sent.
type Sent struct {
	// Leg is the current one, which with its classes has had so many Datagrams and Bytes.
	Leg              uint16
	Datagrams, Bytes uint64
	// Before counts the datagrams of all earlier legs.
	Before uint64
	// ECT counts the current leg's that were ECN-capable.
	ECT uint64
}

// Sent is for a lane that has been steered.
func (l *Lane) Sent() Sent {
	s := l.tx.Load()
	sent := Sent{s.leg, s.sent(), s.bytes.Load(), l.txEnded + l.txLast.sent(), l.txECN.sent.Load()}
	for _, leg := range s.others() {
		sent.Bytes += leg.bytes.Load()
	}
	return sent
}

func (s *sender) sent() uint64 {
	if s == nil {
		return 0
	}
	n := s.next.Load()
	for _, leg := range s.others() {
		n += leg.next.Load()
	}
	return n
}

// Received reports on the peer's legs, if it has used one. It leaves Longest to TakeLongest.
func (l *Lane) Received() (wire.Progress, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := wire.Progress{Lane: uint8(l.number), Count: l.rxEnded}
	l.rxECN.Report(&p)
	for _, r := range l.legs() {
		both := r.progress.Load()
		if main := wire.MainLeg(r.leg); main != p.Leg {
			p.Leg, p.Reached = main, 0
		}
		p.Reached, p.Count = p.Reached+uint32(both>>32), p.Count+uint32(both)
	}
	return p, len(l.legs()) > 0
}

// TakeLongest returns the longest body that the peer's newest leg has brought since the last call.
func (l *Lane) TakeLongest() (longest uint16) {
	legs := l.legs()
	for _, r := range legs[replaced(legs):] {
		longest = max(longest, uint16(r.longest.Swap(0)))
	}
	return longest
}

// replaced returns how many legs come before the newest and its classes.
func replaced(legs []*receiver) int {
	return slices.IndexFunc(legs, func(r *receiver) bool { return r.leg >= wire.MainLeg(legs[len(legs)-1].leg) })
}

// Traffic returns the totals over all legs.
func (l *Lane) Traffic() Traffic {
	var t Traffic
	l.traffic.addTo(&t)
	l.ownFrames.addTo(&t)
	return t
}

func (l *Lane) legs() []*receiver {
	if legs := l.rx.Load(); legs != nil {
		return *legs
	}
	return nil
}

func (l *Lane) receiverOf(leg uint16) *receiver {
	for _, r := range slices.Backward(l.legs()) {
		if r.leg == leg {
			return r
		}
	}
	return nil
}

// candidate returns a receiver for a leg not yet seen, to be given to adopt
// once it has opened a datagram.
func (l *Lane) candidate(leg uint16) *receiver {
	r := newReceiver(l, seal.LegSecret(&l.recv, leg))
	r.leg = leg
	r.key.List(nil) // or each forged datagram would leave a key behind
	return r
}

// adopt returns the one receiver of r's leg, or nil if that leg is over.
func (l *Lane) adopt(r *receiver, now mono.Time) *receiver {
	l.mu.Lock()
	defer l.mu.Unlock()
	if known := l.receiverOf(r.leg); known != nil {
		return known
	}
	legs := l.legs()
	if int(r.leg) < l.rxFloor || len(legs) == maxLegs && r.leg < legs[0].leg {
		return nil
	}
	var hold time.Duration
	if len(legs) > 0 {
		hold = time.Duration(legs[len(legs)-1].hold.Load())
	}
	r.key.List(&l.tunnel.plane.keys)
	r.sequence.Start(0, hold, now)
	l.rxECN.NewLeg()
	r.used.Touch(now)
	legs = append(slices.Clone(legs), r)
	slices.SortFunc(legs, func(a, b *receiver) int { return int(a.leg) - int(b.leg) })
	l.keep(legs, max(0, len(legs)-maxLegs))
	return r
}

// keep ends the first n of legs for good, as their replay windows go with them.
func (l *Lane) keep(legs []*receiver, n int) {
	for _, r := range legs[:n] {
		l.rxFloor, l.rxEnded = int(r.leg)+1, l.rxEnded+uint32(r.progress.Load())
	}
	legs = slices.Clone(legs[n:])
	l.rx.Store(&legs)
}

func (l *Lane) sweep(now mono.Time) {
	if len(l.legs()) < 2 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	legs, n := l.legs(), 0
	for n < replaced(legs) && now.Sub(legs[n].used.Get()) > legIdle {
		n++
	}
	l.keep(legs, n)
}
