package sim_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/mesh/admit"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestCallerThatFindsTheQueueFullIsToldWhenToCallAgain(t *testing.T) {
	eachCaller(t, func(s scene, hub, caller *sim.Host) {
		hub.Workers, hub.JobTime = 1, ms/2
		s.startAll()
		sent := s.record(wire.TypeHandshake)
		s.greet(caller, hub)
		caller.Stop()
		caller.Start()

		// Each copy differs in its certificate's signature, so only a job can refuse it. They keep the queue full for 0.3 s.
		hello := (*sent)[0].Data
		payload, err := wire.ParseHandshakePayload(hello[wire.HeaderLen+64:])
		s.check(err)
		signature := bytes.Index(hello, payload.Cert) + len(payload.Cert) - 16
		for i := range admit.MaxStrangers + 3000 {
			junk := bytes.Clone(hello)
			copy(junk[signature:], fmt.Sprint(i, "junk"))
			junk[wire.HeaderLen]++ // which takes away its mark
			from := netip.AddrFrom4([4]byte{100, 64, byte(i >> 8), byte(i)})
			s.After(time.Duration(max(0, i-admit.MaxStrangers))*ms/10, func() {
				s.Net.Send(sim.Datagram{From: netip.AddrPortFrom(from, 1), To: hub.Listen(), Data: junk})
			})
		}
		s.run(10*ms + ms/4)
		calls, laters := 0, 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if h, _ := wire.ParseHeader(d.Data); h.Type == wire.TypeHandshake && d.From.Addr() == caller.Public {
				calls++
			} else if h.Type == wire.TypeRecvError && d.To.Addr() == caller.Public {
				laters++
			}
			return true
		}
		flow := s.AddFlow(caller, hub, 100*ms, 100)
		s.run(400 * ms)
		if caller.Nebula {
			s.want(laters == 0, "a Nebula was sent %d recv_errors", laters)
		} else {
			s.want(calls == 1 && laters == 1, "%d calls drew %d recv_errors while the queue was full", calls, laters)
		}
		s.resume(3*second, []*sim.Flow{flow})
	})
}
