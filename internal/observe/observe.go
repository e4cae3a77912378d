// Package observe turns readings of a daemon's peers into the summary that it sends to its fleet.
package observe

import (
	"math"
	"net/netip"
	"strings"
	"sync"
	"time"

	"laneway/internal/api"
	"laneway/internal/dispersion"
	"laneway/internal/doctor"
	"laneway/internal/fleet/summary"
	"laneway/internal/lanes"
)

// A daemon that runs starvedLag late is short of CPU. Its Load may not say so, as one that gets almost none passes for idle.
const starvedLag = 50 * time.Millisecond

// Reading is a daemon at one time.
type Reading struct {
	// Host needs only its Time, Load, MTU and Punches.
	Host   api.Host
	Peers  []Peer
	Trunks []api.Trunk
	// Recent is the bytes of all peers since the last call of Take or Idle. A peer's others are older.
	Recent uint64
	// Lag is how long after it was due the reading began.
	Lag time.Duration
}

// Peer is one in a Reading.
type Peer struct {
	api.Peer
	// RxPaths is as in lanes.Status.
	RxPaths dispersion.Tally[string]
}

// Observer compares each reading with the last. Any goroutine may use it.
type Observer struct {
	draft *summary.Draft

	mu sync.Mutex
	// read is when the last reading was taken, or was found needless. It is zero until the first.
	read time.Time
	// taken is when the last was taken.
	taken   time.Time
	tunnels map[uint32]*tunnel // by local index
}

// tunnel is what has been counted of one.
type tunnel struct {
	tx, rx totals
	// moved is the time of the latest move off a dead path.
	moved time.Time
	// transferring says of each direction that it had a transfer when it was last heard from.
	txTransferring, rxTransferring bool
	// windows is nil until a lane has been full.
	windows *windowTimer
	// ended keeps a reading that was under way as the tunnel ended from counting it again.
	ended time.Time
}

type totals struct{ bytes, packets, lost, timed, slow, recovered uint64 }

// New returns one that adds to a draft. Its first reading only says where counting begins, as an upgrade inherits the tunnels' totals.
func New(draft *summary.Draft) *Observer {
	return &Observer{draft: draft, tunnels: map[uint32]*tunnel{}}
}

// Idle takes the place of a reading that could show no transfer. The next that is taken has the bytes.
func (o *Observer) Idle(now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.read = now
}

// Take reports whether a reading shows a transfer.
func (o *Observer) Take(r *Reading) (busy bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	now := r.Host.Time
	r.Host.Load.ShortOfCPU = r.Host.Load.ShortOfCPU || r.Lag >= starvedLag
	for i := range r.Peers {
		busy = o.count(r, &r.Peers[i]) || busy
	}
	if busy {
		o.draft.Busy(o.read, now, r.Host.Load.ShortOfCPU, r.Lag)
	} else {
		o.draft.Quiet()
	}
	for index, t := range o.tunnels {
		if !t.ended.IsZero() && t.ended.Before(o.read) {
			delete(o.tunnels, index)
		}
	}
	o.read, o.taken = now, now
	return busy
}

// End counts the rest of what a tunnel carried. It must be told of every one that has been in a reading.
func (o *Observer) End(p Peer, now time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	t := o.tunnel(p.LocalIndex)
	if !o.read.IsZero() {
		for _, row := range t.advance(&p) {
			o.add(&p, &row, now)
		}
	}
	t.ended = now
}

func (o *Observer) tunnel(index uint32) *tunnel {
	if o.tunnels[index] == nil {
		o.tunnels[index] = new(tunnel)
	}
	return o.tunnels[index]
}

func (o *Observer) count(r *Reading, p *Peer) (busy bool) {
	t, now := o.tunnel(p.LocalIndex), r.Host.Time
	if !t.ended.IsZero() {
		return false
	}
	t.timeWindows(p, now)
	rows := t.advance(p)
	if o.read.IsZero() {
		return false
	}
	span := now.Sub(o.read)
	for i, transferring := range []*bool{&t.txTransferring, &t.rxTransferring} {
		row := &rows[i]
		recent := min(1, float64(r.Recent)/float64(max(row.Bytes, 1)))
		rate, packetRate := 8*recent*float64(row.Bytes)/span.Seconds(), recent*float64(row.Packets)/span.Seconds()
		switch stalled := *transferring && p.Silent; {
		case doctor.IsTransfer(rate, packetRate):
			row.Limits[summary.LimitOf(doctor.Limit(r.Host, p.Peer, row.Outbound, rate, packetRate))] = span
			row.Queue = queue(r.Trunks, &p.Peer, row.Outbound)
		case stalled:
			row.Limits[summary.SilentPeer] = span
		}
		*transferring = row.Held() > 0
		busy = busy || *transferring
		o.add(p, row, now)
	}
	return busy
}

