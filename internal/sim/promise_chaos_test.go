package sim_test

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
)

// chaos runs a mixed fleet through random faults. World.Faults holds it to the
// promises on duplicates, keys, order and Nebula's bytes throughout; the
// promises on failover, one tunnel and orphans are checked here.
func chaos(s scene, rounds int) {
	hub := s.AddHost("hub")
	var hosts []*sim.Host
	for i := range 6 {
		h := s.AddHost(fmt.Sprint("h", i))
		h.UseLighthouse(hub)
		h.UseRelay(hub)
		h.Nebula, h.RekeyPackets = i%3 == 2, 500
		if s.Rand.IntN(2) == 0 {
			h.Config.Lanes.Open = config.OpenAlways
		}
		h.Config.Tunnels = config.Tunnels{DropInactive: true, InactivityTimeout: 30 * second}
		hosts = append(hosts, h)
	}
	for i := range s.Net.Links {
		s.Net.Links[i] = sim.Link{
			Delay: time.Duration(200+s.Rand.IntN(20000)) * time.Microsecond, Loss: 0.002, Duplicate: 0.01, Reorder: 0.01,
		}
	}
	s.WatchNebula()
	s.startAll()
	s.run(second)

	// Two Nebula hosts are never paired, since nothing is promised of them.
	var flows []*sim.Flow
	for i, a := range hosts {
		b := hosts[(i+1)%len(hosts)]
		flows = append(flows, s.AddFlow(a, b, 20*ms, 1000), s.AddFlow(a, b, 3*ms, 50), s.AddFlow(b, a, 50*ms, 300))
	}
	s.run(3 * second)
	for range rounds {
		s.resume(promise, flows)
		for _, f := range flows {
			f.Stall()
		}
		upset(s, hosts[s.Rand.IntN(len(hosts))], flows)
	}

	s.run(20 * second)
	for i, a := range hosts {
		s.check(sim.Agree(a, hosts[(i+1)%len(hosts)]))
	}
	for _, f := range flows {
		f.Stop()
	}
	hub.Stop()
	for _, h := range hosts {
		h.Config.Lighthouse.Hosts, h.Config.Relay.Relays = nil, nil
		h.Reload()
	}
	s.run(3 * time.Minute)
	for _, h := range hosts {
		s.check(h.Forgotten())
	}
}

// upset makes one random fault, and lets it pass.
func upset(s scene, h *sim.Host, flows []*sim.Flow) {
	switch s.Rand.IntN(7) {
	case 0, 1:
		link := s.Rand.IntN(len(s.Net.Links))
		s.Logf("at %v link %d dies", s.Elapsed(), link)
		s.Net.Links[link].Dead = true
		s.run(4 * second)
		s.stallsAtMost(promise, flows)
		s.Net.Links[link].Dead = false
	case 2:
		s.Logf("at %v %s restarts", s.Elapsed(), h.Name)
		h.Skew -= time.Duration(s.Rand.IntN(2)) * time.Hour
		h.Start()
	case 3:
		s.Logf("at %v %s pauses", s.Elapsed(), h.Name)
		h.Pause(2 * second)
		s.run(2 * second)
	case 4:
		s.Logf("at %v %s gets a new certificate", s.Elapsed(), h.Name)
		h.Reissue(func(*pkitest.Host) {})
		h.Reload()
	case 5:
		f := flows[s.Rand.IntN(len(flows))]
		s.Logf("at %v %s closes %s", s.Elapsed(), f.From.Name, f.To.Name)
		closePeer(f.From, f.To)
	case 6:
		s.Logf("at %v %s stops and starts", s.Elapsed(), h.Name)
		h.Stop()
		s.run(time.Duration(s.Rand.IntN(500)) * ms)
		h.Start()
	}
	s.run(time.Duration(100+s.Rand.IntN(1500)) * ms)
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	eachSeed(t, func(s scene) { chaos(s, 12) })
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	trace := func(seed uint64) uint32 {
		s := newScene(t, seed)
		chaos(s, 4)
		return s.Net.Trace()
	}
	if first := trace(1); first != trace(1) {
		t.Error("one seed gave two runs")
	} else if first == trace(2) {
		t.Error("two seeds gave one run")
	}
}
