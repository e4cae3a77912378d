package fleetsim

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"
)

var (
	seeds     = flag.Uint64("fleet.seeds", 1, "how many seeds each shape of fleet runs")
	firstSeed = flag.Uint64("fleet.from", 1, "the first of them")
	oneSeed   = flag.Uint64("fleet.seed", 0, "run only this seed, and print all that happens")
)

const (
	storms    = 2
	stormTime = 40 * time.Second
	faultGap  = 3 * time.Second // at most
)

var shapes = map[string]shape{
	"one":              {lighthouses: 1},
	"two":              {lighthouses: 2},
	"two_with_beside":  {lighthouses: 2, beside: true},
	"three":            {lighthouses: 3},
	"four":             {lighthouses: 4},
	"four_with_beside": {lighthouses: 4, beside: true},
	"five":             {lighthouses: 5},
	"three_to_five":    {lighthouses: 3, fewest: 3, most: 5},
	"one_to_four":      {lighthouses: 2, fewest: 1, most: 4},
}

func TestStorms(t *testing.T) {
	t.Parallel()
	for name, s := range shapes {
		forSeeds(t, name, s, (*world).weatherStorms)
	}
	forSeeds(t, "two_databases", shapes["three"], (*world).split)
}

func forSeeds(t *testing.T, name string, s shape, story func(*world)) {
	first, count := *firstSeed, *seeds
	if *oneSeed != 0 {
		first, count = *oneSeed, 1
	}
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
			t.Parallel()
			mustBeRight(t, s, seed, story)
		})
	}
}

