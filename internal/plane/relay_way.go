package plane

import (
	"net/netip"
	"sync"
	"sync/atomic"

	"laneway/internal/mono"
	"laneway/internal/wire"
)

// A Nebula's frames take another hop at once, and that hop's counters say nothing of what the last one still has on its way.
// The headers inside the frames do. So a relay sets an entry's first frames aside (astray.go) until they are the next there.

// way is one direction of a pair that this host is the relay for. A peer's entries for one target share it, whichever hop they are on.
type way struct {
	// entry has brought the latest frames, or is nil.
	entry atomic.Pointer[Relay]

	mu sync.Mutex
	// from is where those came from, and index and counter are of the newest datagram that they held.
	from    Path
	index   wire.Index
	counter uint64

	entries int // belongs to the control goroutine
}

// ways is one peer's, by target. It belongs to the control goroutine.
type ways map[netip.Addr]*way

func (all *ways) join(r *Relay) {
	if *all == nil {
		*all = ways{}
	}
	if (*all)[r.target] == nil {
		(*all)[r.target] = new(way)
	}
	r.way = (*all)[r.target]
	r.way.entries++
}

func (all *ways) leave(r *Relay) {
	r.way.entry.CompareAndSwap(r, nil)
	if r.way.entries--; r.way.entries == 0 {
		delete(*all, r.target)
	}
}

// sealedHeader returns the header of a framed datagram, if that has a place in a tunnel's sequence.
func sealedHeader(framed []byte) (wire.Header, bool) {
	h, err := wire.ParseHeader(framed)
	return h, err == nil && h.Type != wire.TypeHandshake
}

// passed takes frames that have been passed on through r, of which the last came by a path.
func (w *way) passed(r *Relay, frames [][]byte, from Path) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, framed := range frames {
		if h, ok := sealedHeader(framed); ok && (h.Index != w.index || h.Counter > w.counter) {
			w.from, w.index, w.counter = from, h.Index, h.Counter
			w.entry.Store(r)
		}
	}
}

// changesHop reports whether d is a frame whose way has last taken another entry. It takes no lock.
func (d *datagram) changesHop() bool {
	if d.relay == nil {
		return false
	}
	last := d.relay.way.entry.Load()
	return last != nil && last != d.relay && !d.relay.hop.Laneway()
}

// turnAmongHops returns until when a frame may wait for earlier ones on another hop, or 0 if none is missing.
func (d *datagram) turnAmongHops() mono.Time {
	if !d.changesHop() {
		return 0
	}
	h, ok := sealedHeader(d.body)
	w := d.relay.way
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case !ok || h.Index == w.index && h.Counter <= w.counter+1:
		return 0
	case h.Index != w.index && d.from == w.from: // nothing shows a gap, and only another socket could have filled it
		return d.stamp.Add(hopSkew)
	}
	return d.stamp.Add(rerouteDelay)
}

// overtakenOnAnotherHop is Relay.overtaken for the frames of two entries.
func (d *datagram) overtakenOnAnotherHop() bool {
	if !d.changesHop() {
		return false
	}
	h, ok := sealedHeader(d.body)
	w := d.relay.way
	w.mu.Lock()
	defer w.mu.Unlock()
	return ok && h.Index == w.index && h.Counter < w.counter && d.from != w.from
}
