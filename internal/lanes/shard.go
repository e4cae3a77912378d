package lanes

import (
	"hash/crc32"
	"math/rand/v2"
	"sync"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// A host with thousands of peers deals its light tunnels into shards, by peer, and a Tick with much to do runs those side by side.
// The rest of the control plane waits meanwhile, so shards share only what host lists. See journal/control-shards.md.
//
// Any other tunnel is in the main shard, which never runs beside another. So only that opens lanes, schedules, or looks at a relay's driver.

const (
	// One goroutine keeps up with manyTunnels, so until then all are in the main shard.
	manyTunnels = 1024
	// Waking another goroutine costs about ten steps, and is done for no fewer than worthSharing.
	worthSharing = 64
)

// Fan calls run once for each number below n, on any goroutines, and returns when all have.
type Fan func(n int, run func(int))

// shard is a host as some of its drivers see it.
type shard struct {
	*host
	timers timer.Queue
	// posted is what the plane has told a light shard's drivers, since postedAt.
	posted   []posting
	postedAt mono.Time
	// deferred is what a shard has left until the others have ended.
	deferred []func(mono.Time)

	stats  Stats
	events events
	buf    []byte
	// tickPhase is for sharedTick, and is 0 until that needs it.
	tickPhase mono.Time
}

type posting struct {
	driver *driver
	event  plane.Event
}

func (h *host) mainShard() *shard { return h.shards[0] }

// isLight reports whether a step will touch nothing of the host's that lacks a lock.
func (k *driver) isLight(now mono.Time) bool {
	wantsLanes := k.host.Always || now < k.demand.lastHeavy.Add(idleClose) || max(k.greeting.own.Want, k.greeting.peer.Want) > 0
	countsSessions := k.paths.OwnNAT == wire.ChangesPorts
	return len(k.lanes) == 1 && !wantsLanes && !countsSessions && !k.fixed() && k.pings == nil
}

// mustWait reports whether the driver may not go on while shards run side by side.
func (k *driver) mustWait(now mono.Time) bool { return k.host.fanned && !k.isLight(now) }

// alone calls f as soon as no other shard runs.
func (s *shard) alone(f func(mono.Time), now mono.Time) {
	if s.fanned {
		s.deferred = append(s.deferred, f)
	} else {
		f(now)
	}
}

// place puts the driver in the shard where it now belongs. A peer's tunnels share a Record, and so a shard.
func (k *driver) place(now mono.Time) {
	to, light := k.host.mainShard(), k.host.shards[1:]
	if len(light) > 0 && len(k.host.drivers) >= manyTunnels && k.isLight(now) {
		addr := k.addrs[0].As16()
		to = light[crc32.ChecksumIEEE(addr[:])%uint32(len(light))]
	}
	if to != k.host || k.timer == nil {
		k.timer.Stop()
		k.host, k.timer = to, to.timers.New(k.run)
	}
}

// Post keeps an event for the next Tick, if a light shard can take it there. Otherwise it reports false.
func (m *Manager) Post(e plane.Event, now mono.Time) bool {
	if len(m.links) < manyTunnels || e.Kind != plane.EventLaneControl && e.Kind != plane.EventActive {
		return false
	}
	k := m.links[e.Tunnel]
	if k == nil || k.host == m.host.mainShard() {
		return false
	}
	if len(k.host.posted) == 0 {
		k.host.postedAt = now
	}
	k.host.posted = append(k.host.posted, posting{k, e})
	return true
}

func (s *shard) readPosted(now mono.Time) {
	for i := range s.posted {
		if p := s.posted[i]; s.fanned && (p.driver.host != s || !p.driver.isLight(now)) {
			s.deferred = append(s.deferred, func(now mono.Time) { p.driver.handle(p.event, now) })
		} else {
			p.driver.handle(p.event, now)
		}
	}
	clear(s.posted)
	s.posted = s.posted[:0]
}

// runLight gives each light shard a turn.
func (h *host) runLight(timersToo bool, now mono.Time) {
	light, work := h.shards[1:], 0
	for _, s := range light {
		work += len(s.posted) + s.timers.Due(now, worthSharing)
	}
	turn := func(i int) {
		if light[i].readPosted(now); timersToo {
			light[i].timers.RunTurn(now)
		}
	}
	if work < worthSharing {
		InOrder(len(light), turn)
		return
	}
	h.fanned = true
	h.Fan(len(light), turn)
	h.fanned = false
	for _, s := range light {
		for _, f := range s.deferred {
			f(now)
		}
		s.deferred = nil
	}
}

// InOrder is the Fan that uses only its caller's goroutine.
func InOrder(n int, run func(int)) {
	for i := range n {
		run(i)
	}
}

// sharedSource lets shards draw from one source.
type sharedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *sharedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}

func shared(source rand.Source) *rand.Rand { return rand.New(&sharedSource{source: source}) }
