package chaos

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

const ms = time.Millisecond

var client, server = netip.MustParseAddrPort("10.0.0.2:5000"), netip.MustParseAddrPort("10.0.0.1:80")

// script plays a download from l1 to s1 to a tracer. Both ends start at sequence number 0.
type script struct {
	tracer
	segments []lab.Segment
	offered  uint32 // by the server
}

// lose has a kernel send a segment that never arrives.
func (s *script) lose(at time.Duration, from netip.AddrPort, flags uint8, seq, ack uint32, length int) lab.Segment {
	segment := lab.Segment{Time: s.start.Add(at), Outgoing: true, Src: from, Dst: server, Seq: seq, Ack: ack, Flags: flags, Length: length}
	if from == server {
		segment.Dst = client
	}
	s.segments = append(s.segments, segment)
	return segment
}

// pass has it arrive 1 ms later, in pieces of at most 1,000 bytes.
func (s *script) pass(at time.Duration, from netip.AddrPort, flags uint8, seq, ack uint32, length int) {
	in := s.lose(at, from, flags, seq, ack, length)
	in.Time, in.Outgoing = in.Time.Add(ms), false
	for done := 0; done == 0 || done < length; done += 1000 {
		in.Seq, in.Length = seq+uint32(done), min(1000, length-done)
		s.segments = append(s.segments, in)
	}
}

func (s *script) open() {
	s.pass(0, client, flagSYN, 0, 0, 0)
	s.pass(2*ms, server, flagSYN|flagACK, 0, 1, 0)
	s.pass(4*ms, client, flagACK, 1, 1, 0)
}

// deliver sends 3,000 bytes that are lost at each of the times but the last.
func (s *script) deliver(tries ...time.Duration) {
	last := tries[len(tries)-1]
	for _, at := range tries[:len(tries)-1] {
		s.lose(at, server, flagACK, 1+s.offered, 1, 3000)
	}
	s.pass(last, server, flagACK, 1+s.offered, 1, 3000)
	s.offered += 3000
	s.pass(last+2*ms, client, flagACK, 1, 1+s.offered, 0)
}

func TestOnlyTheTraceLaysAStallOnTCP(t *testing.T) {
	partition := Fault{Kind: Partition, Host: "s1", At: sec, For: 2 * sec}
	outage := func(s *script) { s.open(); s.deliver(sec, 4*sec) }
	// The SYN's answer is lost once, and then the request, whose timeout that has tripled.
	opening := func(answered time.Duration) func(*script) {
		return func(s *script) {
			s.pass(0, client, flagSYN, 0, 0, 0)
			s.lose(2*ms, server, flagSYN|flagACK, 0, 1, 0)
			s.pass(answered, server, flagSYN|flagACK, 0, 1, 0)
			s.lose(answered+2*ms, client, flagACK, 1, 1, 0)
			s.deliver(9 * sec)
		}
	}
	for name, c := range map[string]struct {
		play    func(*script)
		from    time.Duration // the stall ends at 9 s
		timeout time.Duration
		fault   Fault
		tcps    bool
	}{
		"one loss after a partition": {func(s *script) { outage(s); s.deliver(5 * sec); s.deliver(5100*ms, 9*sec) }, 5 * sec, 4 * sec, partition, true},
		"losses that go on":          {func(s *script) { outage(s); s.deliver(5 * sec); s.deliver(5100*ms, 6300*ms, 9*sec) }, 5 * sec, 4 * sec, partition, false},
		"an ordinary timeout":        {func(s *script) { outage(s); s.deliver(5 * sec); s.deliver(5100*ms, 9*sec) }, 5 * sec, 400 * ms, partition, false},
		"longer than its timeout":    {func(s *script) { outage(s); s.deliver(4500 * ms); s.deliver(4600*ms, 9*sec) }, 4500 * ms, sec, partition, false},
		"after the tunnel's outage":  {func(s *script) { outage(s); s.deliver(5 * sec); s.deliver(5100*ms, 9*sec) }, 5 * sec, 4 * sec, Fault{Kind: Blackhole, At: sec, For: 6 * sec}, false},
		"calm since the partition": {func(s *script) {
			outage(s)
			for i := range calmRounds {
				s.deliver(4500*ms + time.Duration(i)*10*ms)
			}
			s.deliver(5 * sec)
			s.deliver(5100*ms, 9*sec)
		}, 5 * sec, 4 * sec, partition, false},
		"many acknowledgements of one flight": {func(s *script) {
			outage(s)
			s.pass(4500*ms, server, flagACK, 1+s.offered, 1, 1000*2*calmRounds)
			for range 2 * calmRounds {
				s.offered += 1000
				s.pass(4510*ms, client, flagACK, 1, 1+s.offered, 0)
			}
			s.deliver(5 * sec)
			s.deliver(5100*ms, 9*sec)
		}, 5 * sec, 4 * sec, partition, true},
		"segments that the tunnel held": {func(s *script) {
			outage(s)
			s.deliver(5 * sec)
			for _, at := range []time.Duration{5100 * ms, 7 * sec} {
				in := s.lose(at, server, flagACK, 1+s.offered, 1, 500)
				in.Time, in.Outgoing = s.start.Add(9*sec), false
				s.segments = append(s.segments, in)
			}
		}, 5 * sec, 4 * sec, partition, false},
		"a tap that dropped some":  {func(s *script) { outage(s); s.deliver(5 * sec); s.deliver(5100*ms, 9*sec); s.missed = 6 * sec }, 5 * sec, 4 * sec, partition, false},
		"one retry of the opening": {opening(sec), 0, 3 * sec, Fault{}, true},
		"a longer opening":         {opening(2 * sec), 0, 3 * sec, Fault{}, false},
	} {
		s := script{tracer: tracer{
			start: time.Unix(1, 0), names: map[netip.Addr]string{server.Addr(): "l1", client.Addr(): "s1"}, connections: map[[2]netip.AddrPort]*connection{},
		}}
		c.play(&s)
		for now := time.Duration(0); now < 10*sec; now += 100 * ms {
			s.segments = s.seeAll(s.segments, s.start.Add(now))
			s.readTimers(now, func(local, _ netip.AddrPort) (Timer, bool) { return Timer{Timeout: c.timeout}, local == server })
		}
		r := clean()
		r.Stalls, r.Faults = s.stalls, []Fault{c.fault}
		r.Transfers[1].Port, r.Transfers[1].Long = client.Port(), []traffic.Gap{{At: c.from, Length: 9*sec - c.from}}
		if v := r.failover(); v.Held() != c.tcps || len(v.Notes)+len(v.Violations) != 1 {
			t.Errorf("%s: %+v from %+v", name, v, s.stalls)
		}
		if r.Hosts[2].Laneway = true; r.failover().Held() {
			t.Errorf("%s: excused between Laneway hosts", name)
		}
	}
}
