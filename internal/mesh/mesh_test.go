package mesh_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

const (
	ms     = time.Millisecond
	second = time.Second
)

// scene is two hosts and their lighthouse, none of which has started. It records what the two send each other.
type scene struct {
	*testing.T
	*sim.World
	a, b *sim.Host
	seen []sim.Datagram
	// lose, if set, picks the datagrams between the two that the network drops.
	lose func(sim.Datagram) bool
}

func newScene(t *testing.T) *scene {
	t.Parallel()
	w := sim.New(1, 8)
	s, lighthouse := &scene{T: t, World: w, a: w.AddHost("a"), b: w.AddHost("b")}, w.AddHost("lighthouse")
	s.a.UseLighthouse(lighthouse)
	s.b.UseLighthouse(lighthouse)
	w.Net.Tap = func(d sim.Datagram) bool {
		if d.From.Addr() == lighthouse.Public || d.To.Addr() == lighthouse.Public {
			return true
		}
		s.seen = append(s.seen, d)
		return s.lose == nil || !s.lose(d)
	}
	t.Cleanup(func() {
		if err := w.Faults(); err != nil {
			t.Error(err)
		}
	})
	return s
}

func (s *scene) run(d time.Duration) { s.World.Run(d) }

// start lets every host reach the lighthouse.
func (s *scene) start() {
	for _, h := range s.Hosts() {
		h.Start()
	}
	s.run(3 * second)
}

// call starts a flow from a to b.
func (s *scene) call() *sim.Flow { return s.AddFlow(s.a, s.b, 100*ms, 100) }

// sent returns the datagrams of one kind that a host has sent the other. A handshake message's kind includes its number.
func (s *scene) sent(by *sim.Host, typ wire.Type, message uint64) (found []sim.Datagram) {
	for _, d := range s.seen {
		h, err := wire.ParseHeader(d.Data)
		if err == nil && d.From.Addr() == by.Public && h.Type == typ && (message == 0 || h.Counter == message) {
			found = append(found, d)
		}
	}
	return found
}

func (s *scene) want(ok bool, format string, args ...any) {
	s.Helper()
	if !ok {
		s.Errorf(format, args...)
	}
}

func TestDialThatIsToldLaterKeepsToItsListenPort(t *testing.T) {
	s := newScene(t)
	s.start()
	s.b.JobTime = 4 * second
	flow := s.call()
	s.run(4100 * ms)
	for _, d := range s.sent(s.a, wire.TypeHandshake, 1) {
		s.want(d.From == s.a.Listen(), "a copy left from %v", d.From)
	}
	laters, replies := len(s.sent(s.b, wire.TypeRecvError, 0)), len(s.sent(s.b, wire.TypeHandshake, 2))
	s.want(flow.Received > 0 && laters == 1 && replies == 1, "%d packets came, after %d laters and %d replies", flow.Received, laters, replies)
}

func TestDialThatWasToldLaterLeavesADeadPathInTheEnd(t *testing.T) {
	s := newScene(t)
	s.start()
	s.b.JobTime = 4 * second
	flow := s.call()
	s.run(second)
	s.want(len(s.sent(s.b, wire.TypeRecvError, 0)) == 1, "the caller was not told later")
	s.lose = func(d sim.Datagram) bool { return d.From == s.a.Listen() || d.To == s.a.Listen() }
	s.run(15 * second)
	s.want(flow.Received > 0, "no packet came")
}

func TestNebulaIsNeverToldLater(t *testing.T) {
	s := newScene(t)
	s.a.Nebula = true
	s.start()
	s.b.JobTime = second
	s.call()
	s.run(2 * second)
	s.want(len(s.sent(s.b, wire.TypeRecvError, 0)) == 0, "Nebula was sent a recv_error for its own index")
}

func TestDialHandsOnItsMessageUnlessTheCertificateIsNew(t *testing.T) {
	s := newScene(t)
	s.start()
	s.b.Kill()
	s.call()
	same := func() bool {
		copies := s.sent(s.a, wire.TypeHandshake, 1)
		return bytes.Equal(copies[0].Data, copies[len(copies)-1].Data)
	}
	s.run(12 * second)
	s.want(same() && s.a.Stats().Counters.TimedOut >= 2, "a retry made a new key")
	s.a.Reissue(func(*pkitest.Host) {})
	s.a.Reload()
	s.run(6 * second)
	s.want(!same(), "the old certificate is still sent")
}

