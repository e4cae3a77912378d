//go:build ipsecmb

package gcm

import (
	"runtime"
	"testing"
)

// Data that has waited for a window is no longer in the core's cache.
func BenchmarkSealBatch(b *testing.B) {
	const size, batch = 1432, 44
	batcher := BatcherOf(New(new([32]byte)))
	if batcher == nil {
		b.Fatal("this processor cannot run the library")
	}
	for name, batches := range map[string]int{"hot": 1, "cold": 8192} {
		b.Run(name, func(b *testing.B) {
			in, out, ops := make([]byte, batches*batch*size), make([]byte, batch*(size+32)), make([]Op, batch)
			for i := range in {
				in[i] = 1
			}
			b.SetBytes(size * batch)
			for n := 0; b.Loop(); n = (n + 1021) % batches {
				for i := range ops {
					ops[i] = SealOp(out[i*(size+32):][:HeaderLen], in[(n*batch+i)*size:][:size])
				}
				batcher.SealAll(ops)
			}
			runtime.KeepAlive([][]byte{in, out})
		})
	}
}
