package judge_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"laneway/internal/judge"
)

const ms = time.Millisecond

// path has jitter that keeps the order.
type path struct {
	judge.Queue
	random       *rand.Rand
	jitter       time.Duration
	now, arrived time.Duration
}

func newPath(seed uint64, jitter time.Duration) *path {
	return &path{random: rand.New(rand.NewPCG(seed, 1)), jitter: jitter}
}

// round sends so many datagrams in 50 ms through a queue, and times every fourth.
func (p *path) round(datagrams int, queue time.Duration) judge.Verdict {
	for i := range datagrams {
		p.now += 50 * ms / time.Duration(datagrams)
		p.arrived = max(p.arrived, p.now+queue+time.Duration(p.random.Float64()*float64(p.jitter)))
		if i%4 == 0 {
			p.Add(p.arrived-p.now, 0)
		}
	}
	p.EndRound(float64(datagrams))
	return p.Verdict(ms)
}

func TestAQueueOnASteadyPathStandsAtOnceAndGoes(t *testing.T) {
	p := newPath(1, 0)
	if got := p.Verdict(ms); got != judge.Unknown {
		t.Errorf("with no sample, got %v", got)
	}
	for i, step := range []struct {
		queue time.Duration
		want  judge.Verdict
	}{{0, judge.Empty}, {ms / 2, judge.Empty}, {3 * ms, judge.Standing}, {30 * ms, judge.Standing}, {20 * ms, judge.Standing}} {
		if got := p.round(40, step.queue); got != step.want || p.Length() != step.queue {
			t.Errorf("round %d: got %v with %v, want %v with %v", i, got, p.Length(), step.want, step.queue)
		}
	}
	if got := p.round(40, 0); got != judge.Empty {
		t.Errorf("once it has drained, got %v", got)
	}
}

func TestJitterThatRisesWithTheRateIsNoQueueAndHidesNone(t *testing.T) {
	for seed := range uint64(50) {
		p := newPath(seed, 20*ms)
		p.round(40, 0)
		datagrams := 40
		for ; datagrams < 2000; datagrams += datagrams / 4 {
			if p.round(datagrams, 0) == judge.Standing {
				t.Fatalf("seed %d: a queue of %v stands at %d datagrams a round", seed, p.Length(), datagrams)
			}
		}
		p.round(datagrams, 10*ms)
		if got := p.round(datagrams, 10*ms); got != judge.Standing || (p.Length()-10*ms).Abs() > 3*ms {
			t.Errorf("seed %d: a queue of 10 ms is %v, with %v", seed, got, p.Length())
		}
	}
}

func TestADelayIsForgottenAfterThreeEpochs(t *testing.T) {
	p := newPath(1, 0)
	p.round(200, 0)
	for epoch, want := range []judge.Verdict{judge.Standing, judge.Standing, judge.Empty} {
		p.round(200, 20*ms)
		p.Age()
		if got := p.round(200, 20*ms); got != want {
			t.Errorf("after %d epochs, got %v, want %v", epoch+1, got, want)
		}
	}
}
