package tcp

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"laneway/internal/mono"
)

// The parameters of BBR version 1 (draft-cardwell-iccrg-bbr-congestion-control-00).
const (
	startupGain    = 2.885
	cwndGain       = 2
	pacingMargin   = 0.99
	minWindow      = 4
	rateRounds     = 10
	minRTTLifetime = 10 * time.Second
	probeRTTTime   = 200 * time.Millisecond
	// The pipe is full after three rounds in which the rate grew by less than a quarter.
	fullGrowth = 1.25
	fullRounds = 3
	// extraRounds is how long each of two maxima of acknowledgement aggregation lasts.
	extraRounds = 5
)

var cycleGains = [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}

type bbrMode uint8

const (
	startup bbrMode = iota
	drain
	probeBW
	probeRTT
)

// bbr is BBR version 1, with Linux's allowance for aggregated acknowledgements
// but without its detection of policers.
type bbr struct {
	s    *Sender
	rand *rand.Rand
	mode bbrMode

	// A round ends with the delivery of a segment that was sent after roundEnd deliveries.
	round, roundEnd int
	// rates are the highest of each recent round, in segments a second.
	rates    [rateRounds]float64
	minRTT   time.Duration
	minRTTAt mono.Time

	fullRate   float64
	flatRounds int
	phase      int
	phaseAt    mono.Time
	probeEnd   mono.Time
	// priorCwnd is restored after recovery and after probeRTT.
	priorCwnd int
	// conserving holds through the first round of recovery, when each delivery releases one segment.
	conserving bool

	// extra is how far deliveries have run ahead of the rate; epochDelivered of them came since epoch.
	extra          [2]float64
	epoch          mono.Time
	epochDelivered int
}

func newBBR(s *Sender, r *rand.Rand) *bbr { return &bbr{s: s, rand: r} }

// BBRMinRTT returns the least round trip that BBR remembers, or 0 for another algorithm.
func (s *Sender) BBRMinRTT() time.Duration {
	if b, ok := s.control.(*bbr); ok {
		return b.minRTT
	}
	return 0
}

func (b *bbr) rate() float64 { return slices.Max(b.rates[:]) }

func (b *bbr) full() bool { return b.flatRounds >= fullRounds }

// target is a multiple of the path's bandwidth-delay product, with room for three super-packets.
func (b *bbr) target(gain float64) int {
	return int(math.Ceil(gain*b.rate()*b.minRTT.Seconds())) + 3*max(2, min(int(b.s.pacingRate/1024), MaxPayload)/b.s.mss)
}

func (b *bbr) acked(a *ack, now mono.Time) {
	b.measure(a, now)
	b.advance(a, now)
	b.watchRTT(a, now)
	pacing, window := cycleGains[b.phase], float64(cwndGain)
	switch b.mode {
	case startup:
		pacing, window = startupGain, startupGain
	case drain:
		pacing, window = 1/startupGain, startupGain
	case probeRTT:
		pacing = 1
	case probeBW:
	}
	s := b.s
	if s.pacingRate == 0 {
		s.pacingRate = startupGain * float64(s.cwnd*s.mss) / s.rtt.smoothed.Seconds()
	}
	if rate := pacing * pacingMargin * b.rate() * float64(s.mss); b.full() || rate > s.pacingRate {
		s.pacingRate = rate
	}
	b.setWindow(a, b.target(window))
}

func (b *bbr) measure(a *ack, now mono.Time) {
	if a.rate == 0 {
		return
	}
	if a.prior >= b.roundEnd {
		b.round, b.roundEnd, b.conserving = b.round+1, b.s.board.progress.delivered, false
		// The samples of probeRTT are low by design, and age nothing out.
		if b.mode != probeRTT {
			b.rates[b.round%rateRounds] = 0
		}
		if b.round%extraRounds == 0 {
			b.extra[b.round/extraRounds%2] = 0
		}
		if rate := max(b.rate(), a.rate); !b.full() && rate >= b.fullRate*fullGrowth {
			b.fullRate, b.flatRounds = rate, 0
		} else {
			b.flatRounds++
		}
	}
	b.rates[b.round%rateRounds] = max(b.rates[b.round%rateRounds], a.rate)

	expected := b.rate() * now.Sub(b.epoch).Seconds()
	if float64(b.epochDelivered) <= expected {
		b.epoch, b.epochDelivered, expected = now, 0, 0
	}
	b.epochDelivered += a.delivered
	extra := &b.extra[b.round/extraRounds%2]
	*extra = max(*extra, min(float64(b.epochDelivered)-expected, float64(b.s.cwnd)))
}

// advance moves from startup through drain into the cycle of gains, and along it.
func (b *bbr) advance(a *ack, now mono.Time) {
	if b.mode == startup && b.full() {
		b.mode = drain
	}
	if b.mode == drain && b.s.board.inFlight() <= b.target(1) {
		b.cycle(now)
	}
	if b.mode != probeBW {
		return
	}
	over := now.Sub(b.phaseAt) > b.minRTT
	if gain := cycleGains[b.phase]; gain > 1 {
		over = over && (a.lost > 0 || a.inFlight >= b.target(gain))
	} else if gain < 1 {
		over = over || a.inFlight <= b.target(1)
	}
	if over {
		b.phase, b.phaseAt = (b.phase+1)%len(cycleGains), now
	}
}

// cycle starts at any phase but the one that drains.
func (b *bbr) cycle(now mono.Time) {
	b.mode, b.phase, b.phaseAt = probeBW, (2+b.rand.IntN(len(cycleGains)-1))%len(cycleGains), now
}

func (b *bbr) watchRTT(a *ack, now mono.Time) {
	expired := b.minRTT != 0 && now.Sub(b.minRTTAt) > minRTTLifetime
	if a.rtt != 0 && (b.minRTT == 0 || a.rtt < b.minRTT || expired) {
		b.minRTT, b.minRTTAt = a.rtt, now
	}
	if expired && b.mode != probeRTT {
		b.save()
		b.mode, b.probeEnd = probeRTT, mono.Never
	}
	if b.mode != probeRTT {
		return
	}
	if b.s.board.inFlight() <= minWindow {
		b.probeEnd = min(b.probeEnd, now.Add(probeRTTTime))
	}
	if now >= b.probeEnd {
		b.mode, b.minRTTAt, b.s.cwnd = startup, now, max(b.s.cwnd, b.priorCwnd)
		if b.full() {
			b.cycle(now)
		}
	}
}

func (b *bbr) setWindow(a *ack, target int) {
	s := b.s
	s.cwnd = max(s.cwnd-a.lost, 1)
	switch {
	case b.conserving:
		s.cwnd = max(s.cwnd, s.board.inFlight()+a.delivered)
	case b.full():
		s.cwnd = max(min(s.cwnd+a.delivered, target+int(slices.Max(b.extra[:]))), minWindow)
	case s.cwnd < target || s.board.progress.delivered < initialWindow:
		s.cwnd += a.delivered
	}
	if b.mode == probeRTT {
		s.cwnd = min(s.cwnd, minWindow)
	}
}

func (b *bbr) save() {
	if b.mode != probeRTT && b.s.state == open {
		b.priorCwnd = 0
	}
	b.priorCwnd = max(b.priorCwnd, b.s.cwnd)
}

func (b *bbr) lost(timeout bool) {
	b.save()
	if b.conserving = !timeout; b.conserving {
		b.s.cwnd, b.roundEnd = b.s.board.inFlight()+1, b.s.board.progress.delivered
	}
}

func (b *bbr) recovered(bool) { b.s.cwnd, b.conserving = max(b.s.cwnd, b.priorCwnd), false }
