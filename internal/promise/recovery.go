package promise

import (
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

// A stream repairs what the network loses. What it gives up, and what the far host drops, the local end no longer has, so it is sent again from here.

const (
	// minTimeout is added to three of the least round trip, as the others include a slow reader's time. It doubles up to maxTimeout.
	minTimeout, maxTimeout = 250 * time.Millisecond, time.Second
	// giveUpTime is how long the far end may take nothing into an open window: about Linux's tcp_retries2.
	giveUpTime = 15 * time.Minute
	// firstQuota may be sent again at once. Each byte that is then acknowledged allows two more, up to maxQuota.
	firstQuota, maxQuota = 64 << 10, 8 << 20
	// probeLen is no packet's likely length, so only the probe can draw an acknowledgement of just that much.
	probeLen = 509
	// maxSacked bounds the ranges that are remembered.
	maxSacked = 64
)

// stage is what a recovery takes for lost.
type stage uint8

const (
	// byHoles takes what lies below a range that the far end has. A flow arrives in order.
	byHoles stage = iota
	// probing has timed out, and takes the first probeLen bytes, to see whether the rest were only late (compare RFC 5682).
	probing
	// goingBack takes all that had been sent by then.
	goingBack
)

// recovery is a debt's retransmissions.
type recovery struct {
	stage stage
	// sacked rises, and its ranges neither touch nor are empty.
	sacked []span
	// lost is what is still to be sent again, but for sacked. It means nothing once it is empty.
	lost  span
	quota int
	// since is the time of the last progress or timeout, and heard that of the last progress or closed window.
	since, heard mono.Time
	timeouts     int
	// ask says that the far end is to be asked for an acknowledgement.
	ask bool
	// narrow says that a probe has passed where whole packets did not. The local end would not believe an ICMP error about them.
	narrow bool
}

func (r *recovery) restart(now mono.Time) { *r = recovery{since: now, heard: now} }

func (r *recovery) pending() bool { return r.lost.from.before(r.lost.to) }

func (c *conn) timeout() mono.Time {
	r := &c.out.recovery
	return r.since.Add(3*c.out.leastRTT + min(minTimeout<<min(r.timeouts, 8), maxTimeout))
}

// owedEnd returns the end of what may be sent again. The local end repeats a FIN too, but by then perhaps once in two minutes.
func (c *conn) owedEnd() seq {
	if d := &c.out; d.fin && d.promised == d.next {
		return d.promised.plus(1)
	}
	return c.out.promised
}

// recover follows an acknowledgement that leaves some of the debt.
func (c *conn) recover(s *segment, progress int, now mono.Time) {
	r, ack := &c.out.recovery, c.far.ack
	if readerStopped := ack == c.far.edge && c.phase == open; progress > 0 || readerStopped {
		r.heard = now
	}
	if progress > 0 {
		r.since, r.timeouts, r.quota = now, 0, min(r.quota+2*progress, maxQuota)
		if r.stage == probing && progress == probeLen {
			r.stage, r.lost, r.quota = goingBack, span{ack, c.owedEnd()}, firstQuota
		} else if r.stage == probing || !ack.before(r.lost.to) {
			r.stage, r.lost = byHoles, span{}
		}
	}
	r.sacked = slices.DeleteFunc(r.sacked, func(sp span) bool { return !ack.before(sp.to) })
	for block := range s.blocks {
		if ack.before(block.from) && block.from.before(block.to) && !c.out.next.plus(1).before(block.to) {
			r.sack(block)
		}
	}
	if n := len(r.sacked); n > 0 && r.stage == byHoles {
		if r.lost == (span{}) {
			r.lost.from, r.quota = ack, firstQuota
		}
		r.lost.to = earlier(r.sacked[n-1].from, c.owedEnd())
	}
	if r.lost != (span{}) {
		r.lost.from = later(r.lost.from, ack)
	}
	if r.pending() && r.quota > 0 {
		c.wakeBy(now)
	}
}

func (r *recovery) sack(block span) {
	first := 0
	for first < len(r.sacked) && r.sacked[first].to.before(block.from) {
		first++
	}
	last := first
	for ; last < len(r.sacked) && !block.to.before(r.sacked[last].from); last++ {
		block = span{earlier(block.from, r.sacked[last].from), later(block.to, r.sacked[last].to)}
	}
	r.sacked = slices.Replace(r.sacked, first, last, block)
	r.sacked = r.sacked[:min(len(r.sacked), maxSacked)]
}

// timeOut probes a far end that has made no progress. With no window that is its reader's doing, and it is only asked for a newer one.
func (c *conn) timeOut(now mono.Time) {
	r, ack := &c.out.recovery, c.far.ack
	*r = recovery{since: now, heard: r.heard, timeouts: r.timeouts + 1, ask: true, narrow: r.narrow || r.stage == goingBack}
	if ack.before(c.far.edge) || ack == c.out.next {
		r.stage, r.lost, r.quota = probing, span{ack, earlier(ack.plus(probeLen), c.owedEnd())}, probeLen
	}
}

// resend puts in buf the next packet that is due, of which the stream has room for so much. It returns the length, or 0.
func (c *conn) resend(buf []byte, room int) int {
	r := &c.out.recovery
	if r.ask {
		r.ask = false
		d := c.toFar(c.far.ack.plus(-1), packet.ACK)
		return len(d.append(buf, 0, 0))
	}
	next := r.lost
	for _, sp := range r.sacked {
		if next.from.before(sp.from) {
			next.to = earlier(next.to, sp.from)
			break
		}
		next.from = later(next.from, sp.to)
	}
	if r.pending() {
		r.lost.from = next.from
	}
	if r.stage != probing {
		next.to = earlier(next.to, c.reachable())
	}
	if !r.pending() || !next.from.before(next.to) || r.quota <= 0 || room == 0 && r.stage != probing {
		return 0
	}
	if next.from == c.out.next {
		r.lost.from++
		d := c.toFar(next.from, packet.ACK|packet.FIN)
		return len(d.append(buf, 0, 0))
	}
	p := &c.out.kept.pieces[c.out.kept.index(next.from)]
	payload := p.bytes[next.from.minus(p.seq):earlier(next.to, p.end()).minus(p.seq)]
	r.lost.from, r.quota = next.from.plus(len(payload)), r.quota-len(payload)
	c.table.resent.Add(uint64(len(payload)))
	d := c.toFar(next.from, packet.ACK|packet.PSH)
	size := p.size
	if r.narrow {
		size = min(size, probeLen)
	}
	return len(append(d.append(buf, len(payload), size), payload...))
}
