package fabric

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"laneway/internal/mono"
)

const ms = time.Millisecond

// departure is a frame as it left a line.
type departure struct {
	segments
	after time.Duration
}

func plainLine(p Path) *line {
	l := newLine(Options{Seed: 1, Plain: true}, 0)
	l.path.Store(&p)
	return l
}

// burst is a super-packet of n full frames with a traffic class.
func burst(n int, trafficClass byte) []byte {
	frame := udpFrame(make([]byte, 8), make([]byte, n*1472), 1472)
	ip := frame[frameOverhead:]
	ip[1] = trafficClass
	addOnesComplement(ip[10:], ^uint16(trafficClass))
	return frame
}

// drain releases each frame at the moment when it is due.
func drain(l *line) (out []departure) {
	for now := mono.Start; now != mono.Never; {
		now = l.release(now, func(frame []byte) {
			out = append(out, departure{segmentsOf(bytes.Clone(frame)), now.Sub(mono.Start)})
		})
	}
	return out
}

// At this rate a full frame takes a millisecond.
const frameAMillisecond = fullFrame * 8 * 1000

func TestPlainLinkSendsDatagramsOneByOneAndDropsTheTail(t *testing.T) {
	l := plainLine(Path{Rate: frameAMillisecond, Queue: 10 * ms, Delay: 5 * ms})
	l.admit(burst(20, 0), mono.Start)
	out := drain(l)
	if len(out) != 11 || out[0].count() != bucketFrames || l.drops.Load() != 8 || l.held != 0 {
		t.Fatalf("%d frames left, %d were dropped and %d bytes are held", len(out), l.drops.Load(), l.held)
	}
	for i, d := range out {
		if want := 5*ms + time.Duration(i)*ms; d.after != want {
			t.Errorf("frame %d left after %v, want %v", i, d.after, want)
		}
	}
}

func TestPlainPolicerPassesItsBucketAtOnce(t *testing.T) {
	l := plainLine(Path{Rate: frameAMillisecond, Queue: 10 * ms, Policer: true})
	l.admit(burst(20, 0), mono.Start)
	if out := drain(l); len(out) != 1 || out[0].count() != 10 || out[0].after != 0 {
		t.Fatalf("%d frames left, the first of %d segments after %v", len(out), out[0].count(), out[0].after)
	}
}

func TestOnlyCapablePacketsThatWaitedAreMarked(t *testing.T) {
	for sent, want := range map[byte][]byte{0: {0, 0, 0, 0, 0}, 1: {1, 1, 1, 3, 3}, 2: {2, 2, 2, 3, 3}} {
		l := plainLine(Path{Rate: frameAMillisecond, Mark: 2 * ms})
		l.admit(burst(6, sent), mono.Start)
		var got []byte
		for _, d := range drain(l) {
			got = append(got, d.trafficClass())
			if sum16(d.frame[frameOverhead:][:20]) != 0xffff {
				t.Errorf("bad checksum in %x", d.frame[frameOverhead:][:20])
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("ECN %d became %v, want %v", sent, got, want)
		}
	}
}

func TestADSCPPassesTheQueueOnlyWithClasses(t *testing.T) {
	const expedited = 46 << 2
	for classes, want := range map[bool]time.Duration{false: 7 * ms, true: 0} {
		l := plainLine(Path{Rate: frameAMillisecond, Queue: 20 * ms, Classes: classes})
		l.admit(burst(8, 0), mono.Start)
		l.admit(burst(1, expedited), mono.Start)
		out := drain(l)
		if d := out[slices.IndexFunc(out, func(d departure) bool { return d.trafficClass() == expedited })]; d.after != want {
			t.Errorf("with classes %v it left after %v, want %v", classes, d.after, want)
		}
	}
}

func TestLatePacketsAreOvertaken(t *testing.T) {
	l := plainLine(Path{Late: 0.25, LateBy: 10 * ms})
	for range 1000 {
		l.admit(burst(1, 0), mono.Start)
	}
	out := drain(l)
	if onTime := slices.IndexFunc(out, func(d departure) bool { return d.after == 10*ms }); len(out) != 1000 || onTime < 700 || onTime > 800 {
		t.Fatalf("%d of %d left on time, want about 750 of 1000", onTime, len(out))
	}
}

func TestCrossTrafficTakesItsShare(t *testing.T) {
	p := Path{Rate: 100 * Mbit, Cross: 30 * Mbit, Queue: time.Hour}
	b := plainLine(p).bottleneck
	const span = 20 * time.Second
	b.nextCross = mono.Start
	var sent mono.Time
	frame := p.Rate.timeFor(fullFrame)
	for now := mono.Start; now.Sub(mono.Start) < span; now = now.Add(frame) {
		sent, _ = b.accept(&p, now, fullFrame, bestEffort)
	}
	if load := sent.Sub(mono.Start).Seconds() / span.Seconds(); math.Abs(load-1.3) > 0.02 {
		t.Fatalf("a full load and the cross traffic came to %.3f of the rate, want 1.3", load)
	}
}
