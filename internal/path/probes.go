package path

import (
	"math/rand/v2"
	"time"

	"laneway/internal/mono"
)

// maxProbes bounds the probes that one peer's answers are awaited for.
const maxProbes = 4096

// maxLostInARow bounds the losses that one gap in a path's answers counts for. A longer gap is an outage.
const maxLostInARow = 8

// Probe is one that has been sent.
type Probe struct {
	Path *Path
	// Sent is the same for all the probes of a round, and Left is when this one was handed to the kernel.
	Sent, Left mono.Time
	// Size is its padding, and Long says that this is as much as data needs.
	Size int
	Long bool
	// Proof says that it is part of a ProofRun.
	Proof bool
	// Nonce, if set, is what the peer must echo.
	Nonce uint32

	// number counts the probes on its path, and short those with no padding.
	number, short  uint32
	answered, lost bool
}

// Probes is the probes to one peer that await an answer. One is lost only on relative evidence, as in RACK
// (RFC 8985): it is overdue, and another that left no earlier has been answered. So a peer that is
// paused or overloaded, and silent on every path, fails none of them.
type Probes struct {
	// Answered is when the newest answered probe left.
	Answered mono.Time
	// Record is the peer's, and is told of each probe's fate.
	Record *Record
	// Jitter is how much of a rise in some path's round trip is taken for no queue that drops probes in bursts.
	Jitter time.Duration
	// Shared is the loss that the peer's trunk is known to have on its paths as a whole.
	Shared float64

	sent  []Probe // in order
	first uint32  // one less than the ID of sent[0]
	// ids has the ID of each probe in sent that has a nonce.
	ids map[uint32]uint32
	// judged counts those at the start of sent that are answered or lost.
	judged int
	// heard is when Answered last rose.
	heard mono.Time
	due   mono.Time
	// usual is the share of probes lost on spare paths that work, and fades with time.
	usual float64
	// linkLoss is that of the link of the last path to answer.
	linkLoss float64
}

// Tolerance returns the loss above which a path to this peer is worse than the best of the others.
// Where most paths are lossy so is their mean, which therefore counts only while none is known to beat it.
func (ps *Probes) Tolerance() float64 {
	return tolerance(max(ps.Shared, ps.Record.leastLoss(ps.usual, ps.Jitter, ps.heard)))
}

// OwnProbes returns how many probes go on a potentially failed path in each round.
func (ps *Probes) OwnProbes() int { return ownProbes(ps.byChance()) }

// byChance returns the share of probes that a path which works may lose. The usual loss fades between searches, so while
// that shows any loss on spares, the link's record stands for how much.
func (ps *Probes) byChance() float64 {
	if ps.usual <= FairLoss {
		return max(ps.usual, ps.Shared)
	}
	return max(ps.usual, ps.linkLoss, ps.Shared)
}

// Carried notes what some paths have lately lost of some data. The usual loss is no more than that may be by chance.
func (ps *Probes) Carried(sent, lost float64) { ps.usual = min(ps.usual, 2*(lost+lossyExcess)/sent) }

// CarriedClean counts datagrams of paths that are losing none toward the usual loss. Of a slow flow, Carried sees too few at once to tell.
func (ps *Probes) CarriedClean(n float64) { ps.usual *= usualLossMemory / (usualLossMemory + n) }

// LostLong takes some datagrams that a path has lost, which for all that is known were of full size.
func (ps *Probes) LostLong(p *Path, n int, now mono.Time) { p.lostLong(n, ps.usual, now) }

// raiseUsual notes that no path has proved better than a lossy one. If that goes on, the loss is on every path.
func (ps *Probes) raiseUsual() { ps.usual += FairLoss / 2 }

// NextID returns the ID that the next probe will have. None is 0, until they wrap after 2^32.
func (ps *Probes) NextID() uint32 { return ps.first + uint32(len(ps.sent)) + 1 }

// NewNonce draws one that is not 0 and not in use. IDs count up, so a peer could echo that of a probe which
// never reached it, and so have data sent to another's address (RFC 9000, 8.2.1). secret must be unpredictable.
func (ps *Probes) NewNonce(secret *rand.Rand) uint32 {
	for {
		if nonce := secret.Uint32(); nonce != 0 && ps.ids[nonce] == 0 {
			return nonce
		}
	}
}

