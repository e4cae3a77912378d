package seal

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"laneway/internal/config"
	"laneway/internal/wire"
)

// GRO can put datagrams of any kind in one GSO batch.
func TestPackedBodiesSurviveTheRestOfTheirBatch(t *testing.T) {
	k, iv := NewKey(config.CipherAES, func() Secret { return Secret{} }, nil), new(Nonce)[:]
	kinds := []wire.PayloadType{wire.PayloadHead, wire.PayloadSlice, wire.PayloadSlice, wire.PayloadBare}
	rapid.Check(t, func(t *rapid.T) {
		var p OpenBuffer
		var sent, opened [][]byte
		for range rapid.IntRange(1, 3).Draw(t, "GSO batches") {
			var gso []byte
			size := rapid.IntRange(1, 200).Draw(t, "size")
			for _, kind := range rapid.SliceOfN(rapid.SampledFrom(kinds), 1, 20).Draw(t, "kinds") {
				header := (&wire.Header{Type: wire.TypeLaneData, Subtype: wire.LaneSubtype(kind, 0)}).Append(nil)
				body := bytes.Repeat([]byte{byte(len(sent))}, size)
				gso, sent = k.Seal(append(gso, header...), iv, body, header), append(sent, body)
			}
			p.Begin(gso)
			for n := size + wire.Overhead; len(gso) > 0; gso = gso[n:] {
				h, _ := wire.ParseHeader(gso) // as written above
				body, err := k.Open(p.Place(h, gso[:n]), iv, gso[wire.HeaderLen:n], gso[:wire.HeaderLen])
				if err != nil {
					t.Fatalf("datagram %d was overwritten before its turn", len(opened))
				}
				opened = append(opened, body)
			}
		}
		for i := range sent {
			if !bytes.Equal(opened[i], sent[i]) {
				t.Fatalf("body %d was overwritten", i)
			}
		}
	})
}
