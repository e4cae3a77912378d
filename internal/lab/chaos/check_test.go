package chaos

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"laneway/internal/lab/traffic"
)

const sec, ms = time.Second, time.Millisecond

// clean has flows 0: between Laneway hosts, 1: to Nebula, 2: from Nebula, and
// 3: between Nebula hosts.
func clean() *Record {
	r := &Record{
		Duration: 100 * sec, OrderedNetwork: true, Ledger: Ledger{Delivered: 1},
		Hosts:      []Host{{Name: "l1", Laneway: true}, {Name: "l2", Laneway: true}, {Name: "s1"}, {Name: "s2"}},
		Wire:       []Wire{{Datagrams: 9, Tunnels: []Tunnel{{1, 0, 10 * sec}, {2, 9500 * time.Millisecond, 20 * sec}}}},
		Remainders: []Remainder{{Host: "l1", Tables: map[string]int{"lanes": 0}}},
	}
	for _, p := range []Pair{{"l1", "l2"}, {"l1", "s1"}, {"s1", "l1"}, {"s1", "s2"}} {
		d := Datagrams{Pair: p}
		d.Sent, d.Received, d.Lost = 10000, 9990, 10
		r.Datagrams = append(r.Datagrams, d)
		r.Transfers = append(r.Transfers, Transfer{Pair: p, StreamResult: traffic.StreamResult{Sent: 5, Received: 5}})
	}
	return r
}

func stall(flow int, at, length time.Duration, faults ...Fault) func(*Record) {
	return func(r *Record) {
		r.Datagrams[flow].Long, r.Faults = []traffic.Gap{{At: at, Length: length}}, faults
	}
}

// beside adds a control, whose first UDP flow and first transfer each waited so long after the same faults.
func beside(length time.Duration, plant func(*Record)) func(*Record) {
	return func(r *Record) {
		plant(r)
		r.Control = clean()
		stall(0, r.Faults[0].end(), length, r.Faults...)(r.Control)
		r.Control.IsControl, r.Control.Transfers[0].Gaps = true, r.Control.Datagrams[0].Gaps
	}
}

func tcpStall(flow int, at, length time.Duration, faults ...Fault) func(*Record) {
	return func(r *Record) {
		r.Transfers[flow].Long, r.Faults = []traffic.Gap{{At: at, Length: length}}, faults
	}
}

func loses(flow int, at time.Duration, count uint64, faults ...Fault) func(*Record) {
	return func(r *Record) { r.Datagrams[flow].LostAt, r.Faults = []traffic.Loss{{At: at, Count: count}}, faults }
}

// riding has the data to the Nebula host take one path throughout.
func riding(path int, plant func(*Record)) func(*Record) {
	return func(r *Record) {
		plant(r)
		r.Wire[0].Pair, r.Wire[0].There = Pair{"l1", "s1"}, []Ride{{path, Span{0, r.Duration}}}
	}
}

// reordered plants reordering in a flow whose ends shook hands at 10 s.
func reordered(flow int, at ...time.Duration) func(*Record) {
	return func(r *Record) {
		d := &r.Datagrams[flow]
		d.Reordered, d.ReorderedAt = uint64(len(at)), at
		r.Wire[0].Pair, r.Wire[0].Handshakes = Pair{"l1", "s1"}, []time.Duration{10 * sec}
	}
}

// relayed has the handshake that plant makes come through a relay.
func relayed(plant func(*Record)) func(*Record) {
	return func(r *Record) {
		plant(r)
		r.Wire[0].Handshakes, r.Wire[0].RelayedReplies = nil, r.Wire[0].Handshakes
	}
}

// cutShort has a transfer of a fleet with lanes.early_ack end at 12 s, short of a byte.
func cutShort(flow int, err string, faults ...Fault) func(*Record) {
	return func(r *Record) {
		t := &r.Transfers[flow]
		r.EarlyAck, r.Faults, t.Received, t.Elapsed, t.Error = true, faults, t.Sent-1, 12*sec, err
	}
}

