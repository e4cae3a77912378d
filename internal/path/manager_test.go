package path_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"laneway/internal/mono"
	"laneway/internal/path"
)

const (
	fullSize  = 1300
	roundTrip = 4 * ms
)

// peer is the far end of some numbered paths, and a transport that does what a Manager says. The base always has data to send.
type peer struct {
	story
	manager path.Manager
	pool    []*path.Path
	drawn   int
	lanes   []*path.Path
	// drops holds what each path loses: "all", "long" or "third". Nothing is answered before thaw.
	drops   map[*path.Path]string
	carried map[*path.Path]int
	thaw    mono.Time
	answers []answer
	passed  mono.Time
	phase   path.Phase
	// idle keeps the Manager from knowing of any data that waits for lanes.
	idle bool
}

type answer struct {
	at mono.Time
	do func()
}

func newPeer() *peer {
	p := &peer{story: story{now: mono.Start}, drops: map[*path.Path]string{}, carried: map[*path.Path]int{}}
	p.manager.Record = new(path.Record)
	for range 64 {
		p.pool = append(p.pool, &path.Path{})
		for range 20 {
			p.pool[len(p.pool)-1].RTT.Sample(roundTrip)
		}
	}
	p.lanes, p.pool[0].InUse = []*path.Path{p.pool[0]}, true
	return p
}

func (p *peer) Draw(n int, _ path.Need, now mono.Time) (paths []*path.Path) {
	for i := 0; i < len(p.pool) && len(paths) < n; i++ {
		if p.drawn++; !p.pool[p.drawn%len(p.pool)].InUse && p.pool[p.drawn%len(p.pool)].State(now) != path.Failed {
			paths = append(paths, p.pool[p.drawn%len(p.pool)])
		}
	}
	return paths
}

func (p *peer) Allows(int, *path.Path, mono.Time) bool { return true }

// carry calls arrived after a round trip, unless the path loses the datagram.
func (p *peer) carry(on *path.Path, size int, arrived func()) {
	p.carried[on]++
	if drop := p.drops[on]; drop != "all" && (drop != "long" || size == 0) && (drop != "third" || p.carried[on]%3 != 0) {
		p.answers = append(p.answers, answer{max(p.now, p.thaw).Add(roundTrip), arrived})
	}
}

func (p *peer) send(on *path.Path, size int) {
	id, sent := p.manager.NextID(), p.now
	p.manager.Add(path.Probe{Path: on, Sent: sent, Left: sent, Size: size, Long: size == fullSize})
	p.carry(on, size, func() {
		if p.manager.Answer(id, p.now.Sub(sent)-roundTrip, p.now, p.now); size == fullSize {
			p.passed = sent
		}
	})
}

// act carries out a Step's actions, and writes them down.
func (p *peer) act(actions []path.Action) {
	var probes []string
	for _, a := range actions {
		switch a.Kind {
		case path.Send, path.Seek:
			p.send(a.Path, a.Size)
			probes = append(probes, strconv.Itoa(slices.Index(p.pool, a.Path))+strings.Repeat("*", a.Size/fullSize))
		case path.Move:
			if from := p.lanes[a.Lane]; from != nil {
				from.Leave()
			}
			p.lanes[a.Lane], a.Path.InUse = a.Path, true
			p.say("lane %d moves to %d", a.Lane, slices.Index(p.pool, a.Path))
		case path.Recovered, path.GiveUp, path.Dead, path.Slow:
			p.say("lane %d: %s", a.Lane, map[path.Kind]string{
				path.Recovered: "its path works after all", path.GiveUp: "the search ends", path.Dead: "the path that it left is dead", path.Slow: "the path that it left was slow",
			}[a.Kind])
		case path.Measure:
			p.say("the MTU is suspect")
		case path.Unreachable:
			p.say("unreachable")
		case path.SearchBegan, path.Answering:
		}
	}
	if len(probes) > 20 {
		p.say("probes %s, and %d more", strings.Join(probes[:10], " "), len(probes)-10)
	} else if len(probes) > 0 {
		p.say("probes %s", strings.Join(probes, " "))
	}
}

