package plane_test

import (
	"testing"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

// BenchmarkCarry takes one read from one host's device to the other's, with no kernel between.
func BenchmarkCarry(b *testing.B) {
	for _, kind := range []string{"small", "bulk"} {
		b.Run(kind, func(b *testing.B) {
			w, p := newPair(b, true)
			p.openLane()
			p.use(1)
			written := 0
			in := p.b.NewInbound(funcIO{deliver: func([][]byte) { written++ }})
			out := p.a.NewOutbound(funcIO{send: func(_ int, gsos []plane.GSOBatch) {
				for _, gso := range gsos {
					in.Open(gso, p.a.via(0), w.now, w.now)
				}
				in.Commit(w.now)
			}})
			src, dst := portOf(p.a.v6, 1), portOf(p.b.v6, openPort)
			reads, q := queue{offloadtest.Plain(packettest.UDP(src, dst, noise(64)))}, new(queue)
			if kind == "bulk" {
				reads = queue{offloadtest.Super(tcp(src, dst, 1, noise(60000)), 1300)}
			}
			for b.Loop() {
				*q, w.now = reads, w.now.Add(10_000)
				_, _, _ = out.Take(p.a.ingress, q, w.now)
				out.Flush(w.now)
			}
			if written < b.N {
				b.Fatalf("%d of %d were delivered", written, b.N)
			}
		})
	}
}
