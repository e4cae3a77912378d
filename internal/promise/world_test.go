package promise

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"laneway/internal/bound"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
)

// world is two hosts with one connection, on a virtual clock.
type world struct {
	testing.TB
	rand  *rand.Rand
	now   mono.Time
	delay time.Duration // each way
	rate  int           // bytes in a millisecond
	hosts [2]*host
}

// host is a kernel, a daemon, and the stream that leaves it.
type host struct {
	*world
	peer   *host
	tcp    *tcp
	calls  bool
	table  *Table
	ledger []byte
	on     bool
	memory int
	due    mono.Time
	proven mono.Instant

	// yielded is the device's queue, waiting the stream's, and flying what is on the path.
	yielded, waiting [][]byte
	flying           []flight
	backlog, tokens  int
	asked            int // for room
	// reads is what its program takes in a millisecond, from readsFrom on.
	reads     int
	readsFrom mono.Time
	// These are the shares of packets that are lost: on the way into its kernel, out of it, and to its peer.
	kernelLoss, deviceLoss, pathLoss float64
	// widest, unless 0, is the most payload that one packet on its path may have.
	widest int
	// Its path loses everything until cutUntil, and its packets join no stream until plainUntil.
	cutUntil, plainUntil mono.Time
}

type flight struct {
	raw []byte
	at  mono.Time
}

// newWorld has the first host call the second. Each sends so many bytes, and closes.
func newWorld(t testing.TB, seed uint64, sizes ...int) *world {
	w := &world{TB: t, rand: rand.New(rand.NewPCG(seed, 1)), now: mono.Start, delay: 20 * time.Millisecond, rate: 100 << 10}
	a, b := netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")
	if w.rand.IntN(2) == 0 {
		a, b = netip.MustParseAddr("fd00::1"), netip.MustParseAddr("fd00::2")
	}
	flow := packet.Flow{Src: a.As16(), Dst: b.As16(), SrcPort: 40000, DstPort: 2049, Proto: packet.TCP, V6: a.Is6()}
	stamps, sacks := w.rand.IntN(4) > 0, w.rand.IntN(4) > 0
	for i := range w.hosts {
		h := &host{world: w, calls: i == 0, ledger: make([]byte, LedgerLen), on: true, memory: MaxBytes, reads: 1 << 30}
		first := seq(w.rand.Uint32())
		if w.rand.IntN(2) == 0 {
			first = seq(-w.rand.IntN(sizes[i] + 1))
		}
		h.tcp = &tcp{host: h, flow: flow, scale: uint8(5 + w.rand.IntN(4)), stamps: stamps, sacks: sacks, buffer: 128 << 10, size: sizes[i], first: first, resent: first, cwnd: 10 * mss}
		h.start()
		w.hosts[i], flow = h, flow.Reverse()
	}
	for i, h := range w.hosts {
		h.peer = w.hosts[1-i]
		h.tcp.peerScale = h.peer.tcp.scale
	}
	return w
}

// start replaces the daemon, with all that it had queued.
func (h *host) start() {
	h.yielded, h.waiting, h.backlog, h.due = nil, nil, 0, mono.Never
	h.table = New(Options{
		Addrs:     []netip.Addr{h.tcp.flow.SrcAddr()},
		NewDevice: func() Device { return h.tcp },
		Scales: func(_, _ netip.AddrPort) (own, far uint8, ok bool) {
			return h.tcp.scale, h.tcp.peerScale, h.tcp.established && !h.tcp.dead
		},
		Limit:     func(own int) int { return min(own, h.memory) },
		Overflows: new(bound.Counts),
		Alarm:     func(at mono.Time) { h.due = min(h.due, at) },
	})
	h.table.OpenLedger(h.ledger, h.now)
	h.table.Switch(h.on)
}

func (h *host) Room(mono.Time) (int, bool) {
	h.asked++
	return max(0, 48<<10+10*h.rate-h.backlog), h.now >= h.plainUntil
}

func (h *host) send(raw []byte) {
	way := Way{Streams: true, Proven: &h.proven}
	if h.now >= h.plainUntil {
		way.Queue, way.Guard = h, new(sync.Mutex)
	}
	if !h.table.Active() || h.table.Leave(raw, way, h.now) {
		h.waiting, h.backlog = append(h.waiting, raw), h.backlog+len(raw)
	}
}

