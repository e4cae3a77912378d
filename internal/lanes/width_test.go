package lanes_test

import (
	"testing"

	"laneway/internal/sim"
)

// A route that was added by hand can have the device's MTU, which another peer's route has raised.
func TestPacketsLongerThanWasProbedAreFitted(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: ms, MaxSize: 1500}, func(s scene) {
		s.start()
		s.w.Run(second)
		long := s.w.AddFlow(s.a, s.b, 10*ms, 4000)
		if s.w.Run(2 * second); long.Lost() > 1 {
			s.Errorf("%d of %d packets were lost", long.Lost(), long.Sent)
		}
	})
}

func TestAPathIsNotNarrowOnceTheMTUFitsIt(t *testing.T) {
	eachSeed(t, 4, sim.Link{Delay: ms, MaxSize: 1000}, func(s scene) {
		s.start()
		s.steady(s.a, s.b, 1, 10*ms)
		if s.w.Run(5 * second); s.status().PathMTU == 0 {
			s.Fatal("the path's width was not found")
		}
		s.a.Config.Tun.MTU = 900
		if s.a.Reload(); s.status().PathMTU != 0 {
			s.Errorf("a path of %d is called narrower than 900", s.status().PathMTU)
		}
	})
}
