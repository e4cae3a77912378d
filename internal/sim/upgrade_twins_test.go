package sim_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// twin is a story in which one host is reloaded or upgraded by change, and *then* meets a fault. It tells how that ended.
type twin struct {
	story func(s scene, change func(*sim.Host)) string
	want  string
}

var twins = map[string]twin{
	"tunnels fall idle":                      {story: tunnelsFallIdle, want: "1 tunnel, then 0"},
	"the path of idle Nebulas dies":          {story: pathOfIdleNebulasDies, want: "0 stranded"},
	"a sending Nebula was long cut off":      {story: senderIsCutOff(2 * second), want: "resumed true"},
	"a sending Nebula was just cut off":      {story: senderIsCutOff(20 * ms), want: "resumed true"},
	"the peer restarts":                      {story: peerRestarts, want: "0 lost"},
	"the peer is renewing":                   {story: peerIsRenewing, want: "renewed"},
	"the peer's CA is gone":                  {story: peersCAIsGone(false), want: "carries true, 1 tunnel at the peer"},
	"the peer's CA is gone, and it must go":  {story: peersCAIsGone(true), want: "carries false, 0 tunnel at the peer"},
	"the peer is blocklisted":                {story: peerIsBlocklisted, want: "0 delivered, 1 close"},
	"loss has long ended":                    {story: lossHasEnded(false, 0), want: "none"},
	"loss has long ended, but for tails":     {story: lossHasEnded(false, 2), want: "none"},
	"loss from Nebula has long ended":        {story: lossHasEnded(true, 0), want: "none"},
	"the listen port was lossy":              {story: listenPortWasLossy, want: "away"},
	"paths were dead, and a host is silent":  {story: pathsWereDead, want: "wide"},
	"packets wait for a tunnel":              {story: packetsWait, want: "0 lost"},
	"the resolver fails before a first call": {story: resolverFails, want: "0 lost"},
}

func TestAnUpgradeIsAReloadAndAPause(t *testing.T) {
	for name, tw := range twins {
		changes := map[string]func(scene, *sim.Host){
			"reload":  func(_ scene, h *sim.Host) { h.Reload(); h.Pause(5 * ms) },
			"upgrade": scene.upgrade,
		}
		for kind, change := range changes {
			t.Run(name+"/"+kind, func(t *testing.T) {
				eachSeed(t, func(s scene) {
					got := tw.story(s, func(h *sim.Host) { change(s, h) })
					s.want(got == tw.want, "%s, want %s", got, tw.want)
				})
			})
		}
	}
}

// acquainted returns two hosts that know each other, and have not started.
func (s scene) acquainted(nebula bool) (a, b *sim.Host) {
	a, b = s.AddHost("a"), s.AddHost("b")
	a.Knows(b)
	b.Knows(a)
	b.Nebula = nebula
	return a, b
}

func lostOf(s scene, f *sim.Flow) string {
	s.run(2 * second)
	f.Stop()
	s.run(second)
	return fmt.Sprint(f.Lost(), " lost")
}

func tunnelsFallIdle(s scene, change func(*sim.Host)) string {
	a, b := s.acquainted(true)
	a.Config.Tunnels.DropInactive, a.Config.Tunnels.InactivityTimeout = true, 30*second
	s.startAll()
	f := s.AddFlow(b, a, second, 100)
	s.run(time.Minute)
	f.Stop()
	s.run(8 * second)
	change(a)
	s.run(15 * second)
	before := a.Peer(b).Tunnels
	s.run(25 * second)
	return fmt.Sprint(before, " tunnel, then ", a.Peer(b).Tunnels)
}

func pathOfIdleNebulasDies(s scene, change func(*sim.Host)) string {
	hub, clients := s.hub(60, config.OpenOnDemand)
	change(hub)
	s.AddFlow(hub, clients[0], 20*ms, 200)
	s.run(2 * second)
	_, dead := s.links(hub, clients[0])
	dead.Dead = true
	s.run(5 * second)
	stranded := 0
	for _, h := range clients {
		if _, back := s.links(hub, h); h.Nebula && back == dead {
			stranded++
		}
	}
	return fmt.Sprint(stranded, " stranded")
}

// No data moves after the change, and Nebula cannot find the path that has recovered.
func senderIsCutOff(since time.Duration) func(scene, func(*sim.Host)) string {
	return func(s scene, change func(*sim.Host)) string {
		a, b := s.acquainted(true)
		s.startAll()
		f := s.AddFlow(b, a, 10*ms, 100)
		s.run(3 * second)
		_, back := s.links(a, b)
		s.Net.SetAll(sim.Link{Dead: true})
		s.run(since)
		change(a)
		s.Net.SetAll(sim.Link{Delay: ms})
		back.Dead = true
		before := f.Received
		s.run(promise)
		return fmt.Sprint("resumed ", f.Received > before)
	}
}

func peerRestarts(s scene, change func(*sim.Host)) string {
	a, b := s.acquainted(false)
	s.startAll()
	s.call(a, b)
	s.call(b, a)
	s.run(20 * second)
	change(b)
	s.run(second)
	a.Start()
	return lostOf(s, s.AddFlow(a, b, 10*ms, 100))
}