// IDOf returns the ID of the probe that has a nonce, or 0.
func (ps *Probes) IDOf(nonce uint32) uint32 { return ps.ids[nonce] }

// Add records a probe, which gets NextID.
func (ps *Probes) Add(probe Probe) {
	if len(ps.sent) == maxProbes {
		ps.forget(1)
	}
	if probe.Nonce != 0 {
		if ps.ids == nil {
			ps.ids = map[uint32]uint32{}
		}
		ps.ids[probe.Nonce] = ps.NextID()
	}
	probe.Path.probes++
	if probe.Size == 0 {
		probe.Path.shortProbes++
		ps.Record.ask(probe.Path.Route, probe.Sent)
	}
	probe.number, probe.short = probe.Path.probes, probe.Path.shortProbes
	ps.sent, ps.due = append(ps.sent, probe), min(ps.due, probe.Sent.Add(MaxQueue))
	if probe.Long {
		probe.Path.LongSent = probe.Sent
	}
	if probe.Proof {
		probe.Path.proofSent = probe.Sent
	}
}

func (ps *Probes) forget(n int) {
	for _, probe := range ps.sent[:n] {
		delete(ps.ids, probe.Nonce)
	}
	clear(ps.sent[:n])
	ps.sent, ps.first, ps.judged = ps.sent[n:], ps.first+uint32(n), max(0, ps.judged-n)
	if len(ps.sent) == 0 {
		ps.sent, ps.ids = nil, nil
	}
}

// Answer takes an answer that arrived at a time, after the peer had held it for a while. It returns
// the probe, or false for an unknown ID or a repeat.
func (ps *Probes) Answer(id uint32, held time.Duration, arrived, now mono.Time) (Probe, bool) {
	i := id - ps.first - 1
	if i >= uint32(len(ps.sent)) || ps.sent[i].answered {
		return Probe{}, false
	}
	probe := &ps.sent[i]
	probe.answered = true
	if p := probe.Path; !p.InUse && p.state != Failed {
		// A longer gap is an outage, or one overflow.
		lost := float64(min(max(int32(probe.number-p.newest)-1, 0), OwnProbes))
		ps.usual += (lost - (lost+1)*ps.usual) / usualLossMemory
	}
	probe.Path.answer(probe, arrived.Sub(probe.Left)-held, ps.Tolerance())
	ps.Record.Arrived(probe.Path, probe.Path.passedBy(probe), 1, now)
	ps.linkLoss = ps.Record.Link(probe.Path.Route).Loss.Rate()
	probe.Path.mayBeLossy = ps.Record.Path(probe.Path.Route).Loss.mayBeHeavy()
	ps.Heard(probe.Sent, now)
	return *probe, true
}

// Heard takes an answer to some probe, of which it is known only that it left no earlier than a time.
func (ps *Probes) Heard(sent, now mono.Time) {
	if sent > ps.Answered {
		ps.usual *= 1 - Gain(now.Sub(ps.heard), maxHoldDown)
		ps.Answered, ps.heard, ps.due = sent, now, now
	}
}

// Expire tells paths of the probes that are now lost, forgets the old ones, and returns when to call it again.
func (ps *Probes) Expire(now mono.Time) mono.Time {
	if now < ps.due {
		return ps.due
	}
	ps.due = mono.Never
	for i := ps.judged; i < len(ps.sent) && ps.sent[i].Sent <= ps.Answered; i++ {
		probe := &ps.sent[i]
		if !probe.answered && !probe.lost {
			due := probe.Left.Add(probe.Path.RTT.PTO())
			if probe.Sent == ps.Answered { // after a pause at either end, a round's answers need a moment to follow its first
				due = max(due, ps.heard.Add(MaxAckDelay))
			}
			if now < due {
				ps.due = min(ps.due, due)
				continue
			}
			probe.lost = true
			if probe.Path.endsAnswers(probe) {
				ps.Record.lose(probe.Path.Route)
			}
			probe.Path.miss(probe, ps.byChance(), now)
		}
		if i == ps.judged {
			ps.judged++
		}
	}
	old := 0
	for old < len(ps.sent) && (ps.sent[old].answered || now.Sub(ps.sent[old].Sent) >= MaxQueue) {
		old++
	}
	if ps.forget(old); len(ps.sent) > 0 {
		ps.due = min(ps.due, ps.sent[0].Sent.Add(MaxQueue))
	}
	return ps.due
}
