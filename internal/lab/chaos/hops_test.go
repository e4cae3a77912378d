package chaos

import (
	"testing"
	"time"
)

func throughout(path int) []Ride { return []Ride{{path, Span{0, 100 * sec}}} }

func TestLastingLossIsClearedOnlyByAFullQueueOnItsOwnWay(t *testing.T) {
	for name, c := range map[string]struct {
		plant func(*Record)
		held  bool
	}{
		"relayed":                        {func(*Record) {}, true},
		"direct":                         {func(r *Record) { r.Hops = []Hop{{Pair: Pair{"l1", "l2"}, Rides: throughout(2)}} }, true},
		"left the faulty path in time":   {func(r *Record) { r.Hops[0].Rides = append(r.Hops[0].Rides, Ride{0, Span{0, 12 * sec}}) }, true},
		"first hop on the faulty path":   {func(r *Record) { r.Hops[0].Rides = throughout(0) }, false},
		"second hop on the faulty path":  {func(r *Record) { r.Hops[1].Rides = addRide(r.Hops[1].Rides, 0, 14*sec) }, false},
		"also direct on that path":       {func(r *Record) { r.Hops = append(r.Hops, Hop{Pair: Pair{"l1", "l2"}, Rides: throughout(0)}) }, false},
		"the relay's link is faulty":     {func(r *Record) { r.Faults[0].Kind, r.Faults[0].Host = SilentLink, "relay" }, false},
		"its path is dead the other way": {func(r *Record) { r.Faults[0].Kind, r.Faults[0].Path = OtherWay, 1 }, true},
		"its path is dead this way":      {func(r *Record) { r.Faults[0].Kind, r.Faults[0].Path = OneWay, 1 }, false},
		"no evidence":                    {func(r *Record) { r.Hops = nil }, false},
		"another path is full":           {func(r *Record) { r.Overflows[0].Path = 3 }, false},
		"the other direction is full":    {func(r *Record) { r.Overflows[0].Reverse = true }, false},
		"full at another time":           {func(r *Record) { r.Overflows[0].Span = Span{11 * sec, 12 * sec} }, false},
		"full only after the loss":       {func(r *Record) { r.Overflows[0].Span = Span{15 * sec, 16 * sec} }, false},
		"the queue dropped too few":      {func(r *Record) { r.Overflows[0].Drops = 1 }, false},
		"a socket is full":               {func(r *Record) { r.Overflows[0].Host = "l2" }, false},
	} {
		r := clean()
		loses(0, 14*sec, 80, Fault{Kind: Lossy, At: 10 * sec, For: 6 * sec})(r)
		r.Hops = []Hop{{Pair: Pair{"l1", "relay"}, Frames: true, Rides: throughout(1)}, {Pair: Pair{"relay", "l2"}, Frames: true, Rides: throughout(2)}}
		r.Overflows = []Overflow{{Queue: Queue{Path: 2}, Span: Span{13500 * ms, 14500 * ms}, Drops: 80}}
		c.plant(r)
		if v := r.failover(); v.Held() != c.held {
			t.Errorf("%s: %q", name, v.Violations)
		}
	}
}

func TestFullPathMustExplainEveryRetry(t *testing.T) {
	// The pair leaves path 1 some time after that has failed.
	leaves := func(kind Kind, after time.Duration, also ...func(*Record)) func(*Record) {
		return func(r *Record) {
			r.Hops[0].Rides = []Ride{{1, Span{0, 10*sec + after}}, {2, Span{10*sec + after, 100 * sec}}}
			for _, plant := range also {
				plant(r)
			}
			r.Faults = []Fault{{Kind: kind, Path: 1, At: 10 * sec, For: 4 * sec}}
		}
	}
	for name, c := range map[string]struct {
		plant     func(*Record)
		explained bool
	}{
		"every retry":          {func(*Record) {}, true},
		"all but the last":     {func(r *Record) { r.Overflows[0].Last = 11 * sec }, false},
		"another path is full": {func(r *Record) { r.Overflows[0].Path = 3 }, false},
		"the path has a fault": {func(r *Record) { r.Faults = []Fault{{Kind: Lossy, Path: 2, At: 11 * sec, For: sec}} }, false},
		"a retry was not lost": {func(r *Record) { r.Transfers[1].LostAt = r.Transfers[1].LostAt[:3] }, false},
		"nothing was lost":     {func(r *Record) { r.Transfers[1].LostAt = nil }, false},
		"UDP stalled":          {stall(1, 11*sec, sec), false},
		"UDP back stalled":     {stall(2, 11*sec, sec), false},
		"no UDP":               {func(r *Record) { r.Datagrams = nil }, false},
		"UDP lost a few":       {stall(1, 11*sec, 200*ms), true},

		"after a dead path":                    {leaves(Blackhole, 360*ms), true},
		"with UDP's gap in the failover":       {leaves(Blackhole, 600*ms, stall(1, 10*sec, 600*ms)), true},
		"with a gap that outlasts it":          {leaves(Blackhole, 600*ms, stall(1, 10*sec, 1200*ms)), false},
		"with no full queue after it":          {leaves(Blackhole, 360*ms, func(r *Record) { r.Overflows = nil }), false},
		"after a dead path that was left late": {leaves(Blackhole, 1700*ms), false},
		"after a lossy path":                   {leaves(Lossy, 360*ms), false},
	} {
		r := clean()
		r.Hops = []Hop{{Pair: Pair{"l1", "s1"}, Rides: throughout(2)}}
		r.Overflows = []Overflow{{Queue: Queue{Path: 2}, Span: Span{9 * sec, 12 * sec}, Drops: 4}}
		r.Transfers[1].LostAt = []time.Duration{10030 * ms, 10250 * ms, 10710 * ms, 11640 * ms}
		if c.plant(r); r.FullPathExplains(&r.Transfers[1], Span{10 * sec, 13480 * ms}) != c.explained {
			t.Errorf("%s: explained is %v", name, !c.explained)
		}
	}
}
