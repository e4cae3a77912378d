package bottleneck

import (
	"cmp"
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
	"laneway/internal/window"
)

// Case is some senders on a link.
type Case struct {
	Name string
	Link
	// Ours counts the senders under test, and is 1 if not set. Others use Rival, or the same controller on another host's clock.
	Ours, Others int
	Rival        func() Controller
	// Late is how long after the others ours start. It may be negative.
	Late time.Duration
	// Length is 24 s if not set. The first quarter is not measured.
	Length time.Duration
}

// Outcome is in percent, but for Wait.
type Outcome struct {
	// Used is of the capacity that cross traffic leaves. Ours, Least and Others are of an equal share of that: Least is our slowest sender's.
	Used, Ours, Least, Others float64
	// Dropped is how much of ours the link had no room for, and Wait how long the rest was queued on average.
	Dropped float64
	Wait    time.Duration
}

// Run plays the case with a design of controller.
func (c *Case) Run(design func() Controller, seed uint64) Outcome {
	n := &network{Link: c.Link, scale: 1, rand: rand.New(rand.NewPCG(seed, 0))}
	start, length, ours := mono.Start.Add(n.upTo(time.Minute)), cmp.Or(c.Length, 24*time.Second), max(c.Ours, 1)
	n.rerouted = start.Add(length / 3)
	senders := make([]sender, ours+c.Others)
	for i := range senders {
		s := &senders[i]
		s.net, s.resumes = n, start.Add(max(0, -c.Late)+n.upTo(20*ms))
		controller := design()
		if tunnel, ok := controller.(*window.Controller); ok {
			s.inner = &innerTCP{tunnel: tunnel}
		}
		switch {
		case i < ours:
			s.Controller, s.late, s.resumes = controller, ms, s.resumes.Add(c.Late)
		case c.Rival == nil:
			s.Controller, s.late = &shifted{controller, n.upTo(time.Minute)}, ms
		default:
			s.Controller, s.inner = c.Rival(), nil
		}
	}
	play := func(from, to time.Duration) {
		for now := start.Add(from); now < start.Add(to); now = now.Add(tick) {
			n.step(now)
			first := n.rand.IntN(len(senders))
			for i := range senders {
				senders[(first+i)%len(senders)].step(now)
			}
		}
	}
	play(0, length/4)
	for i := range senders {
		senders[i].counts = counts{}
	}
	n.offered = 0
	play(length/4, length)

	equal := n.offered * (1 - c.Cross/2) / float64(len(senders)) / 100
	us, least := sum(senders[:ours])
	them, _ := sum(senders[ours:])
	return Outcome{
		Used:    float64(us.passed+them.passed) / equal / float64(len(senders)),
		Ours:    float64(us.passed) / equal / float64(ours),
		Least:   float64(least) / equal,
		Others:  float64(them.passed) / equal / float64(max(c.Others, 1)),
		Dropped: 100 * float64(us.dropped) / float64(max(us.dropped+us.passed, 1)),
		Wait:    us.waited / time.Duration(max(us.passed, 1)),
	}
}

func sum(senders []sender) (total counts, leastPassed int) {
	for i := range senders {
		s := &senders[i]
		total = counts{total.passed + s.passed, total.dropped + s.dropped, total.waited + s.waited}
		if i == 0 || s.passed < leastPassed {
			leastPassed = s.passed
		}
	}
	return total, leastPassed
}

// shifted is a Controller whose clock is ahead.
type shifted struct {
	Controller
	by time.Duration
}

func (s *shifted) Room(inFlight int, now mono.Time) (int, mono.Time) {
	room, next := s.Controller.Room(inFlight, now.Add(s.by))
	if next != mono.Never {
		next = next.Add(-s.by)
	}
	return room, next
}

func (s *shifted) Sent(bytes, inFlight int, now mono.Time) {
	s.Controller.Sent(bytes, inFlight, now.Add(s.by))
}

func (s *shifted) Update(f window.Feedback, now mono.Time) {
	f.Sent = f.Sent.Add(s.by)
	s.Controller.Update(f, now.Add(s.by))
}