// The caller's replies wait unread, so it goes on sending copies.
func TestSlowInitiatorIsNotSentAWideRound(t *testing.T) {
	s := newScene(t)
	s.start()
	s.lose = func(d sim.Datagram) bool { return d.From.Addr() == s.b.Public }
	s.call()
	s.run(700 * ms)
	s.want(len(s.sent(s.b, wire.TypeHandshake, 2)) <= 20, "%d replies", len(s.sent(s.b, wire.TypeHandshake, 2)))
}

func TestCallerInTheQueueIsNotCalledBack(t *testing.T) {
	s := newScene(t)
	s.b.Config.Punchy.Punch, s.b.Config.Punchy.Respond = true, true
	s.start()
	s.b.JobTime = 7 * second
	s.call()
	s.run(6 * second)
	counts := s.b.Stats().Counters
	s.want(counts.HolePunches == 0 && counts.Initiated == 1, "%d punches, and %d handshakes beside the lighthouse's", counts.HolePunches, counts.Initiated-1)
}

// Private addresses repeat from site to site.
func TestCallerIsCalledBackThoughAnotherPeerHasOneOfItsAddresses(t *testing.T) {
	s := newScene(t)
	neighbour := s.AddHost("neighbour")
	neighbour.Knows(s.b)
	s.a.Config.Lighthouse.AdvertiseAddrs = []config.HostPort{{Host: neighbour.Public.String()}}
	s.b.Config.Punchy.Respond = true
	s.lose = func(d sim.Datagram) bool {
		h, _ := wire.ParseHeader(d.Data)
		return d.From.Addr() == s.a.Public && h.Type == wire.TypeHandshake && h.Counter == 1
	}
	s.start()
	s.AddFlow(neighbour, s.b, 100*ms, 100)
	flow := s.call()
	s.run(s.b.Config.Punchy.RespondDelay + 2*second)
	s.want(flow.Received > 0, "the caller was not called back")
}

func TestSilentPeerIsCalledAtOnceOnlyAtANewAddress(t *testing.T) {
	s := newScene(t)
	s.start()
	flow := s.call()
	s.run(second)
	s.b.Kill()
	s.seen = nil
	s.run(2 * second)
	s.want(len(s.sent(s.a, wire.TypeHandshake, 1)) == 0, "silence alone began a handshake")
	s.b.Move(netip.MustParseAddr("203.0.113.7"))
	s.b.Start()
	before := flow.Received
	s.run(2 * second)
	s.want(flow.Received > before, "the peer was not found at its new address")
}

func TestPeerThatRestartsWithoutAWordIsCalledInTheEnd(t *testing.T) {
	s := newScene(t)
	s.start()
	flow := s.call()
	s.run(second)
	s.lose = func(d sim.Datagram) bool {
		h, _ := wire.ParseHeader(d.Data)
		return h.Type == wire.TypeRecvError
	}
	s.b.Start()
	before := flow.Received
	s.run(6 * second)
	s.want(flow.Received > before, "the flow has not resumed")
}

// The peer may be a Nebula, which cannot say "later". Nor does a Nebula lighthouse say how many are calling it.
func TestDialIsNarrowWhileTheLighthouseAnswersAndNoPathIsKnownDead(t *testing.T) {
	s := newScene(t)
	s.Hosts()[2].Nebula = true
	s.start()
	s.b.Kill()
	s.call()
	s.run(3 * second)
	copies := len(s.sent(s.a, wire.TypeHandshake, 1))
	s.want(copies > 8 && copies <= 16, "%d copies in 3 s", copies)
}

func TestDialIsWideOnceAPathIsKnownDead(t *testing.T) {
	s := newScene(t)
	s.start()
	s.lose = func(d sim.Datagram) bool { return d.From == s.a.Listen() && s.Elapsed() > 4*second }
	flow := s.call()
	s.run(3 * second)
	flow.Stop()
	s.b.Stop()
	s.run(second)
	s.seen = nil
	s.call()
	s.run(3 * second)
	copies := len(s.sent(s.a, wire.TypeHandshake, 1))
	s.want(copies > 60, "%d copies in 3 s", copies)
}
