package sim_test

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

var fleetSize = flag.Int("sim.hosts", 1000, "how many hosts the site restart has")

// The times here are virtual. They follow from Host.JobTime and the order of
// service, and are the same on any machine.
func TestSiteRestart(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	beacon, hub, steady := s.AddHost("lighthouse"), s.AddHost("hub"), s.AddHost("steady")
	hub.Config.Lanes.Open = config.OpenAlways
	hub.UseLighthouse(beacon)
	steady.UseLighthouse(beacon)
	s.startAll()
	s.run(second)
	running := []*sim.Flow{s.AddFlow(steady, hub, 10*ms, 1000), s.AddFlow(hub, steady, 10*ms, 1000)}
	s.run(second)
	s.stallsAtMost(second, running)
	steadyTunnel := hub.Peer(steady).LocalIndex

	var site []*sim.Host
	var flows []*sim.Flow
	for i := range *fleetSize - 3 {
		h := s.AddHost(fmt.Sprint("h", i))
		h.UseLighthouse(beacon)
		h.Nebula = i%10 == 0
		site, flows = append(site, h), append(flows, s.AddFlow(h, hub, second, 100))
	}
	settled := func(what string) {
		s.Helper()
		bases, ok := s.Until(2*second, 100*ms, func() bool {
			return !slices.ContainsFunc(site, func(h *sim.Host) bool {
				status := h.Peer(hub)
				return status.Peer == nil || status.LocalIndex != hub.Peer(h).RemoteIndex
			})
		})
		s.want(ok, "%s: some base tunnels are not up after %v", what, bases)
		lanes, ok := s.Until(5*second-bases, 100*ms, func() bool {
			return !slices.ContainsFunc(site, func(h *sim.Host) bool { return !h.Nebula && hub.LanesUp(h) != 8 })
		})
		s.want(ok, "%s: some lanes are not up after %v", what, bases+lanes)
		s.run(8 * second)
		for _, h := range site {
			if err := sim.Agree(h, hub); err != nil {
				s.Fatalf("%s: %v", what, err)
			}
		}
		c := hub.Stats()
		s.want(c.Lanes.Failovers == 0, "%s: %d healthy lanes were declared dead", what, c.Lanes.Failovers)
		s.Logf("%s: bases in %v, lanes in %v; the hub has answered %d, repeated %d and shed %d",
			what, bases, bases+lanes, c.Counters.Answered, c.Counters.Duplicates, c.Counters.Shed)
	}

	for _, what := range []string{"the site starts", "the site restarts"} {
		for i, h := range site {
			h.Start()
			flows[i].Send()
		}
		settled(what)
	}
	s.stallsAtMost(20*ms, running)
	s.want(hub.Peer(steady).LocalIndex == steadyTunnel, "a live tunnel was replaced")

	hub.Start()
	s.run(ms)
	for _, f := range flows {
		f.Send()
	}
	settled("the hub restarts")

	beacon.Start()
	_, ok := s.Until(15*second, second, func() bool { return beacon.Stats().Tables.Peers == *fleetSize-1 })
	s.want(ok, "the lighthouse has only %d hosts back", beacon.Stats().Tables.Peers)
}

func TestFloodStarvesNobody(t *testing.T) {
	for name, sources := range map[string]int{"one source": 1, "many sources": 250} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScene(t, 1)
			hub, live, late := s.AddHost("hub"), s.AddHost("live"), s.AddHost("late")
			live.Knows(hub)
			late.Knows(hub)
			sent := s.record(wire.TypeHandshake)
			flows := s.talk(live, hub)
			s.Net.Tap = nil
			var log strings.Builder
			s.Logs = slog.NewTextHandler(&log, nil)
			hub.Workers, hub.JobTime = 1, ms
			hub.Start()
			s.run(second)
			s.stallsAtMost(second, flows)

			// Each copy differs in its certificate's signature, so only a job can refuse it.
			hello := (*sent)[0].Data
			payload, err := wire.ParseHandshakePayload(hello[wire.HeaderLen+64:])
			s.check(err)
			signature := bytes.Index(hello, payload.Cert) + len(payload.Cert) - 16
			for i := range 25000 {
				s.After(time.Duration(i)*100*time.Microsecond, func() {
					junk := bytes.Clone(hello)
					copy(junk[signature:], fmt.Sprint(i, "junk"))
					from := netip.AddrFrom4([4]byte{203, 0, 113, byte(i % sources)})
					s.Net.Send(sim.Datagram{From: netip.AddrPortFrom(from, uint16(1+i)), To: hub.Listen(), Data: junk})
				})
			}
			s.run(2 * second)
			s.want(hub.Stats().Counters.Shed > 0, "the flood never filled the queue")
			s.want(hub.Stats().Tables.Queued <= 4096+1, "%d jobs are queued", hub.Stats().Tables.Queued)
			s.resume(time.Duration(sources)*ms+50*ms, []*sim.Flow{s.AddFlow(late, hub, 10*ms, 100)})
			s.stallsAtMost(20*ms, flows)
			s.want(strings.Count(log.String(), "\n") < 30, "the log has %d lines", strings.Count(log.String(), "\n"))
		})
	}
}
