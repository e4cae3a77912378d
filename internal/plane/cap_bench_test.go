package plane_test

import (
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/plane"
)

func BenchmarkCap(b *testing.B) {
	for _, kind := range []string{"none", "capped"} {
		b.Run(kind, func(b *testing.B) {
			own, timer := 0, 0
			w, p := newPair(b, true, func(_ *config.Firewall, c *plane.Config) {
				c.NewIO = func() plane.IO {
					return funcIO{send: func(_ int, g []plane.GSOBatch) {
						for _, x := range g {
							timer += len(x.Data)
						}
					}}
				}
			})
			if kind == "capped" {
				p.a.SetCaps([]config.RateCap{{Ranges: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}, Rate: 100e9}})
			}
			out := p.a.NewOutbound(funcIO{send: func(_ int, g []plane.GSOBatch) {
				for _, x := range g {
					own += len(x.Data)
				}
			}})
			reads, q := queue{offloadtest.Super(tcp(portOf(p.a.v6, 1), portOf(p.b.v6, openPort), 1, noise(60000)), 1300)}, new(queue)
			b.ReportAllocs()
			for b.Loop() {
				*q, w.now = reads, w.now.Add(100_000)
				_, _, _ = out.Take(p.a.ingress, q, w.now)
				out.Flush(w.now)
				p.a.Expire(w.now)
			}
			b.ReportMetric(float64(own)/float64(b.N), "ownB/op")
			b.ReportMetric(float64(timer)/float64(b.N), "timerB/op")
		})
	}
}