// storm is a spell of faults that overlap, while the operator works.
type storm struct {
	*world
	*rand.Rand
	pasts []past
	// These have gone back since the fleet was last well.
	database bool
	ledgers  map[*host]loss
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func (w *world) weatherStorms() {
	s := &storm{world: w, Rand: w.random(1), pasts: []past{w.remember()}}
	for n := range uint64(storms) {
		s.database, s.ledgers = false, map[*host]loss{}
		stopWork := w.work(10 * (n + 1))
		for ends := time.Now().Add(stormTime); time.Now().Before(ends); time.Sleep(time.Duration(s.Int64N(int64(faultGap)))) {
			s.fault()
		}
		if !s.calm(stopWork) {
			return
		}
	}
}

func (s *storm) fault() {
	h, light, how, then := pick(s.Rand, s.hosts), pick(s.Rand, s.candidates), pick(s.Rand, losses), pick(s.Rand, s.pasts)
	powerCut, span := s.IntN(2) == 0, time.Duration(s.Int64N(int64(12*time.Second)))
	pick(s.Rand, []func(){
		func() { h.stop(powerCut) },
		func() { light.stop(powerCut) },
		func() { light.stop(powerCut); light.start() },
		func() { s.office.stop(powerCut); s.office.start(false) },
		func() { s.office.stop(powerCut) },
		func() { s.powerCut(); s.startHostsBut(light); time.Sleep(span + span/2) },
		func() { s.powerCut(); s.startAllBut(light) },
		func() { s.startAllBut() },
		func() { s.startAllBut(light) },
		func() { s.heal(); s.startAllBut(light) },
		s.heal,
		s.partition,
		func() { s.cutOff(light) },
		func() { light.stall(span) },
		func() { s.note("%s is paused", h.name); s.net.change(func() { h.machine.frozen = true }) },
		s.office.freeze,
		func() { s.rememberIfSound() },
		func() { s.loseDatabase(how, then) },
		func() { s.loseDatabase(how, then) },
		func() { s.swapAndLoseDatabase(light, how, then) },
		func() { s.loseLedger(light, how, then) },
		func() { server := pick(s.Rand, s.servers); server.lose(how, then); server.start() },
	})()
}

func (s *storm) partition() {
	var sides []int
	for range s.hosts {
		sides = append(sides, s.IntN(2))
	}
	s.note("the hosts go to the sides %v", sides)
	s.net.change(func() {
		for i, h := range s.hosts {
			h.machine.side = sides[i]
		}
	})
}

// rememberIfSound takes no copy of a disk that is empty, as "fleet backup" would not.
func (s *storm) rememberIfSound() {
	if s.office.serving != nil {
		s.pasts = append(s.pasts, s.remember())
	}
}

// survives reports whether the fleet promises to outlast the disks that have gone back. journal/fleet-quorum.md has the table.
func (s *storm) survives() bool {
	seenThrough := true
	for _, how := range s.ledgers {
		seenThrough = seenThrough && how != rewound
	}
	if s.database {
		return len(s.ledgers) <= s.mayDie() && seenThrough
	}
	return len(s.ledgers) <= max(s.mayDie(), min(1, cmp.Or(s.fewest, s.lighthouses)-1))
}

func (s *storm) loseDatabase(how loss, then past) {
	was := s.database
	if s.database = true; !s.survives() {
		s.database = was
		return
	}
	s.office.lose(how, then)
	s.office.start(false)
}

// swapAndLoseDatabase is the worst order: a lighthouse misses some changes, and returns as the database and another go.
func (s *storm) swapAndLoseDatabase(lagging *host, how loss, then past) {
	s.heal()
	s.startAllBut(lagging)
	stop(lagging)
	time.Sleep(2 * faultGap)
	stop(pick(s.Rand, s.candidates))
	s.loseDatabase(how, then)
	lagging.start()
	time.Sleep(2 * faultGap)
}

func (s *storm) loseLedger(h *host, how loss, then past) {
	if _, again := s.ledgers[h]; again {
		return
	}
	if s.ledgers[h] = how; !s.survives() {
		delete(s.ledgers, h)
		return
	}
	h.lose(how, then)
	h.start()
}

// calm checks that the fleet works with as many lighthouses dead as may be, and then with all.
func (s *storm) calm(stopWork func()) bool {
	s.heal()
	var dead []*host
	if s.most == 0 && len(s.ledgers) == 0 {
		dead = s.minority()
	}
	stop(dead...)
	s.startAllBut(dead...)
	stopWork()
	if !s.mustWork() || !s.mustRecover() {
		return false
	}
	s.pasts = append(s.pasts, s.remember())

	s.note("a power cut, after which the authority is late")
	dead = s.minority()
	s.powerCut()
	s.startHostsBut(dead...)
	if !s.mustConnect(s.hosts[:len(s.hosts)-1]) { // the last may need a renewal
		return false
	}
	s.startAllBut(dead...)
	return s.mustWork() && s.mustRecover()
}

// minority picks as many lighthouses as may die.
func (s *storm) minority() []*host {
	named := slices.Clone(s.named)
	s.Shuffle(len(named), func(i, j int) { named[i], named[j] = named[j], named[i] })
	return named[:s.mayDie()]
}

// work keeps some commands and joins going, from a few goroutines.
func (w *world) work(stream uint64) (stop func()) {
	done, all := make(chan struct{}), new(sync.WaitGroup)
	audit := func(*rand.Rand) { _ = w.audit() }
	for i, step := range []func(*rand.Rand){w.tendTokens, w.joinSome, w.joinSome, w.banSome, w.changeRules, audit} {
		r := w.random(stream + uint64(i))
		all.Go(func() {
			for {
				select {
				case <-time.After(time.Duration(r.Int64N(int64(faultGap)))):
					step(r)
				case <-done:
					return
				}
			}
		})
	}
	return func() { close(done); all.Wait() }
}

// lateToken picks one of the last few, which may be spent or withdrawn.
func (w *world) lateToken(r *rand.Rand) (t *token) {
	w.history.with(func() { t = pick(r, w.history.tokens[len(w.history.tokens)-3:]) })
	return t
}

func (w *world) tendTokens(r *rand.Rand) {
	if r.IntN(3) == 0 {
		_ = w.withdraw(w.lateToken(r))
	} else {
		_, _ = w.newToken(1+r.IntN(4), day)
	}
}

func (w *world) joinSome(r *rand.Rand) { _ = w.join(w.lateToken(r), r.IntN(4) == 0) }

func (w *world) banSome(r *rand.Rand) {
	w.mu.Lock()
	victim := w.servers[0] // which goes on running
	revokesServer := r.IntN(12) == 0
	victim.revoked = victim.revoked || revokesServer
	w.mu.Unlock()
	if revokesServer {
		_ = w.revoke(victim.material.Certs[0])
		return
	}
	command := pick(r, []func(cert.Certificate) error{w.revoke, w.revoke, w.demote})
	if c := w.takeIdle(); c != nil {
		_ = command(c)
	}
}

// changeRules may add or remove a lighthouse.
func (w *world) changeRules(r *rand.Rand) {
	named, h := slices.Clone(w.named), pick(r, w.candidates)
	switch i := slices.Index(named, h); {
	case w.most == 0:
	case i < 0:
		named = append(named, h)
	case len(named) > w.fewest:
		named = slices.Delete(named, i, i+1)
	}
	_ = w.setRules(named)
}
