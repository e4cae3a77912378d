package lanes

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// sink takes every datagram.
type sink struct{ plane.IO }

func (sink) Send(plane.Path, []plane.GSOBatch) int { return 0 }
func (sink) Now() mono.Time                        { return mono.Start }

func TestMarksMakeALaneFullButNotLossy(t *testing.T) {
	for marks := range uint16(2) {
		// An initiator's base starts with two datagrams.
		tunnel, err := plane.New(plane.Config{NewIO: func() plane.IO { return sink{} }}).AddTunnel(
			plane.TunnelSpec{LocalIndex: 1, Initiator: true, Addrs: []netip.Addr{netip.IPv6Loopback()}, Offer: &wire.Offer{Epoch: 1}}, mono.Start)
		if err != nil {
			t.Fatal(err)
		}
		now := mono.Start.Add(time.Minute)
		l := &lane{Lane: tunnel.Lanes().Base(), path: new(path.Path), sampled: now}
		l.progress(wire.Progress{Reached: 2, Count: 2, Marked: marks}, 1300, 0, now)
		if l.sample(true, now); l.isFull(now) != (marks > 0) || l.isQueued(now) != (marks > 0) || l.loss() != 0 || l.dropped {
			t.Errorf("after %d marks, full is %v, and loss %v", marks, l.isFull(now), l.loss())
		}
	}
}
