package lanes

import (
	"cmp"
	"math"
	"slices"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// summary is the exchange in which each host tells the other how its own direction is doing, for status and metrics.
type summary struct {
	*env

	// told is when we last sent one, and repeats how many more should follow, as the last may be lost.
	told     mono.Time
	toldLost uint64
	repeats  int
	// closedLost is what lanes since closed had lost, and closedUnconfirmed what no report of them covered.
	closedLost, closedUnconfirmed uint64
	// The totals on the wire run on through an upgrade, and this process's figures leave out txBefore and rxBefore.
	txBefore, rxBefore uint64

	peer  wire.Summary
	heard mono.Time
	// peerJoined is when the peer last told of a lane that had gained a heavy flow.
	peerJoined mono.Time

	txLoss, rxLoss lossHistory
	overlaps       [lossKinds]overlap // with the tunnels that this one relays
}

// lossHistory is the share of one direction's datagrams that was lost between each of the last Summaries. A lane's own
// figure covers a fraction of a second, in which loss that is enough to slow TCP on a long path seldom shows.
type lossHistory struct {
	shares         [5]float32   // newest first
	quick          [5]bool      // which of them one Summary was enough to fill
	bounds         [6]mono.Time // when each ended, and then when the oldest began
	sent, lost     uint64       // the totals when the newest share ended
	at             mono.Time    // the last Summary
	sentAt, lostAt uint64       // the totals then
}

// A share spans as many Summaries as it takes to hold one of these, or a single loss would be a large part of it.
const shareSent, shareLost = 100, 5

func fillsShare(sent, lost uint64) bool { return sent >= shareSent || lost >= shareLost }

// Summaries pause when losses do. Under light traffic that is chance, until enough has been sent or lossMemory has passed.
const lossMemory = time.Minute

func (h *lossHistory) add(sent, lost uint64, now mono.Time) {
	if h.isOver(sent, now) && !h.wentOn(sent, lost, now) || h.fellShort(sent, lost) {
		*h = lossHistory{sent: sent, lost: lost, bounds: [6]mono.Time{now, now, now, now, now, now}}
	} else if sent > h.sent && fillsShare(sent-h.sent, lost-h.lost) {
		copy(h.shares[1:], h.shares[:])
		h.shares[0] = min(1, float32(lost-h.lost)/float32(sent-h.sent))
		copy(h.quick[1:], h.quick[:])
		h.quick[0] = fillsShare(sent-h.sentAt, lost-h.lostAt)
		copy(h.bounds[1:], h.bounds[:])
		h.bounds[0], h.sent, h.lost = now, sent, lost
	}
	h.at, h.sentAt, h.lostAt = now, sent, lost
}

// isLight reports whether all shares but one were slow to fill, so that seconds with no loss say little.
func (h *lossHistory) isLight() bool {
	return !slices.Contains(h.quick[slices.Index(h.quick[:], true)+1:], true)
}

// isOver reports whether the losses on record have ended.
func (h *lossHistory) isOver(sent uint64, now mono.Time) bool {
	pause := now.Sub(h.at)
	return h.at == 0 || pause >= lossMemory || pause >= giveUp && (!h.isLight() || h.disproves(sent-h.sentAt))
}

// wentOn reports whether the totals show half the loss on record, or more, since the last Summary. Those between were then lost too.
func (h *lossHistory) wentOn(sent, lost uint64, now mono.Time) bool {
	due := float64(sent-h.sentAt) * h.median()
	return now.Sub(h.at) < lossMemory && due >= shareLost && float64(lost-h.lostAt) >= due/2
}

// disproves reports whether so many datagrams with no loss fill a share, or would have filled two at the least rate on record.
// The median of so few losses can be too high by half.
func (h *lossHistory) disproves(clean uint64) bool {
	least := cmp.Or(float64(slices.Min(h.shares[:])), h.median()) // a burst leaves some shares empty
	return clean >= shareSent || float64(clean)*least >= 2*shareLost
}

// fellShort reports whether a whole share of light traffic has had three shares' worth of losses fewer than were due.
func (h *lossHistory) fellShort(sent, lost uint64) bool {
	return h.isLight() && sent >= h.sent+shareSent && float64(sent-h.sent)*h.median() >= float64(lost-h.lost+3*shareLost)
}

// steady returns the median, which leaves out the burst of a slow start or a failover.
func (h *lossHistory) steady(sent uint64, now mono.Time) (loss float64, light bool) {
	if !h.isOver(sent, now) {
		loss = h.median()
	}
	return loss, loss > 0 && h.isLight()
}

// goesOn reports whether the second before the last Summary had losses, and the next is not overdue. A lane's own figure can start afresh as it moves.
func (h *lossHistory) goesOn(now mono.Time) bool {
	return h.quick[0] && h.shares[0] > 0 && now.Sub(h.bounds[0]) < slowInterval*5/4
}

// period returns the time that the shares cover.
func (h *lossHistory) period() Period { return Period{From: h.bounds[len(h.shares)], To: h.bounds[0]} }

func (h *lossHistory) median() float64 {
	shares := h.shares
	slices.Sort(shares[:])
	return float64(shares[len(shares)/2])
}

// lost returns how many of our datagrams have not reached the peer.
func (s *summary) lost() uint64 {
	lost := s.closedLost
	for _, l := range s.lanes {
		lost += l.lost
	}
	return lost
}

// closeAccount keeps the totals of a lane that has ended.
func (s *summary) closeAccount(l *lane) {
	unconfirmed := l.unconfirmed(0)
	s.closedLost += l.lost
	s.closedUnconfirmed += unconfirmed
	s.host.stats.TxUnconfirmed += unconfirmed
}

// unconfirmed returns how many of our datagrams are no longer awaited, though the peer has not said what became of them.
func (s *summary) unconfirmed() uint64 {
	n := s.closedUnconfirmed
	for _, l := range s.lanes {
		n += l.unconfirmed(l.outstanding())
	}
	return n
}

// summarise sends a Summary now and then, while there are heavy flows or new losses.
func (s *summary) summarise(now mono.Time) mono.Time {
	lost := s.lost()
	if lost != s.toldLost || s.demand.heavy || s.busy && s.fresh(now) && slices.ContainsFunc(s.peer.Lanes, func(l wire.LaneSummary) bool { return l.Flows > 0 }) {
		s.host.stats.TxLost += s.newToHost(lostOut, lost-s.toldLost, now)
		s.toldLost, s.repeats = lost, 2
	}
	if s.repeats == 0 {
		return mono.Never
	}
	if due := s.told.Add(slowInterval); now < due && !s.lastTickBefore(due) {
		return s.unlessTicking(due)
	}
	s.told, s.repeats = now, s.repeats-1
	s.txLoss.add(s.tunnel.Activity().TxPackets, lost, now)
	msg := wire.Summary{Condition: s.host.Condition(), Bottlenecks: uint8(s.bottlenecks(now)), Lost: lost}
	for _, l := range s.lanes {
		msg.Lanes = append(msg.Lanes, wire.LaneSummary{
			Full: l.showsFull(now), Flows: uint8(min(l.load.Bulk+l.load.Chatty, 0x7f)), Loss: uint16(l.loss() * wire.LossScale), Lost: uint32(l.lost),
		})
	}
	s.tell(&msg, now)
	if s.txLoss.median() > path.FairLoss { // or a run of lost ones would pass for the end of the loss
		s.tell(&msg, now)
	}
	return s.unlessTicking(now.Add(slowInterval))
}

// Where reports are delayed, wake-ups are dear. So a Summary then goes with the last tick before it is due.
func (s *summary) ticksSlowly() bool { return s.delay.agreed() > 0 && s.nextTick != mono.Never }

func (s *summary) lastTickBefore(due mono.Time) bool { return s.ticksSlowly() && s.nextTick > due }

func (s *summary) unlessTicking(due mono.Time) mono.Time {
	if s.ticksSlowly() {
		return mono.Never
	}
	return due
}

func (s *summary) heardSummary(msg *wire.Summary, now mono.Time) {
	if msg.Lost < s.peer.Lost {
		return
	}
	s.host.stats.RxLost += s.newToHost(lostIn, min(msg.Lost-s.peer.Lost, math.MaxUint32), now) // or one peer could wrap the host's counter
	for i, l := range msg.Lanes {
		if l.Flows > 0 && (!s.fresh(now) || i >= len(s.peer.Lanes) || l.Flows > s.peer.Lanes[i].Flows) {
			s.peerJoined = now
		}
	}
	s.peer, s.heard = *msg, now
	s.rxLoss.add(s.peerSent(), msg.Lost, now)
}

// peerSent returns how many datagrams the peer is known to have sent.
func (s *summary) peerSent() uint64 { return s.tunnel.Activity().RxPackets + s.peer.Lost }

// lastingShare is the least part of their time that transfers which fill their paths spend behind a queue.
// CUBIC over 40 ms with a buffer of 20 ms does so for a third, and bursts on nearly idle paths for an eighth.
const lastingShare = 0.25

// bottlenecks returns how many separate, lasting queues the transfers wait in.
func (s *summary) bottlenecks(now mono.Time) int {
	if s.scheduler == nil {
		return 0
	}
	var paths []*path.Path
	var busy, queued float64
	for _, l := range s.lanes {
		if l.path == nil || l.load.Bulk == 0 {
			continue
		}
		busy, queued = busy+1, queued+l.queuedShare
		if l.showsFull(now) {
			paths = append(paths, l.path)
		}
	}
	// Chance gives several paths a brief queue each, but does not put them all in one.
	if n := s.scheduler.Bottlenecks(paths); n == 1 || queued >= lastingShare*busy {
		return n
	}
	return 0
}

// fresh reports whether the peer's Summary still describes the present.
func (s *summary) fresh(now mono.Time) bool { return now.Sub(s.heard) < giveUp }
