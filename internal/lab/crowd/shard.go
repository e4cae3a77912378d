package crowd

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"laneway/internal/lab"
	"laneway/internal/mono"
	"laneway/internal/timer"
)

const (
	poolSize      = 128 // as a daemon's
	firstPoolPort = 20000
	// turn bounds a shard's timers, and its jobs, between two looks at its sockets.
	turn = 2 * time.Millisecond
)

// shard is one goroutine, and the peers that take turns on it.
type shard struct {
	sockets

	mu     sync.Mutex           // guards the rest, and all of each peer
	peers  map[netip.Addr]*peer // that run, by underlay address
	timers timer.Queue
	jobs   []func() // public-key work
	load   load
}

// load says how well a shard keeps up.
type load struct {
	busy time.Duration
	lag  time.Duration // the longest that a datagram, timer or job waited
}

func newShard(number int) *shard {
	s := &shard{peers: map[netip.Addr]*peer{}}
	s.ports = []uint16{uint16(lab.Port + number)}
	for i := range poolSize {
		s.ports = append(s.ports, uint16(firstPoolPort+number*poolSize+i))
	}
	return s
}

// serve polls at least once a turn, so that nobody who sets a timer needs to wake it.
func (s *shard) serve(ctx context.Context) {
	for wait := turn; ctx.Err() == nil; {
		ready := s.wait(wait)
		s.mu.Lock()
		began := mono.Now()
		for _, socket := range ready {
			s.drain(int(socket.Fd), began)
		}
		forTurn(s.fireTimer)
		forTurn(s.runJob)
		now := mono.Now()
		s.load.busy += now.Sub(began)
		if wait = min(max(s.timers.Deadline().Sub(now), 0), turn); len(s.jobs) > 0 {
			wait = 0
		}
		s.mu.Unlock()
	}
}

// forTurn repeats a step until it finds nothing to do, or the turn is over.
func forTurn(step func() bool) {
	for end := mono.Now().Add(turn); step(); {
		if mono.Now() > end {
			return
		}
	}
}

func (s *shard) waitedSince(due mono.Time) { s.load.lag = max(s.load.lag, mono.Now().Sub(due)) }

// drain takes all that a socket had received by some time. If a backlog were left on the busiest
// port alone, its peers would take that path for dead, and their searches would add to the backlog.
func (s *shard) drain(slot int, by mono.Time) {
	for a, ok := s.read(slot); ok; a, ok = s.read(slot) {
		if p := s.peers[a.to]; p != nil {
			s.waitedSince(a.at)
			p.run(func(now mono.Time) {
				p.inbound.Open(a.GSOBatch, a.path, a.at, now)
				p.inbound.Commit(now)
			})
		}
		if a.at > by {
			return
		}
	}
}

func (s *shard) fireTimer() bool {
	due := s.timers.Deadline()
	if due > mono.Now() {
		return false
	}
	s.waitedSince(due)
	s.timers.Run(due)
	return true
}

func (s *shard) runJob() bool {
	if len(s.jobs) == 0 {
		return false
	}
	job := s.jobs[0]
	s.jobs = s.jobs[1:]
	job()
	return true
}
