package wire

import (
	"bytes"
	"encoding/hex"
	"testing"
	"time"
)

var sampleAck = Ack{Lane: 2, Leg: 8, Newest: 9, Arrived: 1000, Held: 5 * time.Microsecond, Marked: 1, Stream: 6, Reached: 7, Ranges: []Range{{0, 4}, {5, 10}}}

func TestStreamVectors(t *testing.T) {
	const want = "0200080000000900000000000003e800000005000100000000000000060000000000000007020000000000000004000000050000000a"
	if got := hex.EncodeToString(sampleAck.Append(nil)); got != want {
		t.Errorf("the Ack is %s", got)
	}
	if c := NewChunkHeader(1400, 2, true); c != 0x8200000000000578 || c.Offset() != 1400 || c.ECN() != 2 || !c.Asks() {
		t.Errorf("the chunk header is %016x", c)
	}
}

func FuzzAck(f *testing.F) {
	f.Add(sampleAck.Append(nil))
	f.Add((&Ack{Ranges: []Range{{5, 10}, {0, 4}}}).Append(nil))
	f.Add((&Ack{Grant: Grant{Rate: 1e6, Train: 14000, Queue: time.Millisecond, Overflow: 0.01}}).Append(nil))
	f.Add((&Ack{Lane: MaxLanes + 1}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		var a Ack
		if a.Parse(b) != nil {
			return
		}
		if !bytes.HasPrefix(b, a.Append(nil)) || a.Lane > MaxLanes || len(a.Ranges) > MaxAckRanges {
			t.Fatalf("%x was read as %+v", b, a)
		}
		for i, r := range a.Ranges {
			if r.From >= r.To || i > 0 && r.From <= a.Ranges[i-1].To {
				t.Fatalf("the ranges %v are out of order", a.Ranges)
			}
		}
	})
}
