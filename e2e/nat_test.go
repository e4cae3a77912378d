package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/api"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// shelter is what stands between a host and the network.
type shelter string

const (
	inTheOpen        shelter = "open"
	behindFirewall   shelter = "stateful firewall"
	behindPreserving shelter = "port-preserving NAT"
	behindRandom     shelter = "random NAT"
	behindBlock      shelter = "NAT with a block of ports"
)

// promptPunches shortens the waits that Nebula's defaults put before a punch and a call back.
var promptPunches = lab.Settings{"punchy.delay": "100ms", "punchy.respond_delay": "300ms"}

func (s *site) addBehind(what shelter, name, version string) node {
	s.t.Helper()
	return s.addPunching(what, name, version, promptPunches)
}

func (s *site) addPunching(what shelter, name, version string, punchy lab.Settings) node {
	s.t.Helper()
	h := s.host(name, map[shelter]lab.NAT{behindPreserving: lab.PortPreserving, behindRandom: lab.RandomPorts, behindBlock: lab.PortBlock}[what])
	if what == behindFirewall {
		check(s.t, h.SetFirewall(lab.Firewall{Stateful: true}))
	}
	n := s.start(h, version, configured(punchy))
	for _, known := range append(s.lighthouses[:1:1], s.relays...) {
		if !answers(s.t, n.v4(), known.Overlay, patience) {
			s.t.Fatalf("%s cannot reach %s", name, known.Name)
		}
	}
	return n
}

// awaitBusyLanes waits until each end has sent data on several lanes.
func awaitBusyLanes(a, b node) {
	a.t.Helper()
	a.awaitLanes(b)
	eventually(a.t, patience, func() error {
		for _, ends := range [][2]node{{a, b}, {b, a}} {
			busy := 0
			for _, lane := range ends[0].peer(ends[1]).Lanes {
				if lane.RxBytes > 64<<10 {
					busy++
				}
			}
			if busy < 2 {
				return fmt.Errorf("%s has received on %d lanes", ends[0].Host.Name, busy)
			}
		}
		return nil
	})
}

func TestNATLetsLanesForm(t *testing.T) {
	t.Parallel()
	for _, ends := range [][2]shelter{
		{behindPreserving, inTheOpen},
		{inTheOpen, behindPreserving},
		{behindRandom, inTheOpen},
		{inTheOpen, behindRandom},
		{behindPreserving, behindPreserving},
		{behindFirewall, behindFirewall},
		{behindFirewall, behindPreserving},
	} {
		t.Run(fmt.Sprintf("%s to %s", ends[0], ends[1]), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, lab.Options{})
			s.addLighthouse("1.11.1", lab.DaemonOptions{})
			a, b := s.addBehind(ends[0], "a", ours), s.addBehind(ends[1], "b", ours)
			a.reach(b, patience)
			busy := loadBothWays(a, b)
			awaitBusyLanes(a, b)
			for _, l := range busy.finish() {
				l.onceInOrder().stallsAtMost(time.Second).losesAtMost(0.001)
			}
		})
	}
}

func TestNATIsPunchedWithANebulaPeer(t *testing.T) {
	forVersions(t, fleetReleases, func(t *testing.T, version string) {
		s := newSite(t, lab.Options{})
		s.addLighthouse(ours, lab.DaemonOptions{})
		old := s.addBehind(behindPreserving, "old", version)
		converse(t, s.addBehind(behindPreserving, "caller", ours).v4(), old.v4())
		converse(t, old.v4(), s.addBehind(behindFirewall, "callee", ours).v4())
	})
}

func TestNATThatCannotBePunchedHasLanesThroughALanewayRelay(t *testing.T) {
	t.Parallel()
	for _, other := range []shelter{behindRandom, behindPreserving, behindFirewall} {
		t.Run("random NAT to "+string(other), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, lab.Options{})
			s.addLighthouse(ours, lab.DaemonOptions{})
			relay := s.addRelay(ours)
			a, b := s.addBehind(behindRandom, "a", ours), s.addBehind(other, "b", ours)
			a.reach(b, patience)
			busy := loadBothWays(a, b)
			time.Sleep(2 * time.Second) // long enough to want lanes, and to look for a direct path
			for _, ends := range [][2]node{{a, b}, {b, a}} {
				eventually(t, patience, func() error {
					if peer := ends[0].peer(ends[1]); peer.Relay != relay.Host.Overlay || peer.LanesUp() == 0 {
						return fmt.Errorf("want a relayed tunnel with lanes: %+v", peer)
					}
					return nil
				})
			}
			wantOutput(t, a.command(0, "status", "b"), "through the relay")
			for _, l := range busy.finish() {
				l.onceInOrder().stallsAtMost(time.Second).losesAtMost(0.001)
			}
		})
	}
}