func TestCheckerKeepsToEachPromisesScope(t *testing.T) {
	const none, once, order, nebula, failover, orphans, madeUp = -1, 0, 1, 2, 3, 4, 5
	kill := Fault{Kind: Kill, Host: "l2", At: 10 * sec, For: 2 * sec}
	kill0 := Fault{Kind: Kill, Host: "l1", At: 10 * sec, For: 2 * sec}
	lossy := Fault{Kind: Lossy, At: 10 * sec, For: 6 * sec}
	scramble := Fault{Kind: Scramble, At: 10 * sec, For: 6 * sec}
	for name, c := range map[string]struct {
		plant  func(*Record)
		broken int
	}{
		"nothing":                                {func(*Record) {}, none},
		"reset by its sender's crash":            {cutShort(0, "connection reset by peer", kill0), none},
		"reset by its reader's crash":            {cutShort(0, "connection reset by peer", kill), failover},
		"reset toward Nebula":                    {cutShort(1, "connection reset by peer", kill0), failover},
		"ended cleanly by a crash":               {cutShort(0, "", kill0), failover},
		"left hanging by a crash":                {cutShort(0, "i/o timeout", kill0), failover},
		"ended cleanly before its first byte":    {func(r *Record) { cutShort(0, "", kill0)(r); r.Transfers[0].Received = 0 }, failover},
		"reset long after a crash":               {func(r *Record) { cutShort(0, "connection reset by peer", kill0)(r); r.Transfers[0].Elapsed = 25 * sec }, failover},
		"reset toward user space":                {func(r *Record) { cutShort(0, "connection reset by peer", kill0)(r); r.Hosts[1].Userspace = true }, failover},
		"reset after a wrong byte":               {func(r *Record) { cutShort(0, "connection reset by peer", kill0)(r); r.Transfers[0].Corrupt = true }, failover},
		"duplicate":                              {func(r *Record) { r.Datagrams[0].Duplicates++ }, once},
		"wrong sender":                           {func(r *Record) { r.Datagrams[2].WrongSender++ }, once},
		"reordered from Nebula":                  {func(r *Record) { r.Datagrams[2].Reordered++ }, order},
		"Nebula's backlog":                       {reordered(2, 10*sec), none},
		"Nebula's backlog after a relayed reply": {relayed(reordered(2, 10*sec)), none},
		"reordered after a relayed reply":        {relayed(reordered(2, 12*sec)), order},
		"reordered after Nebula's backlog":       {reordered(2, 10*sec, 12*sec), order},
		"more than Nebula's backlog":             {func(r *Record) { reordered(2, 10*sec)(r); r.Datagrams[2].Reordered = NebulaBacklog + 1 }, order},
		"reordered at our handshake":             {reordered(0, 10*sec), order},
		"duplicate at Nebula":                    {func(r *Record) { r.Datagrams[1].Duplicates++ }, once},
		"reordered at Nebula":                    {reordered(1, 11*sec), order},
		"reordered at Nebula by the path":        {func(r *Record) { reordered(1, 11*sec)(r); r.Faults = []Fault{scramble} }, none},
		"reordered at Nebula on that path":       {riding(0, func(r *Record) { reordered(1, 11*sec)(r); r.Faults = []Fault{scramble} }), none},
		"reordered at Nebula on another path":    {riding(1, func(r *Record) { reordered(1, 11*sec)(r); r.Faults = []Fault{scramble} }), order},
		"reordered between Nebula":               {reordered(3, 11*sec), none},
		"foreign type":                           {func(r *Record) { r.Wire[0].Foreign = map[string]int{"type 7": 1} }, nebula},
		"two tunnels":                            {func(r *Record) { r.Wire[0].Tunnels[0].Last = 15 * sec }, nebula},
		"nothing captured":                       {func(r *Record) { r.Wire = nil }, nebula},
		"short stall":                            {stall(0, 10*sec, 3*sec), none},
		"long stall":                             {stall(0, 10*sec, 3*sec+1), failover},
		"long stall with Nebula":                 {stall(1, 10*sec, 4*sec), failover},
		"long stall between Nebula":              {stall(3, 10*sec, 20*sec), none},
		"stall while killed":                     {stall(0, 10*sec, 9*sec, kill), none},
		"stall before the kill":                  {stall(0, 5*sec, 9*sec, kill), failover},
		"stall after the kill":                   {stall(0, 20*sec, 4*sec, kill), failover},
		"no recovery from the kill":              {stall(0, 10*sec, 90*sec, kill), failover},
		"another host killed":                    {stall(1, 10*sec, 4*sec, kill), failover},
		"lossy path":                             {stall(0, 10*sec, 4*sec, lossy), failover},
		"lossy path with Nebula":                 {stall(1, 10*sec, 4*sec, lossy), failover},
		"lossy path with Nebula, in TCP":         {tcpStall(2, 10*sec, 4*sec, lossy), failover},
		"back within 3 s of the kill's end":      {beside(0, stall(0, 10*sec, 5*sec, kill)), none},
		"slower than the control":                {beside(4*sec, stall(0, 10*sec, 7*sec, kill)), failover},
		"as slow as the control":                 {beside(5*sec, stall(0, 10*sec, 7*sec, kill)), none},
		"one retry after the control":            {beside(4*sec, tcpStall(1, 10*sec, 10*sec, kill0)), none},
		"two retries after the control":          {beside(4*sec, tcpStall(1, 10*sec, 18*sec, kill0)), failover},
		"slow long after the kill":               {beside(9*sec, stall(0, 30*sec, 4*sec, kill)), failover},
		"left a degraded path in time":           {loses(1, 12*sec, 80, lossy), none},
		"stayed on a degraded path":              {loses(1, 14*sec, 80, lossy), failover},
		"a little loss beside a degraded path":   {loses(1, 14*sec, 20, lossy), none},
		"loss to the next fault":                 {loses(1, 15*sec, 80, lossy, Fault{Kind: Blackhole, At: 14 * sec, For: 6 * sec}), none},
		"loss with Nebula on the degraded path":  {riding(0, loses(1, 14*sec, 80, lossy)), failover},
		"loss with Nebula on another path":       {riding(1, loses(1, 14*sec, 80, lossy)), none},
		"made up":                                {func(r *Record) { r.Ledger.Entries = []Entry{{Balance: -1}} }, madeUp},
		"a recorder that fell behind":            {func(r *Record) { r.Ledger.Missed = true }, madeUp},
		"wrong byte":                             {func(r *Record) { r.Transfers[1].Corrupt = true }, failover},
		"short transfer":                         {func(r *Record) { r.Transfers[0].Received-- }, failover},
		"connection lost in a kill":              {func(r *Record) { r.Faults, r.Transfers[0].At, r.Transfers[0].Error = []Fault{kill}, 11*sec, "reset" }, failover},
		"no connection while killed":             {func(r *Record) { r.Faults, r.Transfers[0].At, r.Transfers[0].Received = []Fault{kill}, 11*sec, 0 }, none},
		"never reachable again":                  {func(r *Record) { r.Unreachable = []Pair{{"s1", "l2"}} }, failover},
		"orphan":                                 {func(r *Record) { r.Remainders[0].Tables["lanes"] = 1 }, orphans},
	} {
		r := clean()
		c.plant(r)
		for i, v := range Check(r) {
			if v.Held() == (i == c.broken) {
				t.Errorf("%s: %+v", name, v)
			}
		}
	}
}

