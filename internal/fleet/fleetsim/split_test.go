package fleetsim

import (
	"time"

	"laneway/internal/config"
)

// split starts a second authority on a copy of the database, as with two primaries, and moves the hosts to and fro.
// No host restarts, since an authority that has been overtaken still confirms those.
func (w *world) split() {
	twin := &office{world: w, machine: w.net.newMachine(), dir: w.newDir()}
	for _, h := range w.hosts {
		stop(h)
		h.own.Fleet.Authorities = []config.HostPort{twin.address()}
	}
	w.mustRecover()
	w.net.change(func() { twin.machine.side = 1 })
	imageOf(w.office.dir).copyTo(twin.dir)
	twin.start(false)
	w.mu.Lock()
	w.twin = twin
	w.mu.Unlock()

	s, stopWork := &storm{world: w, Rand: w.random(1)}, w.work(10)
	for ends := time.Now().Add(3 * stormTime); time.Now().Before(ends); time.Sleep(time.Duration(s.Int64N(int64(5 * faultGap)))) {
		s.partition()
		side, o := s.IntN(2), pick(s.Rand, []*office{w.office, twin, nil})
		w.net.change(func() { w.laptop.side = side })
		if o != nil {
			o.stop(false)
			o.start(false)
		}
	}
	twin.stop(true)
	w.mu.Lock()
	w.twin = nil
	w.mu.Unlock()
	w.heal()
	stopWork()
	w.mustRecover()
}
