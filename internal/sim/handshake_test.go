package sim_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/lanes"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/plane"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

func TestFirstPacketTakesOneHandshake(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Delay: 20 * ms})
		sent := s.record(wire.TypeHandshake)
		s.WatchNebula()
		s.startAll()
		f := s.AddFlow(a, b, 10*ms, 100)
		s.run(61 * ms)
		s.want(f.Received > 0, "nothing arrived in one and a half round trips")
		s.run(20 * second)
		s.nothingLost([]*sim.Flow{f})
		s.check(sim.Agree(a, b))
		s.want(len(*sent) == 2, "%d handshake datagrams, want 2", len(*sent))
		s.want(b.Nebula || a.LanesUp(b) == 8 && b.LanesUp(a) == 8, "%d lanes are up", a.LanesUp(b))
	})
}

func TestBothEndsAtOnceEndWithOneTunnel(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		for i := range s.Net.Links {
			s.Net.Links[i].Delay = time.Duration(1+s.Rand.IntN(10)) * ms
		}
		s.startAll()
		flows := []*sim.Flow{s.AddFlow(a, b, 5*ms, 100)}
		s.run(time.Duration(s.Rand.IntN(3)) * ms)
		flows = append(flows, s.AddFlow(b, a, 5*ms, 100))
		s.run(10 * second)
		s.check(sim.Agree(a, b))
		s.want(handshakes(a, b) <= 2, "%d handshakes", handshakes(a, b))
		s.nothingLost(flows)
	})
}

func TestBothEndsChooseAlikeWhenOneIsSlowToAnswer(t *testing.T) {
	for lag := time.Duration(0); lag < 16*ms; lag += ms {
		t.Run(lag.String(), func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				s.Net.SetAll(sim.Link{Delay: ms})
				a.JobTime = 5 * ms
				s.startAll()
				s.AddFlow(a, b, second, 100).Send()
				s.run(lag)
				s.AddFlow(b, a, second, 100).Send()
				s.run(200 * ms)
				s.want(a.Peer(b).LocalIndex == b.Peer(a).RemoteIndex, "the ends send on different tunnels")
			})
		})
	}
}

// A message 1 that is slow to arrive looks crossed to its sender alone. Only the close then brings the ends together.
func TestEndsThatChoseDifferentlyAgreeThoughAPathDies(t *testing.T) {
	for name, lostCloses := range map[string]int{"the close is sent": 0, "and lost once": 1} {
		t.Run(name, func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				closes := 0
				s.Net.Tap = func(d sim.Datagram) bool {
					h, _ := wire.ParseHeader(d.Data)
					if h.Type == wire.TypeHandshake && h.Counter == 1 && d.From == b.Listen() && s.Elapsed() < 20*ms {
						s.After(20*ms, func() { s.Net.Send(d) })
						return false
					}
					if h.Type == wire.TypeClose {
						closes++
					}
					return h.Type != wire.TypeClose || closes > lostCloses
				}
				s.startAll()
				flows := []*sim.Flow{s.AddFlow(a, b, 5*ms, 100), s.AddFlow(b, a, 5*ms, 100)}
				s.run(500 * ms)
				s.want(a.Peer(b).LocalIndex != b.Peer(a).RemoteIndex, "the ends chose alike")
				s.Net.Links[s.Net.LinkOf(a.Listen(), b.Listen())].Dead = true
				s.run(10 * second)
				s.stallsAtMost(250*ms, flows)
				s.check(sim.Agree(a, b))
				s.want(handshakes(a, b) == 2, "%d handshakes", handshakes(a, b))
			})
		})
	}
}