func datagram(kind, subtype byte, counter uint64, body ...byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{0x10 | kind, subtype, 0, 0, 0, 0, 0, 9}, counter), body...)
}

func hello(details ...byte) []byte {
	return datagram(0, 0, 1, slices.Concat(make([]byte, 64), []byte{0x0a, byte(len(details))}, details)...)
}

func TestWireRecorderKnowsWhatNebulaSends(t *testing.T) {
	for name, c := range map[string]struct {
		datagram []byte
		nebula   bool
	}{
		"data":              {datagram(1, 0, 3), true},
		"punch":             {[]byte{1}, true},
		"message 1":         {hello(0x0a, 1, 7, 0x10, 5, 0x28, 1), true},
		"message 1 of 1.10": {hello(0x0a, 1, 7, 0x10, 5, 0x28, 1, 0x40, 2), true},
		"extra field":       {hello(0x0a, 1, 7, 0x10, 5, 0x28, 1, 0x78, 1), false},
		"fields swapped":    {hello(0x10, 5, 0x0a, 1, 7, 0x28, 1), false},
		"new type":          {datagram(7, 0, 3), false},
		"new subtype":       {datagram(1, 2, 3), false},
		"order stamp":       {datagram(1, 0, 1<<44|3), false},
	} {
		var w WireRecorder
		if w.see(0, 4242, c.datagram); (w.Violations() == nil) != c.nebula {
			t.Errorf("%s: %v", name, w.Violations())
		}
	}
	for lasting, sprayed := range map[time.Duration]bool{sec / 10: false, sec / 2: true, 2 * sec: true} {
		var w WireRecorder
		for i := range 200 {
			w.see(lasting*time.Duration(i)/200, uint16(i%2), datagram(1, 0, 3))
		}
		if w.Sprayed != sprayed {
			t.Errorf("two ports alternating for %v: sprayed is %v", lasting, w.Sprayed)
		}
	}
}