func (h *host) sendAll(_ *packet.Flow, from Source) {
	buf := make([]byte, offload.HeaderLen+offload.MaxPacket)
	for n, _ := from.Read(buf); n > 0; n, _ = from.Read(buf) {
		h.send(slices.Clone(buf[:n]))
	}
}

// step is one millisecond.
func (h *host) step() {
	for ; len(h.peer.flying) > 0 && h.peer.flying[0].at <= h.now; h.peer.flying = h.peer.flying[1:] {
		raw := h.peer.flying[0].raw
		parts := [][]byte{raw[:offload.HeaderLen], raw[offload.HeaderLen:]}
		if half := len(raw) / 2; half > 200 {
			parts = [][]byte{raw[:half], raw[half:]}
		}
		_ = h.table.Deliver(parts, h.tcp, h.now) // which never fails
	}
	if h.due <= h.now {
		h.due = mono.Never
		h.due = min(h.table.Expire(h.now, h.sendAll), h.due)
	}
	reads := 0
	if h.now >= h.readsFrom {
		reads = h.reads
	}
	for h.tcp.step(reads); len(h.yielded) > 0; h.tcp.step(0) {
		raw := h.yielded[0]
		if h.yielded = h.yielded[1:]; h.rand.Float64() >= h.deviceLoss {
			h.send(raw)
		}
	}
	for h.tokens = min(h.tokens, 0) + h.rate; h.tokens > 0 && len(h.waiting) > 0; h.waiting = h.waiting[1:] {
		raw := h.waiting[0]
		h.tokens, h.backlog = h.tokens-len(raw), h.backlog-len(raw)
		var s segment
		if s.parse(raw, nil); h.widest != 0 && min(s.size, s.length) > h.widest {
			continue
		}
		if h.now >= h.cutUntil && h.rand.Float64() >= h.pathLoss {
			h.flying = append(h.flying, flight{raw, h.now.Add(h.delay)})
		}
	}
	if h.now.Sub(mono.Start)%(2*time.Second) == 0 {
		h.table.Sweep(h.now)
	}
}

// runUntil returns how long it took, and fails if that is more than a limit.
func (w *world) runUntil(limit time.Duration, done func() bool) time.Duration {
	w.Helper()
	began := w.now
	for ; !done(); w.now = w.now.Add(time.Millisecond) {
		if w.now.Sub(began) > limit {
			for _, h := range w.hosts {
				t := h.tcp
				w.Logf("sent %d of %d, acknowledged %d, window %d, received %d, dead %v, %+v", t.next.minus(t.first), t.size, t.una.minus(t.first), t.peerEdge.minus(t.una), t.received(), t.dead, h.table.Stats())
			}
			w.Fatalf("not done after %v", limit)
		}
		for _, h := range w.hosts {
			h.step()
			if h.tcp.gotFIN && h.tcp.received() != h.peer.tcp.size {
				w.Fatalf("a clean end after %d of %d bytes", h.tcp.received(), h.peer.tcp.size)
			}
		}
	}
	return w.now.Sub(began)
}

func (w *world) run(d time.Duration) {
	until := w.now.Add(d)
	w.runUntil(d, func() bool { return w.now >= until })
}

func (h *host) closed() bool  { return h.tcp.gotFIN && h.tcp.finAcked() }
func (w *world) closed() bool { return w.hosts[0].closed() && w.hosts[1].closed() }

// over reports whether neither program is left waiting.
func (w *world) over() bool {
	return !slices.ContainsFunc(w.hosts[:], func(h *host) bool { return !h.closed() && !h.tcp.dead })
}

// checkForgotten waits for the tables to give everything back.
func (w *world) checkForgotten() {
	w.Helper()
	for _, h := range w.hosts {
		h.on = false
		h.table.Switch(false)
	}
	w.runUntil(orphanTime+2*brokenTries*brokenPeriod, func() bool { return !w.hosts[0].table.Active() && !w.hosts[1].table.Active() })
	for _, h := range w.hosts {
		if s := h.table.Stats(); s.Debtors+s.Kept+s.Held != 0 || len(new(ledger).open(slices.Clone(h.ledger))) != 0 {
			w.Errorf("something is left: %+v", s)
		}
	}
}
