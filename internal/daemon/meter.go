package daemon

import (
	"sync"
	"time"

	"laneway/internal/api"
	"laneway/internal/mono"
)

const (
	// A rate is taken over no less than shortestRate, and no more than longestRate.
	shortestRate = 100 * time.Millisecond
	longestRate  = 3 * time.Second
)

// meter works out the rates of Nebula peers, which have no lanes to measure them.
// It compares one status request with an earlier one, so it needs no timer.
type meter struct {
	mu sync.Mutex
	// newer is at least shortestRate after older, so one of them is always old enough.
	older, newer reading
}

// chosenMeter is a meter for the peer that was last asked about alone, whose readings lack all the others.
type chosenMeter struct {
	mu    sync.Mutex
	peer  string
	meter *meter
}

func (c *chosenMeter) meterOf(peer string) *meter {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.peer != peer {
		c.peer, c.meter = peer, new(meter)
	}
	return c.meter
}

type reading struct {
	at    mono.Time
	bytes map[uint32]api.Traffic // by local index, since a new tunnel counts from zero
}

// rate fills in the Nebula peers' rates. It reports false if some are active but it
// has nothing to compare with, and will succeed if called again after shortestRate.
func (m *meter) rate(peers []api.Peer, now mono.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now.Sub(m.newer.at) >= shortestRate {
		m.older, m.newer = m.newer, reading{now, map[uint32]api.Traffic{}}
		for _, p := range peers {
			if p.Software == api.Nebula {
				m.newer.bytes[p.LocalIndex] = p.Traffic
			}
		}
	}
	elapsed := now.Sub(m.older.at)
	for i := range peers {
		p := &peers[i]
		if p.Software != api.Nebula || p.TxBytes+p.RxBytes == 0 {
			continue
		}
		if elapsed > longestRate {
			return false
		}
		// A request that was overtaken can hold smaller counts than the reading.
		before := m.older.bytes[p.LocalIndex]
		p.TxRate = 8 * float64(max(p.TxBytes, before.TxBytes)-before.TxBytes) / elapsed.Seconds()
		p.RxRate = 8 * float64(max(p.RxBytes, before.RxBytes)-before.RxBytes) / elapsed.Seconds()
		p.Base.Traffic = p.Traffic
	}
	return true
}
