package lanes

import (
	"sync"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// Each busy tunnel costs its host a tick and two reports in every interval, and probes, however little it carries.
// So a host with many lengthens their intervals, and the cost of them all stays about that of prompt tunnels.

const (
	// promptTunnels is how many busy tunnels add one path.ReportInterval to the interval of each.
	promptTunnels = 10
	// maxLoadDelay keeps a failover, which may wait for two intervals, ahead of TCP's second retry at 0.6 s.
	maxLoadDelay = 180 * time.Millisecond
	// It does not bound a tunnel with transferRate, in bytes a second. That is a stream's, whose losses do not wait for TCP.
	transferRate = 30e3
	// The transfers of so many scheduledTunnels can fill the paths that hashing has left empty.
	scheduledTunnels = 32
	// shareMemory is the time constant of a tunnel's rate, as its share of the host's is judged.
	shareMemory = time.Second
	crowdMemory = 3 * time.Second
	// crowdTunnels that carry transfers are a crowd. One does so for carryMemory after a tick in which it had transferRate and a firstFlight.
	crowdTunnels, carryMemory, firstFlight = 2 * promptTunnels, 2 * (wire.MaxSkip + path.ReportInterval), 8 << 10
	// No more than maxCrowdLoss is put down to the crowd.
	maxCrowdLoss = 0.1
	// priorRate, in bytes a second, is added to each, so that tunnels whose transfers have only begun count as equals.
	priorRate = 1e6
)

// load is what some busy tunnels add up to.
type load struct {
	// Of the tunnels, some are carrying a transfer either way, some sending one, and some have theirs scheduled.
	tunnels, carrying, sending, scheduled int
	rate                                  float64 // bytes a second, both ways
	// sent and lost count the latest datagrams.
	sent, lost float64
}

func (a load) plus(sign int, b load) load {
	f := float64(sign)
	return load{a.tunnels + sign*b.tunnels, a.carrying + sign*b.carrying, a.sending + sign*b.sending, a.scheduled + sign*b.scheduled, a.rate + f*b.rate, a.sent + f*b.sent, a.lost + f*b.lost}
}

// hostLoad is the load of all a host's tunnels.
type hostLoad struct {
	mu  sync.Mutex
	sum load
	// crowd is the most tunnels of late, fading with crowdMemory. Many of a crowd's transfers are stalled or between files at any time.
	crowd float64
	at    mono.Time
}

// replace changes one tunnel's part, and returns the new sum, with the crowd for its tunnels.
func (h *hostLoad) replace(old, part load, now mono.Time) load {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sum = h.sum.plus(-1, old).plus(1, part)
	now = max(now, h.at)
	h.crowd, h.at = max(float64(h.sum.tunnels), h.crowd*(1-path.Gain(now.Sub(h.at), crowdMemory))), now
	sum := h.sum
	sum.tunnels = int(h.crowd)
	return sum
}

// loadShare is one tunnel's part of a hostLoad.
type loadShare struct {
	host *hostLoad
	// part is zero unless the tunnel is busy. total is the host's sum, as of the last count.
	part, total      load
	rate, sent, lost float64
	bytes            uint64 // as of sampled
	sampled          mono.Time
	// It counts as carrying until carried.
	carried mono.Time
}

// count brings the tunnel's part up to date.
func (s *loadShare) count(busy bool, d *demand, scheduled bool, now mono.Time) {
	if d.heavy {
		s.carried = now.Add(carryMemory)
	}
	var part load
	if busy {
		part = load{tunnels: 1, rate: s.rate, sent: s.sent, lost: s.lost}
	}
	if busy && s.carrying(now) {
		part.carrying = 1
	}
	if busy && d.transfers > 0 {
		part.sending = 1
	}
	if busy && scheduled {
		part.scheduled = 1
	}
	s.part, s.total = part, s.host.replace(s.part, part, now)
}

// leave takes the tunnel out of the count.
func (s *loadShare) leave() { s.part, s.total = load{}, s.host.replace(s.part, load{}, s.sampled) }

// sample takes the bytes that the tunnel has carried so far.
func (s *loadShare) sample(bytes uint64, lanes []*lane, now mono.Time) {
	s.sent, s.lost = 0, 0
	for _, l := range lanes {
		s.sent, s.lost = s.sent+l.recentSent, s.lost+l.recentLost
	}
	span := max(now.Sub(s.sampled), 1)
	s.rate += path.Gain(span, shareMemory) * (float64(bytes-s.bytes)/span.Seconds() - s.rate)
	if float64(bytes-s.bytes) >= max(firstFlight, transferRate*min(span, wire.MaxSkip).Seconds()) {
		s.carried = now.Add(carryMemory)
	}
	s.bytes, s.sampled = bytes, now
}

func (s *loadShare) carrying(now mono.Time) bool { return now < s.carried }

// maySchedule reports whether the host has use for one more scheduler.
func (s *loadShare) maySchedule() bool { return s.total.scheduled < scheduledTunnels }

// equals returns how many tunnels like this one would make up the load of so many of the host's. One that
// carries a fifth of the host's bytes is one of five, however many slower ones there are.
func (s *loadShare) equals(of int) int {
	tunnels := float64(of)
	return int(min(tunnels, (s.total.rate+tunnels*priorRate)/(s.rate+priorRate)))
}

// delay returns what the host's load adds to the tunnel's interval.
func (s *loadShare) delay() time.Duration {
	most := maxLoadDelay
	if s.rate >= transferRate {
		most = wire.MaxSkip
	}
	return min(time.Duration(max(s.equals(s.total.tunnels)/promptTunnels-1, 0))*path.ReportInterval, most)
}

// crowded reports whether the tunnel is one of so many that the others' data fills the queues which it meets.
func (s *loadShare) crowded() bool { return s.equals(s.total.carrying) >= crowdTunnels }

// sendsToCrowd is for a tunnel that would escape a crowd by taking more than its share.
func (s *loadShare) sendsToCrowd() bool { return s.total.sending >= crowdTunnels }

// usualLoss returns the share of a transfer's datagrams that the crowd's own queues may explain.
func (s *loadShare) usualLoss() float64 {
	if !s.crowded() {
		return 0
	}
	return min(2*s.total.lost/max(1, s.total.sent), maxCrowdLoss)
}
