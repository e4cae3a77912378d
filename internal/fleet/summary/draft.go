package summary

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// maxKinds bounds the rows of a draft. Those that carried least are merged when it is sent.
const maxKinds = 1024

// Kind is what the peers of one Row have in common.
type Kind struct {
	Groups  string
	Network netip.Prefix
}

// NetworkOf returns the part of the underlay that stands for the site of a host with an address.
func NetworkOf(addr netip.Addr) netip.Prefix {
	bits := 48
	if addr = addr.Unmap(); addr.Is4() {
		bits = 16
	}
	network, _ := addr.Prefix(bits) // which suit the address
	return network
}

// Draft is the summary that a host has yet to send. Any goroutine may use it. Its zero value is empty.
type Draft struct {
	mu sync.Mutex
	// It has traffic from first to last, and transfers from firstBusy to lastBusy.
	first, last, firstBusy, lastBusy time.Time
	busy, shortOfCPU                 time.Duration
	rows                             map[rowKey]*draftRow
	// lags is the sum over the busy readings.
	lags     time.Duration
	readings int
	// ongoing says that the last reading had a transfer, and toldOngoing that the last summary said so.
	ongoing, toldOngoing bool
}

type rowKey struct {
	Kind
	outbound bool
}

type draftRow struct {
	Row
	// most is the bytes of the addition that named Peer.
	most uint64
	// queued is the sum of each queue times its bytes, in seconds, and timed that of those bytes.
	queued, timed float64
}

func (d *draftRow) add(more *draftRow) {
	d.Row.add(&more.Row)
	d.queued, d.timed = d.queued+more.queued, d.timed+more.timed
}

// Add takes what has passed one way between the host and a peer, between two readings.
func (d *Draft) Add(kind Kind, r *Row, from, to time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.rows == nil || to.Sub(d.first) > MaxAge-Heartbeat { // no authority would take it
		d.reset()
		d.rows, d.first = map[rowKey]*draftRow{}, from
	}
	d.last = to
	key, peer := rowKey{kind, r.Outbound}, r.Peer
	if d.rows[key] == nil && len(d.rows) >= maxKinds {
		key.Kind, peer = Kind{Groups: "\x00"}, netip.Addr{}
	}
	row := d.rows[key]
	if row == nil {
		row = &draftRow{Row: Row{Outbound: r.Outbound}}
		d.rows[key] = row
	}
	more := draftRow{Row: *r}
	if r.Queue > 0 {
		more.queued, more.timed = r.Queue.Seconds()*float64(r.Bytes), float64(r.Bytes)
	}
	if row.add(&more); r.Bytes >= row.most {
		row.Peer, row.most = peer, r.Bytes
	}
}

// Busy says that the host had a transfer between two readings. It follows the Add of that.
func (d *Draft) Busy(from, to time.Time, shortOfCPU bool, lag time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.busy == 0 {
		d.firstBusy = from
	}
	d.lastBusy, d.busy, d.ongoing = to, d.busy+to.Sub(from), true
	d.lags, d.readings = d.lags+lag, d.readings+1
	if shortOfCPU {
		d.shortOfCPU += to.Sub(from)
	}
}

// Quiet says that a reading had no transfer.
func (d *Draft) Quiet() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ongoing = false
}

func (d *Draft) reset() { d.rows, d.busy, d.shortOfCPU, d.lags, d.readings = nil, 0, 0, 0, 0 }

func (d *Draft) hasNews() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.busy > 0 || d.toldOngoing && !d.ongoing
}

// Take empties the draft. It returns an encoded summary, and when that ends.
func (d *Draft) Take(now time.Time) (encoded []byte, end time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer d.reset()
	d.toldOngoing = d.ongoing
	start, end := d.first, d.last
	if d.busy > 0 {
		start, end = d.firstBusy, d.lastBusy
	}
	if d.rows == nil || now.Sub(start) > MaxAge {
		return nil, now
	}
	rows := slices.SortedFunc(maps.Values(d.rows), func(a, b *draftRow) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), a.Peer.Compare(b.Peer)) })
	for kept := min(len(rows), maxRows-2); ; kept-- {
		s := Summary{Span: end.Sub(start), Busy: d.busy, ShortOfCPU: d.shortOfCPU, Lag: d.lags / time.Duration(max(d.readings, 1)), Ongoing: d.ongoing, Rows: keep(rows, kept)}
		if encoded = s.Append(encoded[:0]); len(encoded) <= MaxSize {
			return encoded, end
		}
	}
}

// keep returns the first n rows, and the sum of the others for each direction.
func keep(all []*draftRow, n int) (rows []Row) {
	rest := map[bool]*draftRow{false: {}, true: {Row: Row{Outbound: true}}}
	for _, r := range all[n:] {
		rest[r.Outbound].add(r)
	}
	for _, r := range append(all[:n:n], rest[false], rest[true]) {
		if r.timed > 0 {
			r.Queue = time.Duration(r.queued / r.timed * float64(time.Second))
		}
		if r.Row != (Row{Outbound: r.Outbound}) {
			rows = append(rows, r.Row)
		}
	}
	return rows
}
