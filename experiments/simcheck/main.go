// Command simcheck runs the same transfers on the kernel's TCP, in the lab, and
// on the simulation's, and prints the two side by side. It needs root. Its
// arguments are cubic, bbr or both. See journal/simulated-tcp.md.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
	"laneway/internal/sim"
	"laneway/internal/sim/tcp"
)

const (
	ms   = time.Millisecond
	mbit = 1e6
	// Goodput is given for the time before start, and for the rest.
	start, length = time.Second, 10 * time.Second
	outageAt      = 4 * time.Second
	// labs run at once.
	labs = 6
	// seeds is how many runs the simulation's figures are the mean of.
	seeds = 5
)

// trial is transfers over one path, which may be dead for a while.
type trial struct {
	name      string
	link      sim.Link
	transfers int
	outage    time.Duration
}

var trials = []trial{
	{"100 Mbit/s, 2 ms, queue 12 ms", sim.Link{Rate: 100 * mbit, Delay: ms, Queue: 12 * ms}, 1, 0},
	{"the same, jitter 3 ms", sim.Link{Rate: 100 * mbit, Delay: ms, Queue: 12 * ms, Jitter: 3 * ms}, 1, 0},
	{"200 Mbit/s, 40 ms, queue 12 ms", sim.Link{Rate: 200 * mbit, Delay: 20 * ms, Queue: 12 * ms}, 1, 0},
	{"200 Mbit/s, 80 ms, queue 12 ms", sim.Link{Rate: 200 * mbit, Delay: 40 * ms, Queue: 12 * ms}, 1, 0},
	{"4 on 100 Mbit/s, 40 ms, queue 5 ms", sim.Link{Rate: 100 * mbit, Delay: 20 * ms, Queue: 5 * ms}, 4, 0},
	{"4 on 100 Mbit/s, 20 ms, 0.5% loss", sim.Link{Rate: 100 * mbit, Delay: 10 * ms, Queue: 20 * ms, Loss: 0.005}, 4, 0},
	{"100 Mbit/s, 5 ms, 3% loss", sim.Link{Rate: 100 * mbit, Delay: 5 * ms / 2, Queue: 12 * ms, Loss: 0.03}, 1, 0},
	{"100 Mbit/s, 5 ms, policer of 5 ms", sim.Link{Rate: 100 * mbit, Delay: 5 * ms / 2, Queue: 5 * ms, Policer: true}, 1, 0},
	{"500 Mbit/s, 120 ms (send buffer)", sim.Link{Rate: 500 * mbit, Delay: 60 * ms, Queue: 50 * ms}, 1, 0},
	{"100 Mbit/s, 5 ms, dead for 100 ms", sim.Link{Rate: 100 * mbit, Delay: 5 * ms / 2, Queue: 12 * ms}, 1, 100 * ms},
	{"the same, dead for 1 s", sim.Link{Rate: 100 * mbit, Delay: 5 * ms / 2, Queue: 12 * ms}, 1, 1000 * ms},
	{"100 Mbit/s, 40 ms, dead for 500 ms", sim.Link{Rate: 100 * mbit, Delay: 20 * ms, Queue: 12 * ms}, 1, 500 * ms},
}

// figures are Mbit/s at the start and afterward, segments resent, and the longest stall in ms.
type figures struct{ early, late, resent, stall float64 }

func main() {
	for _, name := range os.Args[1:] {
		if err := compare(tcp.Algorithm(name)); err != nil {
			fmt.Fprintln(os.Stderr, "simcheck:", err)
			os.Exit(1)
		}
	}
}

func compare(algorithm tcp.Algorithm) error {
	if algorithm != tcp.CUBIC && algorithm != tcp.BBR {
		return fmt.Errorf("want cubic or bbr, not %q", algorithm)
	}
	kernel := make([]figures, len(trials))
	var group errgroup.Group
	group.SetLimit(labs)
	for i, t := range trials {
		group.Go(func() (err error) {
			kernel[i], err = t.inLab(algorithm)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("| %s: kernel, model | Mbit/s, first second | Mbit/s after | Resent | Stall, ms |\n|---|---|---|---|---|\n", algorithm)
	for i, t := range trials {
		k, m := kernel[i], t.simulated(algorithm)
		fmt.Printf("| %s | %.0f, %.0f | %.0f, %.0f | %.0f, %.0f | %.0f, %.0f |\n",
			t.name, k.early, m.early, k.late, m.late, k.resent, m.resent, k.stall, m.stall)
	}
	return nil
}

func (t trial) inLab(algorithm tcp.Algorithm) (figures, error) {
	k := t.link
	path := lab.Path{Rate: lab.Rate(k.Rate), Queue: k.Queue, Policer: k.Policer, Delay: k.Delay, Jitter: k.Jitter, Loss: k.Loss}
	l, err := lab.New(lab.Options{Hosts: 2, Paths: 1, Path: path, Plain: true})
	if err != nil {
		return figures{}, err
	}
	defer l.Close()
	var faults errgroup.Group
	if t.outage > 0 {
		faults.Go(func() error {
			time.Sleep(outageAt)
			if err := l.Blackhole(0, lab.Forward, true); err != nil {
				return err
			}
			time.Sleep(t.outage)
			return l.Blackhole(0, lab.Forward, false)
		})
	}
	r, err := traffic.Bulk(context.Background(), l.Hosts[0].Bare(), l.Hosts[1].Bare(),
		traffic.BulkOptions{Streams: t.transfers, Duration: length, Congestion: string(algorithm)})
	if err != nil {
		return figures{}, err
	}
	return figures{1000 * r.GbitBetween(0, start), 1000 * r.GbitBetween(start, length), float64(r.Retransmits), millis(r.LongestStall)}, faults.Wait()
}

func (t trial) simulated(algorithm tcp.Algorithm) (mean figures) {
	for seed := range uint64(seeds) {
		w := sim.New(seed, 2)
		w.Net.SetAll(t.link)
		a, b := w.AddHost("a"), w.AddHost("b")
		w.After(outageAt, func() { w.Net.Links[0].Dead = true })
		w.After(outageAt+t.outage, func() { w.Net.Links[0].Dead = false })
		var transfers []*sim.Transfer
		for range t.transfers {
			transfers = append(transfers, w.AddTransfer(a, b, sim.TransferOptions{Algorithm: algorithm, Route: sim.Route{Direct: true, Pinned: true, Back: 1}}))
		}
		megabits := func(d time.Duration) (sum float64) {
			w.Run(d)
			for _, tr := range transfers {
				sum += 8 * float64(tr.Receiver.Read()) / mbit
			}
			return sum
		}
		early := megabits(start)
		mean.early += early / start.Seconds() / seeds
		mean.late += (megabits(length-start) - early) / (length - start).Seconds() / seeds
		var stall time.Duration
		for _, tr := range transfers {
			mean.resent += float64(tr.Sender.Resent) / seeds
			stall = max(stall, tr.Stall())
		}
		mean.stall += millis(stall) / seeds
	}
	return mean
}

func millis(d time.Duration) float64 { return float64(d) / float64(ms) }