func TestRelayedReplyIsThatOfTheSenderWhoUsesItsIndex(t *testing.T) {
	var sender, other WireRecorder
	for _, w := range []*WireRecorder{&sender, &other} {
		w.seeRelayed(10*sec, datagram(1, 1, 7, datagram(0, 0, 2)...))
		w.seeRelayed(11*sec, datagram(1, 1, 8, datagram(0, 0, 2)...))
	}
	data := datagram(1, 0, 3)
	sender.see(12*sec, 4242, data)
	sender.see(13*sec, 4242, data)
	data[7]++
	other.see(12*sec, 4242, data)
	if !slices.Equal(sender.RelayedReplies, []time.Duration{10 * sec}) || other.RelayedReplies != nil {
		t.Errorf("the sender has %v, and the other %v", sender.RelayedReplies, other.RelayedReplies)
	}
}

func TestWireRecorderTellsTurnsFromTwoTunnels(t *testing.T) {
	var turns, both, relaying WireRecorder
	for i := range 90 {
		at := time.Duration(i) * sec / 10
		turns.seeData(at, uint32(i/30%2))
		both.seeData(at, uint32(i%2))
		b := datagram(1, byte(i%2), 3)
		b[7] = byte(i % 2)
		relaying.see(at, 4242, b)
	}
	if v := relaying.Violations(); v != nil {
		t.Errorf("relay frames beside data: %v", v)
	}
	if turns.Violations() != nil || both.Violations() == nil {
		t.Errorf("taking turns: %v; both at once: %v", turns.Violations(), both.Violations())
	}
}

func FuzzWireRecorder(f *testing.F) {
	f.Add(hello(0x0a, 1, 7, 0x10, 5, 0x28, 1))
	f.Fuzz(func(t *testing.T, b []byte) {
		var w WireRecorder
		w.seeRelayed(0, b)
		if w.see(0, 1, b); len(w.Handshakes)+len(w.Tunnels)+len(w.Foreign) > 1 {
			t.Fatalf("one datagram counted twice: %+v", w)
		}
	})
}

func TestScheduleIsSeededAndLeavesAPath(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed, paths := rapid.Uint64().Draw(t, "seed"), rapid.IntRange(3, 16).Draw(t, "paths")
		all := AllGroups()
		faults := Schedule(seed, all, 100*sec, 5, paths)
		if !slices.Equal(faults, Schedule(seed, all, 100*sec, 5, paths)) {
			t.Fatal("one seed gave two schedules")
		}
		for _, g := range all {
			if slices.ContainsFunc(Schedule(seed, []Group{g}, time.Minute, 5, paths), func(f Fault) bool { return !f.Kind.in(g) }) {
				t.Fatalf("%s has a fault of another group", g)
			}
		}
		kinds := map[Kind]bool{Schedule(seed, []Group{Waves}, 100*sec, 5, paths)[0].Kind: true}
		for i, f := range faults {
			kinds[f.Kind] = true
			active := slices.DeleteFunc(slices.Clone(faults[:i]), func(g Fault) bool { return g.Host != f.Host || g.end() < f.At })
			if f.end() > 100*sec || len(active) > 1 || len(active) == 1 && active[0].Path == f.Path {
				t.Fatalf("%v during %v", f, active)
			}
		}
		if len(kinds) != len(slices.Concat(slices.Collect(maps.Values(kindsOf))...)) {
			t.Fatalf("100 s has only %v", kinds)
		}
	})
}

func TestWavesAddUpToHalfThePaths(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		faults, most := Schedule(rapid.Uint64().Draw(t, "seed"), []Group{Waves}, time.Minute, 5, paths), 0
		for i, f := range faults {
			dead := slices.DeleteFunc(slices.Clone(faults[:i]), func(g Fault) bool { return g.end() < f.At })
			clash := func(g Fault) bool { return g.Path == f.Path || g.At != f.At && f.At-g.At <= failoverLimit }
			if f.For <= failoverLimit || f.end() > time.Minute || slices.ContainsFunc(dead, clash) {
				t.Fatalf("%v during %v", f, dead)
			}
			most = max(most, len(dead)+1)
		}
		if most != paths/2 {
			t.Fatalf("at most %d paths were dead", most)
		}
	})
}

func TestLossOfASpellCountsFromItsOwnStart(t *testing.T) {
	for lostAt, held := range map[time.Duration]bool{2 * sec: true, 4 * sec: false} {
		r := clean()
		r.Faults = []Fault{{Kind: Wave, At: 10 * sec, For: 20 * sec}}
		d := &r.Datagrams[0]
		d.At, d.For, d.Sent, d.LostAt = 20*sec, spell, 120, []traffic.Loss{{At: lostAt, Count: 30}}
		if v := r.failover(); v.Held() != held {
			t.Errorf("with loss %v into the spell: %q", lostAt, v.Violations)
		}
	}
}
