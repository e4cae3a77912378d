package sim_test

import (
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
)

const (
	rto    = 205 * ms
	synRTO = second
	// tcpTarget allows TCP's second retry, and no more.
	tcpTarget = 700 * ms
)

// streams starts two transfers and a slow stream each way, and returns their acknowledgements.
func (s scene) streams(a, b *sim.Host) (acks []*sim.Flow) {
	a.Config.Lanes.Open = config.OpenOnDemand
	s.startAll()
	s.resume(second, []*sim.Flow{s.AddFlow(a, b, time.Hour, 100)})
	for _, gap := range []time.Duration{2 * ms, 2 * ms, 30 * ms} {
		acks = append(acks, s.AddStream(a, b, gap, rto).Acks(), s.AddStream(b, a, gap, rto).Acks())
	}
	s.run(second + s.upTo(second))
	for _, f := range acks {
		f.Stall()
	}
	return acks
}

func (s scene) upTo(d time.Duration) time.Duration { return time.Duration(s.Rand.Int64N(int64(d))) }

// flap takes links down for 700 ms of every second, which is in step with a SYN's retries.
func (s scene) flap(links ...*sim.Link) {
	set := func(dead bool) {
		for _, l := range links {
			l.Dead = dead
		}
	}
	set(true)
	s.After(700*ms, func() { set(false) })
	s.After(second, func() { s.flap(links...) })
}

// tempting makes two links the quickest, so that the search favours them.
func (s scene) tempting() (first, other *sim.Link) {
	s.Net.SetAll(sim.Link{Delay: 3 * ms / 2})
	first, other = &s.Net.Links[0], &s.Net.Links[1]
	first.Delay, other.Delay = ms/10, ms/10
	return first, other
}

func TestTCPResumesByItsSecondRetry(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		acks := s.streams(a, b)
		out, back := s.links(a, b)
		[]*sim.Link{out, back}[s.Rand.IntN(2)].Dead = true
		s.run(4 * second)
		s.stallsAtMost(tcpTarget, acks)
	})
}

func TestTCPIsNotLedBackToABadPath(t *testing.T) {
	for name, spoil := range map[string]func(s scene, first, other *sim.Link){
		"flapping":     func(s scene, first, _ *sim.Link) { s.flap(first) },
		"two flapping": func(s scene, first, other *sim.Link) { s.flap(first); s.run(4*second + s.upTo(second)); s.flap(other) },
		"flapping, then dead": func(s scene, first, other *sim.Link) {
			s.flap(first)
			s.run(4*second + s.upTo(second))
			other.Dead = true
		},
		"flapping, then lossy": func(s scene, first, other *sim.Link) {
			s.flap(first)
			s.run(4*second + s.upTo(second))
			other.Loss = 0.3
		},
		"small packets only": func(_ scene, first, _ *sim.Link) { first.MaxSize = 600 },
	} {
		t.Run(name, func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				first, other := s.tempting()
				acks := s.streams(a, b)
				spoil(s, first, other)
				s.run(8 * second)
				s.stallsAtMost(promise/2, acks)
			})
		})
	}
}

func TestPauseDoesNotSlowTheNextFailover(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		acks := s.streams(a, b)
		pause := 300*ms + s.upTo(2*second)
		b.Pause(pause)
		s.run(pause + second + s.upTo(2*second))
		for _, f := range acks {
			f.Stall()
		}
		out, back := s.links(a, b)
		out.Dead, back.Dead = true, true
		s.run(4 * second)
		s.stallsAtMost(tcpTarget, acks)
	})
}

func TestSYNGetsPastAFlappingPath(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		a.Config.Lanes.Open = config.OpenOnDemand
		s.startAll()
		s.resume(second, []*sim.Flow{s.AddFlow(a, b, time.Hour, 100)})
		s.run(10 * second)
		out, back := s.links(a, b)
		if s.Rand.IntN(2) == 0 {
			out, back = back, out
		}
		back.Dead = s.Rand.IntN(2) == 0
		s.flap(out)
		s.run(s.upTo(second))
		s.resume(promise-100*ms, []*sim.Flow{s.AddStream(a, b, time.Hour, synRTO).Acks()})
	})
}