func (o *Observer) add(p *Peer, row *summary.Row, now time.Time) {
	if row.Bytes+row.Lost+row.Paths.Dead == 0 && row.Held() == 0 {
		return
	}
	kind := summary.Kind{Groups: strings.Join(p.Certificate.Groups, "\n"), Network: summary.NetworkOf(p.Base.Remote.Addr())}
	o.draft.Add(kind, row, o.taken, now)
}

// advance returns what has been sent and received since it was last called.
func (t *tunnel) advance(p *Peer) [2]summary.Row {
	tx := t.tx.advance(p.Addrs[0], totals{bytes: p.TxBytes, packets: p.TxPackets, lost: p.TxLost}, t.windows.tally())
	rx := t.rx.advance(p.Addrs[0], totals{bytes: p.RxBytes, packets: p.RxPackets, lost: p.RxLost}, p.RxPaths)
	tx.Outbound = true
	// A move's time of day is worked out anew for each reading, and so varies a little.
	for _, m := range p.Moves {
		if m.Reason == lanes.ReasonDead && m.Time.Sub(t.moved) > sameMove {
			tx.Paths.Dead, tx.Paths.DeadPath, t.moved = tx.Paths.Dead+1, m.From, m.Time
		}
	}
	return [...]summary.Row{tx, rx}
}

// sameMove is how close in time the moves of one tunnel are that count as one.
const sameMove = 100 * time.Millisecond

func (t *totals) advance(peer netip.Addr, to totals, paths dispersion.Tally[string]) summary.Row {
	// A count of losses falls when a datagram turns out to be only late.
	rise := func(from *uint64, to uint64) (by uint64) {
		by = to - min(*from, to)
		*from += by
		return by
	}
	return summary.Row{
		Peer: peer, Bytes: rise(&t.bytes, to.bytes), Packets: rise(&t.packets, to.packets), Lost: rise(&t.lost, to.lost),
		Paths: summary.Paths{
			Timed: rise(&t.timed, paths.Timed), Slow: rise(&t.slow, paths.Slow), Recovered: rise(&t.recovered, paths.Recovered),
			SlowRate: uint64(paths.SlowRate), UsualRate: uint64(paths.Usual), SlowPath: paths.Path,
		},
	}
}

// queue returns how long a transfer's datagrams wait on their paths, or 0 if this host does not know.
func queue(trunks []api.Trunk, p *api.Peer, outbound bool) time.Duration {
	const least = time.Microsecond
	millis := func(ms float64) time.Duration { return max(time.Duration(ms*float64(time.Millisecond)), least) }
	if flow := crowdOf(trunks, p, outbound); flow != nil {
		return millis(flow.QueueMillis)
	}
	if !outbound || p.TxShare > 0 || p.TxRate == 0 { // the other end knows
		return 0
	}
	sum := p.Base.QueueMillis * p.Base.TxRate
	for _, l := range p.Lanes {
		sum += l.QueueMillis * l.TxRate
	}
	return millis(sum / p.TxRate)
}

// crowdOf returns the direction of the trunk that a peer is most likely on, if that has a crowd.
func crowdOf(trunks []api.Trunk, p *api.Peer, outbound bool) (found *api.TrunkFlow) {
	nearest := math.Inf(1)
	for _, t := range trunks {
		flow, share := t.Rx, p.RxShare
		if outbound {
			flow, share = t.Tx, p.TxShare
		}
		if distance := math.Abs(p.RTTMillis - t.RTTMillis); flow != nil && share > 0 && t.Prefix.Contains(p.Base.Remote.Addr()) && distance < nearest {
			found, nearest = flow, distance
		}
	}
	return found
}
