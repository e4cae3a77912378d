package sim_test

import (
	"testing"
	"time"

	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
)

func eachAlgorithm(t *testing.T, test func(*testing.T, tcp.Algorithm)) {
	for _, algorithm := range []tcp.Algorithm{tcp.CUBIC, tcp.BBR} {
		t.Run(string(algorithm), func(t *testing.T) {
			t.Parallel()
			test(t, algorithm)
		})
	}
}

// direct starts a transfer with no tunnel, on link 0, whose acknowledgements take link 1.
func (s scene) direct(algorithm tcp.Algorithm, size int64, link sim.Link) *sim.Transfer {
	s.Net.SetAll(link)
	route := sim.Route{Direct: true, Pinned: true, Back: 1}
	return s.AddTransfer(s.AddHost("a"), s.AddHost("b"), sim.TransferOptions{Size: size, Algorithm: algorithm, Route: route})
}

// goodput runs for d, and returns the Mbit/s that the application read.
func (s scene) goodput(tr *sim.Transfer, d time.Duration) float64 {
	before := tr.Receiver.Read()
	s.run(d)
	return 8e-6 * float64(tr.Receiver.Read()-before) / d.Seconds()
}

// finish requires the transfers to be read to their last byte.
func (s scene) finish(limit time.Duration, transfers ...*sim.Transfer) {
	s.Helper()
	for _, tr := range transfers {
		s.Until(limit, 10*ms, tr.Receiver.Done)
		size, r := tr.Sender.Size(), tr.Receiver
		s.want(r.Done() && r.Read() == size && r.Arrived == size, "of %d bytes, %d came and %d were read", size, r.Arrived, r.Read())
	}
}

// The bounds hold the kernel's figures in journal/simulated-tcp.md.
func TestTCPGetsWhatTheKernelGets(t *testing.T) {
	for _, c := range []struct {
		name        string
		algorithm   tcp.Algorithm
		link        sim.Link
		least, most float64
	}{
		{"cubic fills a link", tcp.CUBIC, sim.Link{Rate: 100e6, Delay: ms, Queue: 12 * ms}, 94, 96},
		{"bbr fills a link", tcp.BBR, sim.Link{Rate: 100e6, Delay: ms, Queue: 12 * ms}, 90, 96},
		{"loss slows cubic", tcp.CUBIC, sim.Link{Rate: 100e6, Delay: 10 * ms, Queue: 20 * ms, Loss: 0.005}, 7, 15},
		{"loss hardly slows bbr", tcp.BBR, sim.Link{Rate: 100e6, Delay: 10 * ms, Queue: 20 * ms, Loss: 0.005}, 80, 96},
		{"the send buffer limits a long path", tcp.BBR, sim.Link{Rate: 500e6, Delay: 60 * ms, Queue: 50 * ms}, 180, 280},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newScene(t, 1)
			tr := s.direct(c.algorithm, 0, c.link)
			s.run(2 * second)
			got := s.goodput(tr, 4*second)
			s.want(c.least <= got && got <= c.most, "%.1f Mbit/s, want %v to %v", got, c.least, c.most)
		})
	}
}

func TestTCPDoublesItsWindowEachRoundTrip(t *testing.T) {
	s := newScene(t, 1)
	tr := s.direct(tcp.CUBIC, 0, sim.Link{Delay: 10 * ms})
	s.run(21 * ms)
	for want := 10; want <= 160; want *= 2 {
		s.want(tr.Sender.Window() == want, "the window is %d, want %d", tr.Sender.Window(), want)
		s.run(20 * ms)
	}
}

func TestTCPBacksOffThroughAnOutage(t *testing.T) {
	eachAlgorithm(t, func(t *testing.T, algorithm tcp.Algorithm) {
		s := newScene(t, 1)
		tr := s.direct(algorithm, 0, sim.Link{Rate: 20e6, Delay: 2 * ms, Queue: 5 * ms})
		s.run(second)
		s.Net.Links[0].Dead = true
		s.run(second)
		s.Net.Links[0].Dead = false
		s.run(second)
		// Timeouts of about 200, 400 and 800 ms.
		stall := tr.Stall()
		s.want(tr.Sender.Timeouts == 3 && stall > 1400*ms && stall < 1650*ms, "%d timeouts in %v", tr.Sender.Timeouts, stall)
		s.want(s.goodput(tr, second) > 17, "it has not regained its rate")
	})
}

func TestTCPRepairsALostTailWithoutATimeout(t *testing.T) {
	s := newScene(t, 1)
	tr := s.direct(tcp.CUBIC, 20000, sim.Link{Delay: 10 * ms})
	s.run(30 * ms)
	s.Net.Links[0].Dead = true // for the second and last window
	s.run(20 * ms)
	s.Net.Links[0].Dead = false
	s.finish(150*ms, tr)
	s.want(tr.Sender.Timeouts == 0 && tr.Sender.Resent == 4, "%d timeouts, %d resent", tr.Sender.Timeouts, tr.Sender.Resent)
}

func TestTCPFinishesOnAnyLink(t *testing.T) {
	eachAlgorithm(t, func(t *testing.T, algorithm tcp.Algorithm) {
		for seed := range 50 * *seeds {
			s := newScene(t, seed)
			r := s.Rand
			link := sim.Link{
				Rate: 1e6 + 1e8*r.Float64(), Queue: ms + s.upTo(20*ms), Policer: r.IntN(4) == 0, Delay: s.upTo(40 * ms), Jitter: s.upTo(3 * ms),
				Loss: r.Float64() / 10, Duplicate: r.Float64() / 10, Reorder: r.Float64() / 10, Hold: s.upTo(20 * ms),
			}
			s.finish(10*time.Minute, s.direct(algorithm, 1+r.Int64N(1<<r.IntN(21)), link))
		}
	})
}

func TestTransfersOutliveTheirPathsByteExact(t *testing.T) {
	eachAlgorithm(t, func(t *testing.T, algorithm tcp.Algorithm) {
		eachPair(t, func(s scene, a, b *sim.Host) {
			s.Net.SetAll(sim.Link{Rate: 10e6, Delay: 5 * ms, Jitter: ms, Queue: 20 * ms})
			b.Clock = sim.Clock{Ahead: time.Hour, Drift: 50e-6}
			s.startAll()
			var transfers []*sim.Transfer
			for range 4 {
				transfers = append(transfers, s.AddTransfer(a, b, sim.TransferOptions{Algorithm: algorithm}))
			}
			s.run(2 * second)
			for _, tr := range transfers {
				tr.Stall()
			}
			out, _ := transfers[0].Links()
			_, back := transfers[1].Links()
			s.Net.Links[out].Dead, s.Net.Links[back].Dead = true, true
			s.run(promise + second)
			for _, tr := range transfers {
				stall := tr.Stall()
				s.want(stall <= promise, "a transfer stalled for %v", stall)
				s.Logf("stalled for %v", stall)
				tr.Sender.Close()
			}
			s.finish(promise, transfers...)
		})
	})
}
