package sim_test

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/lanes"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki/pkitest"
	"laneway/internal/sim"
)

// endings are the ways in which a's tunnel to b can end. Each leaves both hosts running.
var endings = map[string]func(s scene, a, b *sim.Host){
	"close":          func(_ scene, a, b *sim.Host) { closePeer(a, b) },
	"close, by peer": func(_ scene, a, b *sim.Host) { closePeer(b, a) },
	"shutdown": func(_ scene, _, b *sim.Host) {
		b.Stop()
		b.Start()
	},
	"timeout": func(s scene, a, b *sim.Host) {
		s.Net.Tap = func(sim.Datagram) bool { return false }
		ping(a, b)
		ping(b, a)
		s.run(30 * second)
		s.Net.Tap = nil
	},
	"recv_error, then replacement": func(s scene, a, b *sim.Host) {
		b.Start()
		ping(a, b)
		s.run(second)
		closePeer(a, b)
	},
	"replacement": func(s scene, a, b *sim.Host) {
		b.Start()
		ping(b, a)
		s.run(5 * second)
		closePeer(b, a)
	},
	"expiry": func(s scene, a, _ *sim.Host) {
		a.Skew = pkitest.NotAfter.Sub(s.Wall()) + time.Hour
		s.run(6 * second)
		a.Skew = 0
	},
	"blocklist": func(s scene, a, b *sim.Host) {
		a.Material.Blocklist = []string{pkitest.Identity(b.Material).Initiating().Fingerprint}
		a.Reload()
		s.run(10 * ms)
		a.Material.Blocklist = nil
		a.Reload()
	},
	"inactivity": func(s scene, a, _ *sim.Host) {
		a.Config.Tunnels.DropInactive, a.Config.Tunnels.InactivityTimeout = true, 10*second
		a.Reload()
		s.run(30 * second)
	},
}

func closePeer(a, b *sim.Host) {
	a.Do(func(m *mesh.Mesh, now mono.Time) { _ = m.ClosePeer(b.Addr, now) })
}

func ping(a, b *sim.Host) {
	a.Do(func(m *mesh.Mesh, now mono.Time) { m.Ping(b.Addr, now, func([]lanes.PingResult, error) {}) })
}

// open sends one packet, and returns at a random point of the lanes' handshakes or just after them.
func (s scene) open(f *sim.Flow) {
	received := f.Received
	f.Send()
	_, ok := s.Until(promise, ms/4, func() bool { return f.Received > received })
	s.want(ok, "the tunnel did not open")
	s.run(time.Duration(s.Rand.Int64N(int64(4 * ms))))
}

func TestNoOrphans(t *testing.T) {
	for name, end := range endings {
		t.Run(name, func(t *testing.T) {
			eachPair(t, func(s scene, a, b *sim.Host) {
				s.startAll()
				f := s.AddFlow(a, b, second, 100)
				f.Stop()
				s.open(f)
				end(s, a, b)
				s.run(second)
				s.want(a.Peer(b).Peer == nil && b.Peer(a).Peer == nil, "the tunnel is still up")
				for _, h := range []*sim.Host{a, b} {
					m, p := h.Stats(), h.PlaneStats()
					s.want(m.Tables.Tunnels+m.Lanes.Links+m.Lanes.PendingHandshakes+p.Indexes+p.HeldPackets == 0,
						"parts of the tunnel outlived it at %s: %+v, %+v, %+v", h.Name, m.Tables, m.Lanes, p)
				}
				s.run(2 * time.Minute)
				s.check(a.Forgotten())
				s.check(b.Forgotten())
			})
		})
	}
}

// This test is not parallel, since it weighs the whole process's heap.
func TestTenThousandCyclesLeaveNothing(t *testing.T) {
	// Each thread that the runtime starts would weigh in too.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := newScene(t, 1)
	a, b := s.AddHost("a"), s.AddHost("b")
	a.Knows(b)
	b.Knows(a)
	a.Config.Lanes.Open, a.Config.Lanes.Count = config.OpenAlways, 1
	s.startAll()
	f := s.AddFlow(a, b, second, 100)
	f.Stop()
	names := slices.Sorted(maps.Keys(endings))
	heapAfter := func(cycles int) int64 {
		for i := 0; i < cycles && !t.Failed(); i++ {
			s.open(f)
			endings[names[i%len(names)]](s, a, b)
			s.run(10 * ms)
		}
		s.run(5 * time.Minute)
		s.check(a.Forgotten())
		s.check(b.Forgotten())
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before := heapAfter(10 * len(names))
	// Even one word kept per cycle would be 80,000 bytes.
	if grown := heapAfter(10000) - before; grown > 64<<10 {
		t.Errorf("the heap grew by %d bytes", grown)
	}
	runtime.KeepAlive(s)
}
