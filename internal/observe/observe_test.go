package observe

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/fleet/summary"
	"laneway/internal/lanes"
)

// scene is a host with one peer, which is read every second.
type scene struct {
	*Observer
	draft summary.Draft
	Reading
	peer *Peer
}

func newScene() *scene {
	s := &scene{Reading: Reading{Host: api.Host{Time: time.Now(), MTU: 1400}, Peers: make([]Peer, 1)}}
	s.Observer, s.peer = New(&s.draft), &s.Peers[0]
	s.peer.Addrs, s.peer.Software, s.peer.RTTMillis = []netip.Addr{netip.MustParseAddr("10.76.0.2")}, api.Laneway, 1
	s.peer.TxBytes = 1 << 30 // from before an upgrade
	s.Take(&s.Reading)
	return s
}

func (s *scene) send(bytes uint64) (busy bool) {
	s.Host.Time, s.Recent = s.Host.Time.Add(time.Second), bytes
	s.peer.TxBytes, s.peer.TxPackets = s.peer.TxBytes+bytes, s.peer.TxPackets+(bytes+1399)/1400
	return s.Take(&s.Reading)
}

func (s *scene) summary(t *testing.T) (got summary.Summary, sent summary.Row) {
	t.Helper()
	encoded, _ := s.draft.Take(s.Host.Time)
	if err := got.Parse(encoded); err != nil || len(got.Rows) != 1 || !got.Rows[0].Outbound {
		t.Fatalf("%+v, %v", got, err)
	}
	return got, got.Rows[0]
}

func TestEachByteCountsOnce(t *testing.T) {
	s := newScene()
	if s.send(100) || !s.send(1e6) || s.send(0) {
		t.Error("only the second reading has a transfer")
	}
	s.peer.TxBytes += 50
	s.End(*s.peer, s.Host.Time.Add(time.Millisecond))
	s.peer.TxBytes -= 20
	s.send(0) // a reading that began before the end
	s.Peers = nil
	s.send(0)
	if got, sent := s.summary(t); sent.Bytes != 1e6+150 || got.Busy != time.Second || len(s.tunnels) > 0 {
		t.Errorf("%+v, with %d tunnels left", got, len(s.tunnels))
	}
}

func TestLightTrafficThatIsReadLateIsNoTransfer(t *testing.T) {
	s := newScene()
	s.Host.Time, s.peer.TxBytes = s.Host.Time.Add(5*time.Minute), s.peer.TxBytes+300_000
	s.Idle(s.Host.Time)
	s.send(1000)
	if got, sent := s.summary(t); got.Busy != 0 || sent.Bytes != 301_000 || got.Span < 5*time.Minute {
		t.Errorf("%+v", got)
	}
}

func TestLimitsFollowTheVerdict(t *testing.T) {
	s := newScene()
	s.peer.TxShare, s.Trunks = 8e6, []api.Trunk{{Prefix: netip.MustParsePrefix("192.0.0.0/16"), Tx: &api.TrunkFlow{QueueMillis: 7}}}
	s.peer.Base.Remote = netip.MustParseAddrPort("192.0.2.1:4242")
	s.send(1e6)
	s.peer.Condition.ShortOfCPU = true
	s.send(1e5)
	s.peer.Condition.ShortOfCPU, s.Host.Load.ShortOfCPU = false, true
	s.send(1e5)
	s.peer.Silent, s.Host.Load.ShortOfCPU = true, false
	s.send(0)
	want := [summary.NumLimits]time.Duration{summary.FullTrunk: time.Second, summary.ReceiverCPU: time.Second, summary.SenderCPU: time.Second, summary.SilentPeer: time.Second}
	if got, sent := s.summary(t); sent.Limits != want || got.ShortOfCPU != time.Second || got.Busy != 4*time.Second || sent.Queue.Round(time.Millisecond) != 7*time.Millisecond {
		t.Errorf("%+v", got)
	}
}

func TestDaemonThatRunsLateIsShortOfCPU(t *testing.T) {
	s := newScene()
	s.send(1e5)
	s.Lag = 400 * time.Millisecond
	s.send(1e5)
	if got, sent := s.summary(t); got.ShortOfCPU != time.Second || got.Lag != s.Lag/2 || sent.Limits[summary.SenderCPU] != time.Second {
		t.Errorf("%+v", got)
	}
}

func TestDeadAndSlowPathsCountOnce(t *testing.T) {
	s := newScene()
	s.peer.Moves = []api.Move{{Time: s.Host.Time, Reason: lanes.ReasonDead, From: "dead"}, {Time: s.Host.Time.Add(time.Second), Reason: "rekey"}}
	for port, rate := range []float64{80e6, 90e6, 70e6, 8e6} {
		s.peer.Lanes = append(s.peer.Lanes, api.Lane{LocalPort: uint16(port), Remote: netip.MustParseAddrPort("192.0.2.1:4242"), Full: true, WindowBytes: 1, WindowRate: rate})
	}
	for range 5 {
		s.peer.Moves[0].Time = s.peer.Moves[0].Time.Add(time.Microsecond)
		s.send(1e6)
	}
	if _, sent := s.summary(t); sent.Paths.Dead != 1 || sent.Paths.DeadPath != "dead" || sent.Paths.Timed != 4 || sent.Paths.Slow != 1 || sent.Paths.SlowPath != ":3->192.0.2.1:4242" {
		t.Errorf("%+v", sent.Paths)
	}
}
