package tcp

import (
	"slices"
	"time"

	"laneway/internal/mono"
)

// span is the segments from one number up to, but without, another.
type span struct{ from, to int }

// record is what the sender knows of an unacknowledged segment.
type record struct {
	// serial numbers its latest transmission, which was at sent.
	serial               int
	sent                 mono.Time
	sacked, lost, resent bool
	// progress is the connection's at that time.
	progress progress
}

// progress is what the delivery rate is measured from (draft-cheng-iccrg-delivery-rate-estimation).
type progress struct {
	delivered int
	// at is when the latest of them was acknowledged, and sent when it had been sent.
	at, sent mono.Time
}

type transmission struct{ segment, serial int }

// ack is what one acknowledgement showed.
type ack struct {
	// advanced says that the cumulative acknowledgement rose.
	advanced bool
	// delivered and lost count the segments newly known to be so, and inFlight those that were out before.
	delivered, lost, inFlight int
	// rtt and rate, in segments a second, are 0 if there is no sample.
	rtt  time.Duration
	rate float64
	// prior is the count of deliveries when the newest of these segments was sent.
	prior int
}

// scoreboard follows the segments from first up to next, and finds losses by RACK (RFC 8985).
type scoreboard struct {
	first, next  int
	records      []record // from first
	sacked, lost int
	// lostFrom is at or below the first lost segment.
	lostFrom int
	// order lists the transmissions that may be in flight, oldest first.
	order    []transmission
	serial   int
	blocks   [maxBlocks]span // of the previous acknowledgement
	progress progress
	rtt      *estimator

	// newest is the latest transmission known to have arrived, and newestRTT how long it took.
	newest    int
	newestRTT time.Duration
	// highest is above every segment that has arrived.
	highest int
	// reorderSteps is the reordering window in quarters of a round trip, and 0 until reordering is seen.
	reorderSteps int
	// lossAt is when detectLoss should be called again.
	lossAt mono.Time
}

func (b *scoreboard) init(rtt *estimator) { b.rtt, b.lossAt = rtt, mono.Never }

func (b *scoreboard) at(segment int) *record { return &b.records[segment-b.first] }

func (b *scoreboard) inFlight() int { return b.next - b.first - b.sacked - b.lost }

func (b *scoreboard) sent(from, n int, now mono.Time) {
	if b.first == b.next {
		b.progress.at, b.progress.sent = now, now
	}
	for i := from; i < from+n; i++ {
		b.serial++
		r := record{serial: b.serial, sent: now, resent: i < b.next, progress: b.progress}
		if r.resent {
			b.setLost(i, false)
			*b.at(i) = r
		} else {
			b.records = append(b.records, r)
			b.next++
		}
		b.order = append(b.order, transmission{i, b.serial})
	}
}

func (b *scoreboard) setLost(segment int, lost bool) {
	r := b.at(segment)
	if lost && !r.lost {
		b.lost, b.lostFrom = b.lost+1, min(b.lostFrom, segment)
	} else if r.lost && !lost {
		b.lost--
	}
	r.lost = lost
}

// nextLost returns the first run of up to limit lost segments.
func (b *scoreboard) nextLost(limit int) (from, n int) {
	if b.lost == 0 {
		return 0, 0
	}
	for b.lostFrom = max(b.lostFrom, b.first); !b.at(b.lostFrom).lost; {
		b.lostFrom++
	}
	for n < limit && b.lostFrom+n < b.next && b.at(b.lostFrom+n).lost {
		n++
	}
	return b.lostFrom, n
}

func (b *scoreboard) acknowledge(upTo int, blocks [maxBlocks]span, now mono.Time) ack {
	a := ack{advanced: upTo > b.first, inFlight: b.inFlight()}
	var newest record
	highest := b.highest
	arrive := func(segment int) {
		r := b.at(segment)
		if r.sacked {
			return
		}
		b.setLost(segment, false)
		r.sacked, b.sacked, b.highest = true, b.sacked+1, max(b.highest, segment+1)
		a.delivered++
		if segment < highest && !r.resent {
			b.reorderSteps = max(b.reorderSteps, 1)
		}
		// So quick an answer to a retransmission is for the original.
		if r.serial > newest.serial && (!r.resent || now.Sub(r.sent) >= b.rtt.least) {
			newest = *r
		}
	}
	for ; b.first < upTo; b.first++ {
		arrive(b.first)
		b.records, b.sacked = b.records[1:], b.sacked-1
	}
	for _, block := range blocks {
		for i := max(block.from, b.first); i < block.to; i++ {
			arrive(i)
			for _, known := range b.blocks {
				if known.from <= i && i < known.to {
					i = known.to - 1
				}
			}
		}
	}
	b.blocks = blocks
	b.progress.delivered += a.delivered
	if newest.serial != 0 {
		b.sample(&a, &newest, now)
	}
	return a
}

// sample takes the round trip and the delivery rate from the newest segment that a delivered.
func (b *scoreboard) sample(a *ack, r *record, now mono.Time) {
	rtt := max(now.Sub(r.sent), 1)
	if r.serial > b.newest {
		b.newest, b.newestRTT = r.serial, rtt
	}
	if !r.resent {
		a.rtt = rtt
		b.rtt.sample(rtt)
	}
	a.prior, b.progress.at, b.progress.sent = r.progress.delivered, now, r.sent
	if interval := max(r.sent.Sub(r.progress.sent), now.Sub(r.progress.at)); interval >= b.rtt.least {
		a.rate = float64(b.progress.delivered-a.prior) / interval.Seconds()
	}
}

// detectLoss marks what was sent before the newest arrival and is overdue, and returns how much that was.
func (b *scoreboard) detectLoss(recovering bool, now mono.Time) (lost int) {
	const dupThresh = 3
	window := min(b.rtt.least/4*time.Duration(max(b.reorderSteps, 1)), b.rtt.smoothed)
	if b.reorderSteps == 0 && (recovering || b.sacked >= dupThresh) {
		window = 0
	}
	b.lossAt = mono.Never
	for ; len(b.order) > 0 && b.order[0].serial <= b.newest; b.order = b.order[1:] {
		t := b.order[0]
		if t.segment < b.first {
			continue
		}
		r := b.at(t.segment)
		if r.sacked || r.lost || r.serial != t.serial {
			continue
		}
		if due := r.sent.Add(b.newestRTT + window); due > now {
			b.lossAt = due
			break
		}
		b.setLost(t.segment, true)
		lost++
	}
	return lost
}

func (b *scoreboard) loseAll() {
	for i := b.first; i < b.next; i++ {
		b.setLost(i, !b.at(i).sacked)
	}
	b.order, b.lossAt = nil, mono.Never
}

// undo takes back every verdict of loss, and widens the reordering window.
func (b *scoreboard) undo() {
	b.reorderSteps++
	b.order = nil
	for i := b.first; i < b.next; i++ {
		b.setLost(i, false)
		b.order = append(b.order, transmission{i, b.at(i).serial})
	}
	slices.SortFunc(b.order, func(x, y transmission) int { return x.serial - y.serial })
}
