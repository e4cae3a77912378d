package compat_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"time"

	"laneway/internal/compat"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/timer"
)

const (
	ms    = time.Millisecond
	ports = 129
)

var (
	remote = netip.MustParseAddrPort("192.0.2.1:4242")
	// backup is our address on a second link, whose ports the rig numbers after those of the first.
	backup = netip.MustParseAddr("203.0.113.1")
	// links holds our address on each link. The first is left to the kernel.
	links = []netip.Addr{{}, backup, netip.MustParseAddr("203.0.113.129")}
)

func linkOf(route plane.Path) int { return max(0, slices.Index(links, route.Local)) }

// way is one direction of one port's path.
type way struct {
	loss    float64
	maxSize int
	queue   time.Duration
}

// rig joins a Monitor to a model of Nebula, which answers, roams and refuses to roam back as the real one does.
type rig struct {
	watch  *compat.Monitor
	record path.Record
	view   compat.View
	now    mono.Time
	timers timer.Queue
	step   *timer.Timer
	asleep bool
	rand   *rand.Rand

	rtt       time.Duration
	out, back map[int]way
	// port is where our data leaves from.
	port int
	// local is the address that the kernel says Nebula's datagrams came to.
	local netip.Addr
	// source, if set, is the address that they come from.
	source netip.AddrPort

	// These are Nebula's. It is deaf if it sends no recv_error, and overflow is the share of datagrams that its socket drops.
	remote, previous int
	roamed           mono.Time
	counter, highest uint32
	deaf             bool
	overflow         float64

	// intake is the limit on what Nebula sends, or 0.
	intake float64
	// moves counts those that the peer has followed, and failovers all that were forced.
	moves, failovers int
	lines            []line
}

// line is a run of like events.
type line struct {
	first, last mono.Time
	text        string
	count       int
}

func newRig(rtt time.Duration) *rig {
	r := &rig{now: mono.Start, rtt: rtt, out: map[int]way{}, back: map[int]way{}, rand: rand.New(rand.NewPCG(1, 1)), asleep: true}
	r.watch = compat.NewMonitor(&r.record, plane.Path{Addr: remote}, rtt, 1<<20, rand.New(rand.NewPCG(2, 2)))
	r.view = compat.View{
		Ports: ports, AcceptsRecvErrors: true, Budget: new(path.Budget), Cost: linkOf,
		Pairs: func(bool) []plane.Path { return nil }, Cheaper: func(p plane.Path) plane.Path { return p }, Hops: func(plane.Path, bool) []int { return nil },
	}
	r.step = r.timers.New(func(mono.Time) { r.act() })
	return r
}

func (r *rig) run(d time.Duration) {
	end := r.now.Add(d)
	for r.timers.Deadline() <= end {
		r.now = max(r.now, r.timers.Deadline())
		r.timers.Run(r.now)
	}
	r.now = end
}

func (r *rig) after(d time.Duration, do func()) {
	r.timers.New(func(mono.Time) { do() }).Set(r.now.Add(d))
}

func (r *rig) cross(w way, size int, arrive func()) {
	if r.rand.Float64() >= w.loss && (w.maxSize == 0 || size <= w.maxSize) {
		r.after(r.rtt/2+w.queue, arrive)
	}
}

// seal sends Nebula an authentic datagram.
func (r *rig) seal(port, size int, then func()) {
	r.cross(r.out[port], size, func() {
		if r.rand.Float64() < r.overflow {
			return
		}
		if port != r.remote && (port != r.previous || r.now.Sub(r.roamed) >= compat.RoamBack) {
			r.remote, r.previous, r.roamed = port, r.remote, r.now
			r.note("  Nebula roams to port %d", port)
		}
		then()
	})
}

// answer has Nebula send an authentic datagram.
func (r *rig) answer(size int, then func(from plane.Path)) {
	r.counter++
	port, counter := r.remote, r.counter
	r.cross(r.back[port], size, func() {
		r.view.Came, r.highest = r.view.Came+1, max(r.highest, counter)
		r.view.Lost = r.highest - r.view.Came
		from := plane.Path{Port: port % ports, Addr: cmp.Or(r.source, remote), Local: r.local}
		if port >= ports {
			from.Local = links[port/ports]
		}
		then(from)
	})
}

// send sends one datagram of data, which Nebula's host may echo.
func (r *rig) send(size int, echo bool) {
	if r.view.DataSpoke = r.now; size >= 1000 {
		r.view.LongSent, r.view.Longest = r.view.LongSent+1, size
	}
	r.seal(r.port, size, func() {
		if echo {
			r.receive(size)
		}
	})
	r.stir()
}

func (r *rig) receive(size int) {
	r.answer(size, func(plane.Path) {
		if r.view.DataHeard = r.now; size >= 1000 {
			r.view.LongCame++
		}
		r.stir()
	})
}

func (r *rig) stir() {
	if r.view.Datagrams++; r.asleep {
		r.act()
	}
}

func (r *rig) act() {
	plan := r.watch.Step(r.view, r.now)
	r.asleep = plan.Sleep
	r.step.Set(plan.Next)
	for _, a := range plan.Actions {
		switch port := a.Route.Port + ports*linkOf(a.Route); a.Kind {
		case compat.Test:
			r.note("test from port %d", port)
			r.seal(port, 0, func() {
				counter := uint64(r.counter) + 1
				r.answer(0, func(from plane.Path) { r.watch.Replied(a.Label, counter, from, r.now); r.act() })
			})
		case compat.Probe:
			r.note("probe of %d bytes from port %d", a.Size, port)
			r.cross(r.out[port], a.Size, func() {
				if !r.deaf {
					r.cross(r.back[port], 0, func() { r.watch.ProbeAnswered(a.Index, r.view.Budget, r.now); r.act() })
				}
			})
		case compat.Drain:
			r.note("DRAIN")
		case compat.Move:
			r.port = port
			r.note("MOVE to port %d", port)
		case compat.FailOver:
			r.port = port
			r.failovers++
			r.note("FAIL OVER to port %d", port)
		case compat.Moved:
			r.moves++
			r.note("MOVED from port %d: %q", port, a.Fault)
		case compat.Overdue:
			r.note("OVERDUE")
		case compat.Pace:
			r.view.Pacing.Rate = a.Rate
		case compat.Intake:
			r.intake = a.Rate
		case compat.Proved:
		}
	}
}

func (r *rig) note(format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	if n := len(r.lines) - 1; n >= 0 && r.lines[n].text == text {
		r.lines[n].last = r.now
		r.lines[n].count++
		return
	}
	r.lines = append(r.lines, line{r.now, r.now, text, 1})
}

// transcript returns the events since the last call that contain some text, in milliseconds since a time.
func (r *rig) transcript(since mono.Time, only string) string {
	var b strings.Builder
	for _, l := range r.lines {
		if !strings.Contains(l.text, only) {
			continue
		}
		if fmt.Fprintf(&b, "%5d %s", l.first.Sub(since)/ms, l.text); l.count > 1 {
			fmt.Fprintf(&b, ", %d times until %d", l.count, l.last.Sub(since)/ms)
		}
		b.WriteByte('\n')
	}
	r.lines = nil
	return b.String()
}
