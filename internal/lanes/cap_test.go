package lanes_test

import (
	"fmt"
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/knownbug"
	"laneway/internal/sim"
)

// Reports on what a host receives are counted by its cap, but never wait for it.
func TestAHostUnderALowCapSendsWhileItReceives(t *testing.T) {
	const rate, span = 100e3, 10 * second
	eachSeed(t, 8, sim.Link{Delay: ms}, func(s scene) {
		s.a.Config.Listen.RateCaps = []config.RateCap{{Ranges: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}, Rate: rate}}
		s.start()
		for _, name := range []string{"c", "d", "e"} {
			sender := s.w.AddHost(name)
			sender.Knows(s.a)
			sender.Start()
			s.steady(sender, s.a, 8, 2*ms)
		}
		s.w.Run(3 * second)
		var bits float64
		s.w.Net.Tap = func(d sim.Datagram) bool {
			if d.From.Addr() == s.a.Public {
				bits += 8 * float64(len(d.Data)+28)
			}
			return true
		}
		light := s.w.AddFlow(s.a, s.b, second, 56)
		if s.w.Run(span); light.Lost() > 1 {
			s.Errorf("%d of %d light packets have not left", light.Lost(), light.Sent)
		}
		var over error
		if sent := bits / span.Seconds(); sent > 1.05*rate {
			over = fmt.Errorf("%.0f bit/s were sent under a cap of %.0f", sent, rate)
		}
		knownbug.Always(s, "reports-fill-a-low-cap", over)
	})
}