func TestNATWithABlockOfPortsGetsLanesWithNoRelay(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	a, b := s.addBehind(behindBlock, "a", ours), s.addBehind(behindPreserving, "b", ours)
	a.reach(b, patience)
	busy := loadBothWays(a, b)
	awaitBusyLanes(a, b)
	for _, l := range busy.finish() {
		l.onceInOrder()
	}
	if punches := b.status().Counters["hole_punches"]; punches < 256 {
		t.Errorf("%d punches were enough, so the NAT called for no scan", punches)
	}
}

func TestDoctorNamesTheNATsThatKeepAPairApart(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	a, b := s.addBehind(behindRandom, "a", ours), s.addBehind(behindRandom, "b", ours)
	wantOutput(t, a.command(1, "ping", b.Host.Overlay.String()), "both hosts are behind NATs, at least one changes ports, and it lists no relay")
	if nat := a.status().Host.NAT; nat.Kind != api.NATChangesPorts || len(nat.Seen) != 1 {
		t.Errorf("the NAT is %+v", nat)
	}
}

// awaitFlow waits until a has received some more of a load from b.
func awaitFlow(a, b node) {
	a.t.Helper()
	before := a.status().Totals.RxBytes
	eventually(a.t, patience, func() error {
		if got := a.status().Totals.RxBytes - before; got < 2<<20 {
			return fmt.Errorf("%s has had only %d more bytes from %s", a.Host.Name, got, b.Host.Name)
		}
		return nil
	})
}

func TestNATOrAddressChangesUnderLoad(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name         string
		mover, other shelter
		change       func(*lab.Host) error
		// limit is the longest stall. A host learns of its NAT's new address only through a lighthouse.
		limit time.Duration
	}{
		{"new mappings", behindPreserving, inTheOpen, (*lab.Host).ChangeMappings, 3 * time.Second},
		{"new NAT address", behindRandom, inTheOpen, changeNATAddress, 3 * time.Second},
		{"new host address", inTheOpen, inTheOpen, (*lab.Host).ChangeAddress, 3 * time.Second},
		{"new NAT address, both sheltered", behindPreserving, behindPreserving, changeNATAddress, patience},
	} {
		for _, cast := range [][2]string{{ours, ours}, {ours, "1.9.5"}, {"1.11.1", ours}} {
			if c.other != inTheOpen && cast != [2]string{ours, ours} {
				continue // Nebula's own timers would set the pace
			}
			t.Run(fmt.Sprintf("%s of %s beside %s", c.name, cast[0], cast[1]), func(t *testing.T) {
				t.Parallel()
				s := newSite(t, lab.Options{})
				s.addLighthouse(ours, lab.DaemonOptions{})
				mover, other := s.addBehind(c.mover, "mover", cast[0]), s.addBehind(c.other, "other", cast[1])
				mover.reach(other, patience)
				busy := loadBothWays(mover, other)
				watcher, watched := mover, other
				if cast[0] != ours {
					watcher, watched = other, mover
				}
				awaitFlow(watcher, watched)
				if cast[0] == cast[1] {
					awaitBusyLanes(mover, other)
				}

				check(t, c.change(mover.Host))
				converse(t, other.v4(), mover.v4())
				awaitFlow(watcher, watched)
				if cast[0] == cast[1] {
					mover.awaitLanes(other)
				}
				for i, l := range busy.finish() {
					if l.stallsAtMost(c.limit); cast[1-i] == ours {
						l.onceInOrder()
					}
				}
			})
		}
	}
}

func changeNATAddress(h *lab.Host) error {
	if err := h.ChangeAddress(); err != nil {
		return err
	}
	return h.ForgetFlows()
}

