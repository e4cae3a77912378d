package sim_test

import (
	"net/netip"
	"testing"

	"laneway/internal/config"
	"laneway/internal/plane"
	"laneway/internal/sim"
)

// withWindows runs a scenario on hosts that have two transfers of some seconds each way.
func withWindows(t *testing.T, stripe bool, link sim.Link, scenario func(s scene, a, b *sim.Host, transfers []*sim.Transfer)) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		a.Config.Lanes.Stripe, b.Config.Lanes.Stripe = stripe, stripe
		s.Net.SetAll(link)
		s.startAll()
		var transfers []*sim.Transfer
		for range 2 {
			transfers = append(transfers, s.AddTransfer(a, b, sim.TransferOptions{}), s.AddTransfer(b, a, sim.TransferOptions{}))
		}
		streams := false
		for range 20 { // they are empty whenever TCP awaits its own acknowledgements
			s.run(100 * ms)
			streams = streams || s.Elapsed() > 1500*ms && a.PlaneStats().StreamBytesOut > 0
		}
		s.want(streams, "no transfer is a stream")
		scenario(s, a, b, transfers)
		s.run(promise + second)
		for _, tr := range transfers {
			stall := tr.Stall()
			s.want(stall < promise, "a transfer stalled for %v", stall)
			s.Logf("stall %v", stall)
			tr.Sender.Close()
		}
		s.finish(10*second, transfers...)
		s.run(10 * second)
		for _, h := range s.Hosts() {
			p := h.PlaneStats()
			s.want(p.StreamBytesOut+p.StreamBytesIn == 0, "%s keeps %d bytes and holds %d", h.Name, p.StreamBytesOut, p.StreamBytesIn)
			s.want(p.Drops[plane.DropBadTag]+p.Drops[plane.DropInMalformed] == 0, "%s dropped %v", h.Name, p.Drops)
		}
	})
}

func TestStreamsOutliveFaults(t *testing.T) {
	for name, fault := range map[string]func(s scene, a, b *sim.Host, transfers []*sim.Transfer){
		"most paths die": func(s scene, _, _ *sim.Host, _ []*sim.Transfer) {
			for i := range 6 {
				s.Net.Links[i].Dead = true
			}
		},
		"outage": func(s scene, _, _ *sim.Host, _ []*sim.Transfer) {
			s.Net.Tap = func(sim.Datagram) bool { return false }
			s.run(1700 * ms)
			s.Net.Tap = nil
		},
		"paths narrow": func(s scene, _, _ *sim.Host, _ []*sim.Transfer) {
			for i := range s.Net.Links {
				s.Net.Links[i].MaxSize = 1000
			}
		},
		"pause":   func(_ scene, _, b *sim.Host, _ []*sim.Transfer) { b.Pause(1500 * ms) },
		"upgrade": func(s scene, a, _ *sim.Host, _ []*sim.Transfer) { s.check(a.Inherit(a.Save(), 20*ms)) },
		"restart": func(_ scene, a, _ *sim.Host, _ []*sim.Transfer) { a.Kill(); a.Start() },
		"successor makes no offer": func(s scene, a, b *sim.Host, _ []*sim.Transfer) {
			a.Config.Lanes.Windows = false
			s.check(a.Inherit(a.Save(), 20*ms))
			s.run(second)
			s.want(b.PlaneStats().StreamBytesOut == 0, "b still sends streams")
		},
	} {
		link := sim.Link{Rate: 10e6, Delay: 5 * ms, Queue: 20 * ms, Loss: 0.002, Duplicate: 0.002, Reorder: 0.002}
		t.Run(name, func(t *testing.T) { withWindows(t, false, link, fault) })
		t.Run(name+", striped", func(t *testing.T) { withWindows(t, true, link, fault) })
	}
}

func TestRepairsCountAgainstARateCap(t *testing.T) {
	const rate = 20e6
	withPair(t, false, func(s scene, a, b *sim.Host) {
		a.Config.Listen.RateCaps = []config.RateCap{{Ranges: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}, Rate: rate}}
		s.Net.SetAll(sim.Link{Rate: 100e6, Delay: 20 * ms, Queue: 20 * ms, Loss: 0.005})
		s.startAll()
		s.AddTransfer(a, b, sim.TransferOptions{})
		s.AddTransfer(a, b, sim.TransferOptions{})
		for range 8 {
			before := a.PlaneStats().TxBytes
			s.run(second)
			share := 8 * float64(a.PlaneStats().TxBytes-before) / rate
			s.want(share <= 1.05, "%.2f of the cap was sent", share)
			s.Logf("%.2f of the cap", share)
		}
		p := a.PlaneStats()
		s.want(p.Repaired > 0 && p.Drops[plane.DropRateCap] > 0, "%d datagrams were repaired, and the cap dropped %d", p.Repaired, p.Drops[plane.DropRateCap])
	})
}

func TestQueueOfAFastPathDoesNotHoldUpASlowOne(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Rate: 60e6, Delay: 20 * ms, Queue: 20 * ms})
		s.startAll()
		tr := s.AddTransfer(a, b, sim.TransferOptions{})
		s.run(3 * second)
		s.Net.SetAll(sim.Link{Rate: 2e6, Delay: 20 * ms, Queue: 50 * ms})
		s.run(4 * second)
		kept := a.PlaneStats().StreamBytesOut
		s.run(10 * second)
		stall := tr.Stall()
		s.want(stall < promise && kept < 2e6/8, "the transfer stalled for %v, and %d bytes were kept", stall, kept)
	})
}

// CUBIC would leave slow start at ten segments, and take many seconds to fill the path.
func TestAFirstFlightIsRepairedOnALongPath(t *testing.T) {
	withPair(t, false, func(s scene, a, b *sim.Host) {
		s.Net.SetAll(sim.Link{Rate: 100e6, Delay: 20 * ms, Queue: 50 * ms})
		s.startAll()
		s.finish(second, s.AddTransfer(a, b, sim.TransferOptions{Size: 1}))
		s.run(2 * second)
		transfer, full := s.AddTransfer(a, b, sim.TransferOptions{Size: 200 << 10}), 0
		s.Net.Tap = func(d sim.Datagram) bool {
			if transfer.Sender.Sent == 0 || len(d.Data) < 1200 {
				return true
			}
			full++
			return full != 3
		}
		s.finish(2*second, transfer)
		s.want(full > 3 && transfer.Sender.Resent == 0, "TCP sent %d segments again, of %d", transfer.Sender.Resent, full)
	})
}