func TestFirstHandshakeStepsAroundDeadPaths(t *testing.T) {
	kill := func(dead func(s scene, a, b *sim.Host)) func(scene, *sim.Host, *sim.Host) {
		return func(s scene, a, b *sim.Host) {
			dead(s, a, b)
			s.startAll()
			s.resume(promise, []*sim.Flow{s.AddFlow(a, b, 10*ms, 100)})
			s.resume(promise, []*sim.Flow{s.AddFlow(b, a, 10*ms, 100)})
		}
	}
	t.Run("outward", func(t *testing.T) {
		eachPair(t, kill(func(s scene, a, b *sim.Host) { s.Net.Links[s.Net.LinkOf(a.Listen(), b.Listen())].Dead = true }))
	})
	t.Run("back", func(t *testing.T) {
		eachPair(t, kill(func(s scene, a, b *sim.Host) { s.Net.Links[s.Net.LinkOf(b.Listen(), a.Listen())].Dead = true }))
	})
	t.Run("seven of eight", func(t *testing.T) {
		withPair(t, false, kill(func(s scene, _, _ *sim.Host) {
			for i := range 7 {
				s.Net.Links[i].Dead = true
			}
		}))
	})
}

func TestUnauthenticatedMessagesDisturbNothing(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		old := s.record(wire.TypeHandshake)
		for _, f := range s.talk(b, a) {
			f.Stop()
		}
		a.Stop()
		b.Stop()
		s.run(second)
		flows := s.talk(b, a)
		s.Net.Tap = nil
		before, began := a.Peer(b), handshakes(a, b)
		stranger := netip.MustParseAddrPort("203.0.113.9:4242")
		for range 50 {
			for _, d := range *old {
				forged := bytes.Clone(d.Data)
				forged[wire.HeaderLen+s.Rand.IntN(32)]++
				s.Net.Send(d)
				s.Net.Send(sim.Datagram{From: stranger, To: d.To, Data: d.Data})
				s.Net.Send(sim.Datagram{From: d.From, To: d.To, Data: forged})
				s.Net.Send(sim.Datagram{From: d.To, To: d.From, Data: d.Data})
			}
			recvError := wire.Header{Type: wire.TypeRecvError, Index: before.RemoteIndex}.Append(nil)
			s.Net.Send(sim.Datagram{From: b.Listen(), To: a.Listen(), Data: recvError})
			s.run(50 * ms)
			s.want(a.Stats().Tables.Unconfirmed <= 8, "%d unconfirmed tunnels", a.Stats().Tables.Unconfirmed)
		}
		s.run(20 * second)
		after := a.Peer(b)
		s.want(after.LocalIndex == before.LocalIndex && after.Remote == before.Remote, "the tunnel was replaced or moved")
		s.want(handshakes(a, b) == began, "%d new handshakes", handshakes(a, b)-began)
		s.check(sim.Agree(a, b))
		s.nothingLost(flows)
	})
}

func TestWrongHostIsClosedAndBarred(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		wrong := s.AddHost("wrong")
		b.JobTime = 20 * ms
		remotes := &a.Config.StaticHosts[0].Remotes
		*remotes = append(*remotes, config.HostPort{Host: wrong.Public.String(), Port: sim.ListenPort})
		s.startAll()
		f := s.AddFlow(a, b, 10*ms, 100)
		s.run(second)
		s.nothingLost([]*sim.Flow{f})
		s.want(wrong.Stats().Counters.Answered == 1, "the wrong host answered %d times", wrong.Stats().Counters.Answered)
		s.want(a.Peer(wrong).Peer == nil && wrong.Peer(a).Peer == nil, "a tunnel to the wrong host remains")
	})
}

func TestSpoofedInnerAddressIsDropped(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		victim := s.AddHost("victim")
		// The reload takes the route out of b's certificate, but leaves its own firewall letting it out.
		b.Reissue(func(h *pkitest.Host) { h.UnsafeNetworks = []string{victim.Addr.String() + "/32"} })
		honest := b.Material
		s.talk(a, b)
		b.Reissue(func(*pkitest.Host) {})
		b.Reload()
		s.run(15 * second)
		s.want(a.Peer(b).Peer.Fingerprint != pkitest.Identity(honest).Initiating().Fingerprint, "the certificate is the old one")
		f := s.AddFlow(b, a, 10*ms, 100)
		f.Spoof(victim)
		s.run(second)
		s.want(a.PlaneStats().Drops[plane.DropInRemoteAddr] > 50, "the packets were not counted as spoofed")
	})
}

