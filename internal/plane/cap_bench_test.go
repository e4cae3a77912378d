package plane_test

import (
	"testing"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

// BenchmarkCap takes one read from the device to the network, with no kernel, under no cap and under one that it never reaches.
func BenchmarkCap(b *testing.B) {
	for _, c := range []struct {
		name          string
		small, capped bool
	}{{"small/none", true, false}, {"small/capped", true, true}, {"bulk/none", false, false}, {"bulk/capped", false, true}} {
		b.Run(c.name, func(b *testing.B) {
			w, p := newPair(b, true)
			if c.capped {
				p.a.SetCaps(capAt(100e9, p.b))
			}
			sent := 0
			out := p.a.NewOutbound(funcIO{send: func(int, []plane.GSOBatch) { sent++ }})
			src, dst := portOf(p.a.v6, 1), portOf(p.b.v6, openPort)
			reads, q := queue{offloadtest.Super(tcp(src, dst, 1, noise(60000)), 1300)}, new(queue)
			if c.small {
				reads = queue{offloadtest.Plain(packettest.UDP(src, dst, noise(64)))}
			}
			b.ReportAllocs()
			for b.Loop() {
				*q, w.now = reads, w.now.Add(100_000)
				_, _, _ = out.Take(p.a.ingress, q, w.now)
				out.Flush(w.now)
			}
			if sent < b.N {
				b.Fatalf("%d of %d were sent", sent, b.N)
			}
		})
	}
}
