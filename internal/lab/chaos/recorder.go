package chaos

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// Recorder keeps the Ledger of some hosts, from taps on their TUN devices.
type Recorder struct {
	start time.Time
	// exactEvery is the share, as one in so many, of TCP connections whose whole header is matched.
	// The others' ledgers stay small, even if the two ends are on different machines.
	exactEvery uint16
	stop       func()

	mu       sync.Mutex
	until    time.Duration // later deliveries are left out; 0 until it is known
	ledger   Ledger
	balances balances
	orders   segmentOrders // empty unless every connection is matched exactly, which needs both its ends here
	// The connections that are not matched exactly have their repeats booked too.
	sentRepeats, deliveredRepeats repeats
	// For each server of a real client: the times at which a client's kernel sent a SYN, and acknowledged more data.
	calls, progress map[netip.AddrPort][]time.Duration
	acked           map[[2]netip.AddrPort]uint32
	// resets holds those at which it was told that the server had lost the connection from newest, which has had no data yet.
	resets map[netip.AddrPort][]time.Duration
	newest map[netip.AddrPort]netip.AddrPort
}

func newRecorder(start time.Time, exactEvery uint16) *Recorder {
	return &Recorder{
		start: start, exactEvery: exactEvery, balances: balances{}, orders: segmentOrders{},
		calls: map[netip.AddrPort][]time.Duration{}, progress: map[netip.AddrPort][]time.Duration{}, acked: map[[2]netip.AddrPort]uint32{},
		resets: map[netip.AddrPort][]time.Duration{}, newest: map[netip.AddrPort]netip.AddrPort{},
	}
}

// StartRecorder taps the machines, which must have sent nothing yet. The caller must call Stop.
func StartRecorder(start time.Time, machines []lab.Machine, exactEvery uint16) (*Recorder, error) {
	r, taps := newRecorder(start, exactEvery), make([]*lab.Tap, len(machines))
	for i, m := range machines {
		var err error
		if taps[i], err = m.Tap(); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		for more := true; more; {
			more = traffic.Sleep(ctx, 50*time.Millisecond)
			r.mu.Lock()
			for _, tap := range taps {
				r.ledger.Missed = !tap.Read(r.see) || r.ledger.Missed
			}
			r.mu.Unlock()
		}
	})
	r.stop = func() { cancel(); wg.Wait() }
	return r, nil
}

// EndDeliveries leaves out all that is delivered from now on. What is sent counts until Stop, so
// that the sender of each delivery was still being recorded, wherever it is.
func (r *Recorder) EndDeliveries() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.until == 0 {
		r.until = time.Since(r.start)
	}
}

// Stop ends the recording. It may be called again.
func (r *Recorder) Stop() Ledger {
	r.EndDeliveries()
	r.stop()
	return r.result()
}

func (r *Recorder) result() Ledger {
	r.ledger.Entries = slices.Collect(maps.Values(r.balances))
	return r.ledger
}

func (r *Recorder) see(when time.Time, sent bool, headers []byte, length int) {
	p, at := parseInner(headers, length), when.Sub(r.start)
	switch {
	case p.routersError():
	case sent:
		r.book(p, &r.sentRepeats, 1, at)
		r.noteProgress(&p, at)
	case r.until == 0 || at < r.until:
		r.book(p, &r.deliveredRepeats, -1, at)
		r.ledger.Delivered++
		if p.Flags == flagRST && r.newest[p.Src] == p.Dst {
			r.resets[p.Src] = append(r.resets[p.Src], at)
		}
	}
}

func (r *Recorder) book(p inner, before *repeats, sign int64, at time.Duration) {
	if p.Data && r.exactEvery == 1 {
		r.orders.see(p, sign > 0, at)
	}
	if p.Proto == unix.IPPROTO_TCP && (p.Src.Port()+p.Dst.Port())/2%r.exactEvery != 0 { // Linux connects from even ports
		if p.Flags&(flagSYN|flagRST) == 0 { // which can be sent twice alike, at any distance
			for _, part := range before.see(p, at) {
				r.balances.enter(&part, sign, at)
			}
		}
		p.Rest = 0
	}
	r.balances.enter(&p, sign, at)
}

func (r *Recorder) noteProgress(p *inner, at time.Duration) {
	if p.Proto != unix.IPPROTO_TCP || !servesRealClient(p.Dst.Port()) {
		return
	}
	connection := [2]netip.AddrPort{p.Src, p.Dst}
	if p.Flags&flagACK == 0 {
		r.calls[p.Dst], r.newest[p.Dst] = append(r.calls[p.Dst], at), p.Src
		delete(r.acked, connection)
		return
	}
	acked, open := r.acked[connection]
	if open && int32(p.ack-acked) <= 0 {
		return
	}
	if r.acked[connection] = p.ack; open && r.newest[p.Dst] == p.Src {
		delete(r.newest, p.Dst)
	}
	if times := r.progress[p.Dst]; open && (len(times) == 0 || at-times[len(times)-1] > 10*time.Millisecond) {
		r.progress[p.Dst] = append(times, at)
	}
}

// untilReset ends a real client's run at the reset of a half-open connection, if no data followed. iperf3 does not notice that, and waits for ever.
func (r *Recorder) untilReset(server netip.AddrPort, run Span) Span {
	for _, reset := range r.resets[server] {
		if reset > run.First && !slices.ContainsFunc(r.progress[server], func(at time.Duration) bool { return at >= reset && at < run.Last }) {
			run.Last = min(run.Last, reset)
		}
	}
	return run
}

// gaps returns the waits for data in one run of a real client, from when the program first called.
func (r *Recorder) gaps(server netip.AddrPort, run Span) (gaps traffic.Gaps) {
	times := r.progress[server]
	first, _ := slices.BinarySearch(times, run.First)
	last, _ := slices.BinarySearch(times, run.Last)
	previous, calls := run.First, r.calls[server]
	if i, _ := slices.BinarySearch(calls, run.First); i < len(calls) && calls[i] < run.Last {
		previous = calls[i]
	}
	for _, at := range append(slices.Clone(times[first:last]), run.Last) {
		gap := traffic.Gap{At: previous - run.First, Length: at - previous}
		if previous = at; gap.Length > gaps.Longest.Length {
			gaps.Longest = gap
		}
		if gap.Length >= 2*traffic.Tick {
			gaps.Long = append(gaps.Long, gap)
		}
	}
	return gaps
}