func TestNewCertificatesLoseNothing(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		flows := s.talk(a, b)
		for _, h := range []*sim.Host{a, b} {
			h.Reissue(func(spec *pkitest.Host) { spec.Groups = []string{"new"} })
			h.Reload()
		}
		s.run(15 * second)
		s.check(sim.Agree(a, b))
		s.want(len(a.Peer(b).Peer.Groups) == 1 && len(b.Peer(a).Peer.Groups) == 1, "an old certificate is still in use")
		s.nothingLost(flows)
	})
}

func TestTunnelRisesToTheVersionThatBothHold(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		a.Reissue(func(h *pkitest.Host) { h.Versions = []cert.Version{cert.Version1, cert.Version2} })
		flows := s.talk(a, b)
		s.want(b.Peer(a).Peer.Cert.Version() == cert.Version1, "the first handshake was not version 1")
		s.run(time.Minute)
		s.want(b.Peer(a).Peer.Cert.Version() == cert.Version2, "the tunnel is still version 1")
		s.want(handshakes(a, b) == 2, "%d handshakes", handshakes(a, b))
		s.nothingLost(flows)
	})
}

func TestPingAnswersExactlyOnce(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		ping := func(wait time.Duration) (results []lanes.PingResult, err error) {
			calls := 0
			a.Do(func(m *mesh.Mesh, now mono.Time) {
				m.Ping(b.Addr, now, func(r []lanes.PingResult, e error) { results, err, calls = r, e, calls+1 })
			})
			s.run(wait)
			s.want(calls == 1, "done was called %d times", calls)
			return results, err
		}
		a.Start()
		_, err := ping(10 * second)
		s.want(err != nil, "a host that is down answered")
		a.Do(func(m *mesh.Mesh, _ mono.Time) {
			s.want(len(m.Pending()) == 1 && m.Pending()[0].Failed, "pending: %+v", m.Pending())
		})
		b.Start()
		results, err := ping(5 * second)
		s.want(err == nil && len(results) > 0 && !results[0].Lost && results[0].RTT == ms, "got %+v, %v", results, err)
		b.Kill()
		results, err = ping(5 * second)
		s.want(err == nil && len(results) > 0 && results[0].Lost, "got %+v, %v", results, err)
	})
}

func TestReplyToNebulaStepsAroundADeadPath(t *testing.T) {
	withPair(t, true, func(s scene, a, b *sim.Host) {
		s.Net.Tap = func(d sim.Datagram) bool { return d.From != a.Listen() }
		s.WatchNebula()
		s.startAll()
		s.resume(promise, []*sim.Flow{s.AddFlow(b, a, 10*ms, 100)})
		s.resume(10*ms, []*sim.Flow{s.AddFlow(a, b, 10*ms, 100)})
	})
}

func TestUntrustedPeerGetsNoTunnelInEitherRole(t *testing.T) {
	eachPair(t, func(s scene, a, b *sim.Host) {
		a.Material.Blocklist = []string{pkitest.Identity(b.Material).Initiating().Fingerprint}
		s.startAll()
		there, back := s.AddFlow(a, b, second, 100), s.AddFlow(b, a, second, 100)
		s.run(10 * second)
		s.want(there.Received+back.Received == 0 && a.Stats().Tables.Tunnels == 0, "the blocklisted peer got through")
		a.Do(func(m *mesh.Mesh, _ mono.Time) {
			s.want(len(m.Pending()) == 1 && m.Pending()[0].LastError != "", "pending: %+v", m.Pending())
		})
	})
}
