package wire

import (
	"testing"

	"laneway/internal/qos"
)

func TestARankFollowsAnAckWithOrWithoutAGrant(t *testing.T) {
	for _, grant := range []Grant{{}, {Rate: 320_000, Train: 15400}} {
		sent, got := sampleAck, Ack{}
		sent.Grant, sent.Rank = grant, StreamRank{7, qos.Rank{Class: qos.Bulk, Outranked: true}}
		b := sent.Append(nil)
		if err := got.Parse(b); err != nil || got.Grant != grant || got.Rank != sent.Rank {
			t.Errorf("%x was read as %+v: %v", b, got, err)
		}
		b[len(b)-1] = uint8(qos.Count)
		if err := got.Parse(b); err != nil || got.Rank != (StreamRank{}) {
			t.Errorf("an unknown class was read as %+v: %v", got.Rank, err)
		}
	}
}