// The change comes between our answer to the peer's new handshake and its proof.
func peerIsRenewing(s scene, change func(*sim.Host)) string {
	a, b := s.acquainted(false)
	s.Net.SetAll(sim.Link{Delay: 20 * ms})
	s.talk(a, b)
	b.Reissue(func(h *pkitest.Host) { h.Name = "renewed" })
	b.Reload()
	s.Until(10*second, ms, func() bool { return a.Peer(b).Tunnels == 2 })
	s.run(5 * ms)
	change(a)
	s.run(10 * second)
	return a.Peer(b).Peer.Name
}

func peersCAIsGone(disconnect bool) func(scene, func(*sim.Host)) string {
	return func(s scene, change func(*sim.Host)) string {
		a, b := s.acquainted(false)
		a.Config.PKI.DisconnectInvalid = disconnect
		flows := s.talk(a, b)
		a.Material = pkitest.NewCA("next").Issue(pkitest.Host{Name: "a", Networks: []string{a.Addr.String() + "/16"}})
		change(a)
		s.run(50 * ms)
		tunnels, before := b.Peer(a).Tunnels, flows[3].Received
		s.run(10 * second)
		return fmt.Sprint("carries ", flows[3].Received > before, ", ", tunnels, " tunnel at the peer")
	}
}

func peerIsBlocklisted(s scene, change func(*sim.Host)) string {
	a, b := s.acquainted(true)
	flows := s.talk(a, b)
	a.Material.Blocklist = []string{a.Peer(b).Peer.Fingerprint}
	before, closes := flows[3].Received, s.record(wire.TypeClose)
	change(a)
	s.run(second)
	return fmt.Sprint(flows[3].Received-before, " delivered, ", len(*closes), " close")
}

// lossHasEnded reads the host's counters and the peer's, which an upgrade starts from zero, and the share that is being lost now.
// A release does not hand over the lost tails, which no report has covered, so one may count again, for the host and for the peer.
func lossHasEnded(nebula bool, tails uint64) func(scene, func(*sim.Host)) string {
	return func(s scene, change func(*sim.Host)) string {
		a, b := s.acquainted(nebula)
		s.talk(a, b)
		s.AddFlow(a, b, ms, 1000)
		s.AddFlow(b, a, ms, 1000)
		s.Net.SetAll(sim.Link{Delay: ms, Loss: 0.03})
		s.run(2 * second)
		s.Net.SetAll(sim.Link{Delay: ms})
		s.run(3 * second)
		lost := func() uint64 {
			total, peer := a.Stats().Lanes, a.Peer(b)
			if peer.Lanes == nil {
				return peer.Lost
			}
			return total.TxLost + total.RxLost + peer.Lanes.TxLost + peer.Lanes.RxLost
		}
		before, share := lost(), a.Peer(b).Loss.In
		if change(a); handshakes(a)+a.Stats().Counters.Answered == 0 {
			before, share = 0, 0
		}
		if s.run(3 * second); a.Peer(b).Loss.In > share {
			return "losing"
		}
		if more := lost() - before; more > tails {
			return fmt.Sprint(more, " more lost")
		}
		return "none"
	}
}

func listenPortWasLossy(s scene, change func(*sim.Host)) string {
	a, b := s.acquainted(true)
	s.manyPaths(ms)
	s.talk(a, b)
	_, back := s.links(a, b)
	back.Loss = 0.2
	s.run(5 * second)
	back.Loss = 0
	change(a)
	if s.run(30 * second); a.Peer(b).LocalPort == sim.ListenPort {
		return "back"
	}
	return "away"
}

func pathsWereDead(s scene, change func(*sim.Host)) string {
	a, b := s.acquainted(true)
	hub, silent := s.AddHost("hub"), s.AddHost("silent")
	a.UseLighthouse(hub)
	silent.UseLighthouse(hub)
	s.manyPaths(ms)
	s.talk(a, b)
	silent.Kill()
	out, _ := s.links(a, b)
	out.Dead = true
	s.run(5 * second)
	change(a)
	s.run(second)
	calls := s.record(wire.TypeHandshake)
	s.call(a, silent)
	if s.run(3 * second); len(*calls) > 40 {
		return "wide"
	}
	return "narrow"
}

func packetsWait(s scene, change func(*sim.Host)) string {
	a, b := s.acquainted(false)
	s.Net.SetAll(sim.Link{Delay: 50 * ms})
	s.startAll()
	f := s.AddFlow(a, b, 10*ms, 100)
	s.run(55 * ms)
	change(a)
	return lostOf(s, f)
}

func resolverFails(s scene, change func(*sim.Host)) string {
	a, b := s.acquainted(false)
	a.Config.StaticHosts[0].Remotes[0].Host = "b.test"
	s.startAll()
	a.Do(func(m *mesh.Mesh, now mono.Time) {
		m.Observe(lighthouse.Surroundings{Local: []netip.Addr{a.Public}, Names: map[string][]netip.Addr{"b.test": {b.Public}}}, now)
	})
	change(a)
	return lostOf(s, s.AddFlow(a, b, 10*ms, 100))
}
