package chaos

import (
	"slices"
	"testing"
)

func withID(id byte, packet []byte) []byte {
	packet = slices.Clone(packet)
	packet[5] = id
	return packet
}

func TestLostCopyDoesNotHideADoubledSegment(t *testing.T) {
	type packets = [][]byte
	const seq = 1<<32 - 1500
	data, retry, piece := segment(0, seq, 7, 3000), segment(0, seq, 8, 3000), segment(0, seq+1000, 7, 1000)
	ack, duplicateAck := withID(1, segment(0, 1500, 8, 0)), withID(2, segment(0, 1500, 8, 0))
	for name, c := range map[string]struct {
		sent, delivered packets
		doubled         bool
	}{
		"data and its retry":            {packets{data, retry}, packets{data, retry}, false},
		"a retry with the same header":  {packets{data, piece}, packets{piece, data}, false},
		"pieces that meet":              {packets{data}, packets{segment(0, seq, 7, 1000), piece}, false},
		"both acknowledgements":         {packets{ack, duplicateAck}, packets{ack, duplicateAck}, false},
		"data twice":                    {packets{data, retry}, packets{data, data}, true},
		"a piece of joined data twice":  {packets{data, retry}, packets{data, piece}, true},
		"a piece, and then joined data": {packets{data, retry}, packets{piece, data}, true},
		"one acknowledgement twice":     {packets{ack, duplicateAck}, packets{ack, ack}, true},
	} {
		for _, every := range []uint16{1, 7919} {
			if v := judge(every, c.sent, c.delivered); (len(v.Violations) > 0) != c.doubled {
				t.Errorf("%s, with one connection in %d exact: %q", name, every, v.Violations)
			}
		}
	}
}

func TestSlowRecoveriesCountFromTheOutagesEnd(t *testing.T) {
	r, kill := clean(), Fault{Kind: Kill, Host: "l2", At: 10 * sec, For: 2 * sec}
	if stall(0, 10*sec, 5*sec, kill)(r); r.SlowRecoveries() != nil {
		t.Errorf("a wait of 3 s is listed: %v", r.SlowRecoveries())
	}
	stall(0, 10*sec, 6*sec, kill)(r)
	if got, want := r.SlowRecoveries(), (Recovery{Pair{"l1", "l2"}, "UDP", Kill, 12 * sec, 4 * sec, 2}); !slices.Equal(got, []Recovery{want}) {
		t.Errorf("got %v, want %v", got, want)
	}
}