// The relay's way is twice as long, so the first direct packets overtake the last relayed ones.
func TestRelayedPairGoesDirectInOrderThenGetsLanes(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ relay, peer string }{{ours, ours}, {"1.6.1", ours}, {"1.11.1", ours}, {ours, "1.6.1"}, {ours, "1.11.1"}} {
		t.Run(fmt.Sprintf("to %s by %s", c.peer, c.relay), func(t *testing.T) {
			t.Parallel()
			s := newSite(t, lab.Options{Path: lab.Path{Delay: 5 * time.Millisecond}})
			s.addLighthouse(ours, lab.DaemonOptions{})
			relay := s.addRelay(c.relay)
			a, b := s.addBehind(inTheOpen, "a", ours), s.addBehind(inTheOpen, "b", c.peer)
			check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
			a.reach(b, patience)
			// Light enough for an untuned Nebula relay, so that any loss is the move's.
			udp, tcp := modestUDP, modestTCP
			udp.Rate, udp.Sizes, tcp.Streams, tcp.Rate = 1000, []int{200}, 1, 8e6
			busy := loads{startLoad(t, a.v4(), b.v4(), tcp, udp), startLoad(t, b.v4(), a.v4(), tcp, udp)}
			time.Sleep(500 * time.Millisecond)
			if peer := a.peer(b); peer.Relay != relay.Host.Overlay {
				t.Fatalf("not relayed: %+v", peer)
			}

			check(t, s.Heal())
			eventually(t, patience, func() error {
				if peer := a.peer(b); peer.Relay.IsValid() || peer.Base.Remote.Addr() != b.Host.Underlay() {
					return fmt.Errorf("not direct: %+v", peer)
				}
				return nil
			})
			if c.peer == ours {
				heavy := loadBothWays(a, b)
				awaitBusyLanes(a, b)
				heavy.finish()
			}
			relay.Kill()
			converse(t, b.v4(), a.v4())
			busy.finish()
			busy[0].stallsAtMost(time.Second)
			busy[1].stallsAtMost(time.Second).onceInOrder()
			if c.peer == ours {
				busy[0].onceInOrder().losesAtMost(0.01)
				busy[1].losesAtMost(0.01)
			}
		})
	}
}

// Nebula moves only its busy relay entries to a new tunnel, and takes over 10 s to give up another.
func TestIdleRelayedPairOutlivesTheRelaysNewTunnels(t *testing.T) {
	forVersions(t, []string{"1.9.5", binaries.Latest, ours}, func(t *testing.T, version string) {
		a, b := idleWhileTheRelayRenews(t, version, version == ours)
		a.reach(b, failoverLimit)
		b.reach(a, failoverLimit)
	})
}

// Two Nebulas whose handshakes cross would each drop the other's tunnel 21 s later.
func TestIdleNebulasThatCallBackOutliveTheRelaysNewTunnels(t *testing.T) {
	forVersions(t, []string{"1.9.5", binaries.Latest}, func(t *testing.T, version string) {
		a, b := idleWhileTheRelayRenews(t, version, true)
		a.reach(b, failoverLimit)
		b.reach(a, failoverLimit)
	})
}

// Both call at once, as they can with punchy.respond. If the calls crossed, the lower address would hear both tunnels, and at one check change its primary twice.
func TestRelayedNebulasWhoseCallsCrossKeepATunnel(t *testing.T) {
	t.Parallel()
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	s.addRelay(ours)
	quick := lab.Settings{"timers.connection_alive_interval": 2, "timers.pending_deletion_interval": 1, "punchy.respond": false}
	a, b := s.addPunching(inTheOpen, "a", binaries.Latest, quick), s.addPunching(inTheOpen, "b", binaries.Latest, quick)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
	check(t, s.SetPaths(lab.Path{Delay: 150 * time.Millisecond}))
	running := loads{startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, relayedUDP), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, relayedUDP)}
	a.reach(b, patience)
	running.finish()
	time.Sleep(9 * time.Second) // until the spares have gone
	check(t, lateAnswer(a, b))
}

func idleWhileTheRelayRenews(t *testing.T, version string, callBack bool) (a, b node) {
	s := newSite(t, lab.Options{})
	s.addLighthouse(ours, lab.DaemonOptions{})
	r := s.addRelay(ours)
	punchy := promptPunches.With(lab.Settings{"punchy.respond": callBack})
	a, b = s.addPunching(inTheOpen, "a", version, punchy), s.addPunching(behindRandom, "b", version, punchy)
	check(t, s.Partition([]*lab.Host{a.Host}, []*lab.Host{b.Host}))
	a.reach(b, patience)
	time.Sleep(11 * time.Second) // two of Nebula's checks
	a.reach(r, patience)
	b.reach(r, patience)
	renew(r, a, r)
	time.Sleep(9 * time.Second) // until the old tunnels have gone
	return a, b
}