func (p *peer) run(d time.Duration) {
	for range d / ms {
		p.now = p.now.Add(ms)
		for len(p.answers) > 0 && p.answers[0].at <= p.now {
			p.answers[0].do()
			p.answers = p.answers[1:]
		}
		base := p.lanes[0]
		if p.now.Sub(mono.Start)%path.ReportInterval == 0 {
			base.Sent(p.now)
			p.carry(base, 0, func() { base.Acked(); p.manager.Delivered = p.now })
			if base.LossSuspected() {
				p.send(base, 0)
			}
		}
		p.manager.Expire(p.now)
		for next := p.now; next <= p.now; {
			var actions []path.Action
			view := path.View{
				Source: p, Budget: &p.budget, Lanes: p.lanes, Wanted: len(p.lanes) - 1, Hurry: true,
				Timeout: base.RTT.PTO(), Size: fullSize, Passed: p.passed, Spoke: p.now,
			}
			if p.idle {
				view.Hurry, view.Spoke = false, 0
			}
			actions, next = p.manager.Step(view, p.now)
			if p.act(actions); p.manager.Phase() != p.phase {
				p.phase = p.manager.Phase()
				p.say("[%v]", p.phase)
			}
		}
	}
}

// TestManagerTranscripts plays the files in testdata/manager. Rewrite them with -rewrite, and read the difference. Times are in
// milliseconds. There are 64 paths with a round trip of 4 ms, the base begins on 0, and a star marks a full-size probe.
// Each command ends with for=DURATION, which then passes.
//
//	drop (all|long|third|none) (PATH|FIRST-LAST)...
//	suspect
//	pause length=DURATION
//	urge
//	open lanes=N
func TestManagerTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/manager", func(t *testing.T, file string) {
		p := newPeer()
		datadriven.RunTest(t, file, func(t *testing.T, d *datadriven.TestData) string {
			p.out.Reset()
			var span time.Duration
			d.ScanArgs(t, "for", &span)
			p.play(t, d)
			p.run(span)
			return p.out.String()
		})
	})
}

func (p *peer) play(t *testing.T, d *datadriven.TestData) {
	switch d.Cmd {
	case "drop":
		for _, arg := range d.CmdArgs[1 : len(d.CmdArgs)-1] {
			var first, last int
			if n, _ := fmt.Sscanf(arg.Key, "%d-%d", &first, &last); n == 1 {
				last = first
			}
			for _, on := range p.pool[first : last+1] {
				p.drops[on] = d.CmdArgs[0].Key
			}
		}
	case "suspect":
		p.lanes[0].SuspectLoss(0.3)
	case "pause":
		var length time.Duration
		d.ScanArgs(t, "length", &length)
		p.thaw = p.now.Add(length)
	case "urge":
		p.manager.Urged = p.now
	case "open":
		var n int
		d.ScanArgs(t, "lanes", &n)
		p.lanes = append(p.lanes, make([]*path.Path, n)...)
	default:
		d.Fatalf(t, "unknown command")
	}
}

// A peer that is short of CPU may leave one socket unread for seconds, while it answers on another.
func TestSlowPeersOtherPortDoesNotProveAPathDead(t *testing.T) {
	for _, c := range []struct{ otherPort, slow, waits bool }{{true, true, true}, {true, false, false}, {false, true, false}} {
		p := newPeer()
		if p.drops[p.pool[0]] = "all"; c.otherPort {
			p.pool[0].Route.Addr = netip.MustParseAddrPort("192.0.2.1:4242")
		}
		if p.run(200 * ms); c.slow { // which shows only after the move
			p.manager.Held = p.now
		}
		p.run(path.MaxQueue - 200*ms)
		if waits := p.manager.Phase() == path.Moved; waits != c.waits {
			t.Errorf("%+v:\n%s", c, &p.out)
		}
		if p.run(time.Second); !strings.Contains(p.out.String(), "is dead") {
			t.Errorf("%+v: no verdict came:\n%s", c, &p.out)
		}
	}
}
