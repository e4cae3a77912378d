package sim

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/timer"
)

const (
	pullWindow  = 10
	pullTimeout = 200 * time.Millisecond
)

// Pull is a client's request and a server's answer of some packets. Acknowledgements
// clock those out, and without any the server retries after a timeout that doubles.
type Pull struct {
	// Began is when it was asked for, and Done says that it has all come.
	Began time.Duration
	Done  bool

	asks, acks, data *Flow
	packets          int
	retry            *timer.Timer
	doublings        int
	stall            time.Duration
}

// AddPull asks at once, and again every gap until something comes. One of a single packet is a ping.
func (w *World) AddPull(client, server *Host, packets int, gap time.Duration) *Pull {
	size := streamSize
	if packets == 1 {
		size = minPayload
	}
	p := &Pull{
		Began: w.Elapsed(), packets: packets, asks: w.AddFlow(client, server, gap, minPayload),
		acks: w.AddFlow(client, server, gap, minPayload), data: w.AddFlow(server, client, gap, size),
	}
	p.acks.Stop()
	p.data.Stop()
	p.retry = w.timers.New(func(mono.Time) {
		p.doublings++
		p.serve(1)
	})
	// Not at once, since the daemon is in the middle of a delivery.
	p.asks.arrived = func() {
		if packets == 1 {
			w.After(0, p.data.Send)
		} else if p.data.Sent == 0 {
			w.After(0, func() { p.serve(pullWindow) })
		}
	}
	p.acks.arrived = func() {
		p.doublings = 0
		w.After(0, func() { p.serve(2) })
	}
	p.data.arrived = func() {
		p.asks.Stop()
		if p.Stall(); p.data.Received >= packets {
			p.Stop()
			p.Done = true
		} else if p.data.Received%2 == 0 || p.doublings > 0 {
			w.After(0, p.acks.Send)
		}
	}
	return p
}

func (p *Pull) serve(n int) {
	if p.Done {
		return
	}
	for range n {
		p.data.Send()
	}
	p.retry.Set(p.data.From.world.now.Add(pullTimeout << p.doublings))
}

// Stop gives up.
func (p *Pull) Stop() {
	p.asks.Stop()
	p.retry.Stop()
}

// Stall returns the longest wait for a packet, the first and the present one included.
func (p *Pull) Stall() time.Duration {
	if f := p.data; !p.Done {
		p.stall = max(p.stall, f.stall, f.From.world.now.Sub(f.lastAt))
	}
	return p.stall
}
