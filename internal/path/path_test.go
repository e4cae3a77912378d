package path_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"laneway/internal/mono"
	"laneway/internal/path"
)

const ms = time.Millisecond

// story is some paths to one peer. It writes down each change of their states.
type story struct {
	now    mono.Time
	probes path.Probes
	budget path.Budget
	names  []string
	paths  map[string]*path.Path
	shown  map[string]string
	out    strings.Builder
}

func (s *story) say(format string, args ...any) {
	fmt.Fprintf(&s.out, "%5d %s\n", s.now.Sub(mono.Start).Milliseconds(), fmt.Sprintf(format, args...))
}

func (s *story) look() {
	s.probes.Expire(s.now)
	for _, name := range s.names {
		p := s.paths[name]
		state := p.State(s.now).String()
		if fault, _ := p.Fault(); p.State(s.now) == path.Failed {
			state += fmt.Sprintf(" for %v: %s", p.Deadline().Sub(s.failedAt(p)), fault)
		} else if p.LossSuspected() {
			state += ", and suspected of loss"
		}
		if state != s.shown[name] {
			s.shown[name] = state
			s.say("%s is %s", name, state)
		}
	}
}

func (s *story) failedAt(p *path.Path) mono.Time {
	_, at := p.Fault()
	return at
}

func (s *story) wait(d time.Duration) {
	for range d / ms {
		s.now = s.now.Add(ms)
		s.look()
	}
}

// round probes each of the paths in turn, and answers after rtt all but those marked with a minus. A star marks full size.
func (s *story) round(names []string, rtt time.Duration) {
	var answered []uint32
	for _, name := range names {
		if !strings.HasPrefix(name, "-") {
			answered = append(answered, s.probes.NextID())
		}
		probe := path.Probe{Path: s.paths[strings.Trim(name, "-*")], Sent: s.now, Left: s.now}
		if strings.HasSuffix(name, "*") {
			probe.Size, probe.Long = 1300, true
		}
		s.probes.Add(probe)
	}
	s.wait(rtt)
	for _, id := range answered {
		s.probes.Answer(id, 0, s.now, s.now)
	}
	s.look()
}

func (s *story) play(t *testing.T, d *datadriven.TestData) {
	var words []string
	for _, arg := range d.CmdArgs {
		if len(arg.Vals) == 0 {
			words = append(words, arg.Key)
		}
	}
	span, rtt, every, times, size := 0*ms, 10*ms, 0*ms, 1, 0
	for key, value := range map[string]any{"for": &span, "rtt": &rtt, "every": &every, "times": &times, "size": &size} {
		d.MaybeScanArgs(t, key, value)
	}
	switch d.Cmd {
	case "paths":
		for _, name := range words {
			s.names, s.paths[name], s.shown[name] = append(s.names, name), &path.Path{InUse: name == words[0]}, "unvalidated"
		}
	case "probe":
		for range times {
			for line := range strings.Lines(d.Input) {
				s.round(strings.Fields(line), rtt)
				s.wait(every - rtt)
			}
		}
	case "answer": // the probe sent so many before the next
		s.probes.Answer(s.probes.NextID()-uint32(times), 0, s.now, s.now)
	case "send":
		s.paths[words[0]].Sent(s.now)
	case "ack":
		s.paths[words[0]].Acked()
	case "suspect":
		s.paths[words[0]].SuspectLoss(0)
	case "show":
		p := s.paths[words[0]]
		s.say("%s has a timeout of %v; validated %v, sound %v", words[0], p.RTT.PTO().Round(ms), p.Validated != 0, p.Stable(s.now))
	case "search":
		var search path.Search
		for range times {
			s.now = max(s.now, search.Due(rtt))
			round, _ := search.Step(rtt, s.now)
			s.say("%d others for %s, overdue %v", round.Others, priorities[round.Priority], round.Overdue)
		}
	case "spend":
		n := 0
		for s.budget.Spend(path.Priority(slices.Index(priorities, words[0])), 1, size, s.now) {
			n++
		}
		s.say("%d probes for %s", n, words[0])
	case "answered":
		for range times {
			s.budget.Answered(size)
		}
	case "delivered":
		s.budget.Delivered(uint64(size))
	case "wait":
	default:
		d.Fatalf(t, "unknown command")
	}
	s.look()
	s.wait(span)
}

var priorities = []string{path.Failover: "failover", path.Handshake: "handshake", path.Optimise: "optimise"}

// TestTranscripts plays the files in testdata/paths. Rewrite them with -rewrite, and read the difference. Times are in
// milliseconds. The first of the paths is in use. Each command may end with for=DURATION, which then passes.
//
//	paths NAME...
//	probe [rtt=10ms] [every=20ms] [times=N], with a line for each round
//	answer times=N
//	(send|ack|suspect|show) NAME
//	search rtt=TIMEOUT times=N
//	spend (failover|handshake|optimise) [size=BYTES]
//	(answered times=N|delivered size=BYTES)
//	wait
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/paths", func(t *testing.T, file string) {
		s := newStory()
		datadriven.RunTest(t, file, func(t *testing.T, d *datadriven.TestData) string {
			s.out.Reset()
			s.play(t, d)
			return s.out.String()
		})
	})
}

func TestWorstFailoverIsWithinThePromise(t *testing.T) {
	for _, c := range []struct {
		fault path.Fault
		pto   time.Duration
		round int
	}{
		// The first round may find a way at any timeout, the first three at a round trip of 400 ms, and all six at 100 ms.
		{path.Silent, path.MaxPTO, 0},
		{path.Silent, 500 * ms, 2},
		{path.Silent, 150 * ms, 5},
		// A path that still answers takes longer to judge. These are round trips of 160 and 100 ms.
		{path.Narrow, 200 * ms, 0},
		{path.Narrow, 150 * ms, 2},
		{path.Lossy, 200 * ms, 0},
		{path.Lossy, 150 * ms, 2},
	} {
		if worst := path.WorstFailover(c.fault, c.pto, c.round); worst >= 3*time.Second {
			t.Errorf("when %s, with a timeout of %v, round %d ends a failover after %v", c.fault, c.pto, c.round, worst)
		}
	}
}
