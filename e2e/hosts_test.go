package e2e

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
	"laneway/internal/packet/packettest"
)

// recovery bounds the wait for a tunnel after a host's fault. Nebula takes up
// to 27 s to give up on one.
const recovery = 40 * time.Second

func restart(t *testing.T, _ *lab.Lab, n node) { check(t, n.Restart()) }

func swapTo(version string) func(*testing.T, *lab.Lab, node) {
	return func(t *testing.T, _ *lab.Lab, n node) { check(t, n.Swap(software(t, version).Binary)) }
}

func pause(d time.Duration) func(*testing.T, *lab.Lab, node) {
	return func(t *testing.T, _ *lab.Lab, n node) {
		check(t, n.Pause())
		time.Sleep(d)
		check(t, n.Resume())
	}
}

func partition(d time.Duration) func(*testing.T, *lab.Lab, node) {
	return func(t *testing.T, l *lab.Lab, _ node) {
		check(t, l.Partition(l.Hosts[:1], l.Hosts[1:]))
		time.Sleep(d)
		check(t, l.Heal())
	}
}

// Only one end sends, so the other cannot repair the tunnel by wanting it.
func TestTrafficResumesAfterAHostFault(t *testing.T) {
	t.Parallel()
	const sender, receiver, old, latest = 0, 1, "1.6.1", binaries.Latest
	for name, c := range map[string]struct {
		from, to string
		victim   int
		fault    func(*testing.T, *lab.Lab, node)
	}{
		"sender killed":                     {ours, ours, sender, restart},
		"receiver killed":                   {ours, ours, receiver, restart},
		"sender to Nebula killed":           {ours, old, sender, restart},
		"receiver from Nebula killed":       {old, ours, receiver, restart},
		"Nebula sender killed":              {latest, ours, sender, restart},
		"Nebula receiver killed":            {ours, latest, receiver, restart},
		"sender paused 2 s":                 {ours, ours, sender, pause(2 * time.Second)},
		"receiver paused 2 s":               {ours, ours, receiver, pause(2 * time.Second)},
		"sender paused 60 s":                {ours, ours, sender, pause(time.Minute)},
		"receiver paused 60 s":              {ours, ours, receiver, pause(time.Minute)},
		"partition of 2 s":                  {ours, ours, sender, partition(2 * time.Second)},
		"partition outlasting the tunnel":   {ours, ours, sender, partition(23 * time.Second)},
		"partition from Nebula":             {latest, ours, sender, partition(5 * time.Second)},
		"sender swapped to Nebula":          {ours, ours, sender, swapTo(latest)},
		"receiver swapped to Nebula":        {ours, ours, receiver, swapTo(old)},
		"sender swapped from Nebula":        {old, ours, sender, swapTo(ours)},
		"receiver swapped from Nebula":      {ours, latest, receiver, swapTo(ours)},
		"Nebula's peer swapped to Nebula":   {latest, ours, receiver, swapTo(latest)},
		"Nebula's peer swapped from Nebula": {latest, latest, receiver, swapTo(ours)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, a, b := newPair(t, lab.Options{}, c.from, c.to)
			isOurs := func(n node) bool { return n.Binary() == software(t, ours).Binary }
			a.reach(b, patience)
			tcp := modestTCP
			tcp.Grace = 2 * time.Minute // after a minute's silence, TCP's next try is up to a minute away
			load := startLoad(t, a.v4(), b.v4(), tcp, modestUDP)
			if isOurs(a) && isOurs(b) {
				a.awaitLanes(b)
			}
			time.Sleep(time.Second)
			c.fault(t, l, []node{a, b}[c.victim])
			t.Logf("answered again after %v", a.reach(b, recovery))
			repaired := time.Now()
			if isOurs(a) && isOurs(b) {
				// The open connections may be backing off, and lanes need a load.
				fresh := startLoad(t, a.v4(), b.v4(), modestTCP, traffic.UDPOptions{})
				a.awaitLanes(b)
				fresh.finish()
			}
			time.Sleep(2 * time.Second)
			if load.finish(); c.to == ours && isOurs(b) {
				if c.from != ours || !isOurs(a) {
					load.forgiveBacklog(repaired)
				}
				load.onceInOrder()
			}
			for i, f := range load.udp.Flows {
				for _, gap := range f.Long {
					if gap.At+gap.Length > load.udp.Elapsed-500*time.Millisecond && gap.Length > time.Second {
						t.Errorf("UDP flow %d had not resumed by the end: %+v", i, gap)
					}
				}
			}
		})
	}
}

// A process cannot have a clock of its own, so a mock plays the host as it was
// before the step, an hour ahead, and the real daemon then takes its place.
func TestTrafficResumesAfterAClockStepsBack(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ stepped, peer string }{
		"ours": {ours, ours}, "Nebula's": {binaries.Latest, ours}, "ours, with 1.6.1": {ours, "1.6.1"}, "ours, with the latest": {ours, binaries.Latest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, n := newFleet(t, lab.Options{Hosts: 2}, software(t, c.peer))
			d, err := l.Hosts[1].Prepare(software(t, c.stepped))
			check(t, err)
			stepped, peer := node{d, t}, n[0]
			inbox, err := peer.Host.ListenUDP(9000)
			check(t, err)
			defer inbox.Close()
			mock := dialMock(t, d, peer.Host, time.Now().Add(time.Hour))
			mock.send(packettest.UDP(netip.AddrPortFrom(d.Host.Overlay, 9000), netip.AddrPortFrom(peer.Host.Overlay, 9000), nil))
			check(t, inbox.SetReadDeadline(time.Now().Add(patience)))
			_, err = inbox.Read(make([]byte, 16))
			check(t, err)
			mock.close()

			check(t, stepped.Start())
			t.Logf("answered after %v", stepped.reach(peer, recovery))
			running := loadBothWays(stepped, peer)
			time.Sleep(time.Second)
			running.finish()
		})
	}
}
