package compat_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"laneway/internal/compat"
	"laneway/internal/path"
)

// TestTranscripts plays the files in testdata. Rewrite them with -rewrite, and read the difference. The commands are:
//
//	start [rtt=2ms] [deaf] [ignore-recv-errors]
//	flow (send|ping|receive) every=10ms size=100 [for=1s]
//	path ports=(0,1) [out=SHARE] [back=SHARE] [out-max=BYTES] [back-max=BYTES]
//	run for=1s [only=TEXT] [quiet]
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, file string) {
		var r *rig
		datadriven.RunTest(t, file, func(t *testing.T, d *datadriven.TestData) string {
			rtt, length := 2*ms, time.Hour
			d.MaybeScanArgs(t, "for", &length)
			switch d.Cmd {
			case "start":
				d.MaybeScanArgs(t, "rtt", &rtt)
				r = newRig(rtt)
				r.deaf, r.view.AcceptsRecvErrors = d.HasArg("deaf"), !d.HasArg("ignore-recv-errors")
			case "flow":
				r.flow(t, d, length)
			case "path":
				r.spoil(t, d)
			case "run":
				only, since := "", r.now
				d.MaybeScanArgs(t, "only", &only)
				r.run(length)
				if events := r.transcript(since, only); !d.HasArg("quiet") {
					return events + fmt.Sprintf("we send from port %d, and Nebula to port %d\n", r.port, r.remote)
				}
			default:
				d.Fatalf(t, "unknown command")
			}
			return ""
		})
	})
}

func (r *rig) flow(t *testing.T, d *datadriven.TestData, length time.Duration) {
	var every time.Duration
	var size int
	d.ScanArgs(t, "every", &every)
	d.ScanArgs(t, "size", &size)
	end, inbound, echo := r.now.Add(length), d.HasArg("receive"), d.HasArg("ping")
	var tick func()
	tick = func() {
		if inbound {
			r.receive(size)
		} else {
			r.send(size, echo)
		}
		if r.now.Add(every) < end {
			r.after(every, tick)
		}
	}
	r.after(0, tick)
}

func (r *rig) spoil(t *testing.T, d *datadriven.TestData) {
	var slots []int
	var out, back way
	d.ScanArgs(t, "ports", &slots)
	d.MaybeScanArgs(t, "out", &out.loss)
	d.MaybeScanArgs(t, "back", &back.loss)
	d.MaybeScanArgs(t, "out-max", &out.maxSize)
	d.MaybeScanArgs(t, "back-max", &back.maxSize)
	for _, slot := range slots {
		r.out[slot], r.back[slot] = out, back
	}
}

func TestWorstFailoverIsWithinThePromise(t *testing.T) {
	// The first round may find a way at any timeout, and the first three, of 14 ports, up to a round trip of about 200 ms.
	for pto, round := range map[time.Duration]int{path.MaxPTO: 0, 300 * ms: 2, 50 * ms: 5} {
		if worst := compat.WorstFailover(pto, round); worst >= 3*time.Second {
			t.Errorf("with a timeout of %v, round %d ends a failover after %v", pto, round, worst)
		}
	}
}

func TestFailoverTakesNoLongerThanTheWorst(t *testing.T) {
	for _, rtt := range []time.Duration{ms, 20 * ms, 150 * ms, 500 * ms} {
		for phase := time.Duration(0); phase < time.Second; phase += 37 * ms {
			r := newRig(rtt)
			for i := range 2000 {
				r.after(time.Duration(i)*10*ms, func() { r.send(100, false) })
			}
			r.run(15*time.Second + phase)
			r.out[0] = way{loss: 1}
			estimate := r.watch.RTT()
			worst := compat.WorstFailover(estimate.PTO(), 0)
			if r.run(worst); r.port == 0 {
				t.Errorf("at a round trip of %v and a phase of %v, the tunnel has not moved after %v", rtt, phase, worst)
			}
		}
	}
}

// flood plays a sender that always has data waiting, and a peer whose socket drops whatever exceeds the rate that it reads at.
func (r *rig) flood(reads float64, d time.Duration) (taken, lost float64) {
	pacing := &r.view.Pacing
	pacing.Rate = max(pacing.Rate, 60e3)
	for range d / ms {
		sent := pacing.Rate / 1000
		pacing.Sent, pacing.Waited, r.overflow = pacing.Sent+sent, pacing.Waited+ms, max(0, 1-reads/pacing.Rate)
		taken, lost = taken+sent*(1-r.overflow), lost+sent*r.overflow
		r.send(100, false)
		r.run(ms)
	}
	return taken, lost
}

func TestPaceFindsWhatThePeerCanRead(t *testing.T) {
	for _, reads := range []float64{70e3, 150e3, 200e3} {
		r := newRig(ms)
		r.flood(reads, 300*ms)
		if taken, lost := r.flood(reads, 10*time.Second); taken < 10*reads*9/10 || lost > taken/200 {
			t.Errorf("a peer that reads %.0f a second took %.0f in 10 s, and lost %.0f", reads, taken, lost)
		}
	}
}

func TestPaceTellsThePathsLossFromThePeers(t *testing.T) {
	for _, loss := range []float64{0.001, 0.005, 0.02} {
		for _, reads := range []float64{90e3, 600e3} {
			r := newRig(ms)
			for port := range ports {
				r.out[port], r.back[port] = way{loss: loss}, way{loss: loss}
			}
			r.flood(reads, 5*time.Second)
			if taken, lost := r.flood(reads, 20*time.Second); taken < 20*reads*0.8 || lost > taken*(2*loss+0.005) {
				t.Errorf("at a loss of %v, a peer that reads %.0f a second took %.0f in 20 s, and its socket dropped %.0f", loss, reads, taken, lost)
			}
		}
	}
}
