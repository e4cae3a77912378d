package pump

import (
	"context"
	"encoding/binary"
	"net/netip"
	"sync"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/plane"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

// Bursts of every size, to every port in turn, find the workers asleep, lingering and busy.
func TestEverySocketIsServedInOrderUntilTheEnd(t *testing.T) {
	loopback := netip.MustParseAddr("127.0.0.1")
	ports, err := udp.Listen(udp.Options{Host: loopback, Receivers: 2, PoolSize: 4})
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Close()
	events := make(chan plane.Event, 1024)
	// The tunnel is paced as one to Nebula is, so the end of a quick burst waits for the alarm.
	var p *plane.Plane
	var alarms sync.WaitGroup
	defer alarms.Wait()
	alarm := func(at mono.Time) {
		alarms.Go(func() {
			for ; at != mono.Never; at = p.Expire(mono.Now()) {
				time.Sleep(at.Sub(mono.Now()))
			}
		})
	}
	p = plane.New(plane.Config{NewIO: NewOutput(NoDevice{}, UDP(ports)).NewIO, Alarm: alarm, Notify: func(e plane.Event) bool {
		if e.Kind == plane.EventMessage {
			events <- e
		}
		return true
	}})
	// The tunnel leads back to itself.
	tunnel, err := p.AddTunnel(plane.TunnelSpec{LocalIndex: 1, RemoteIndex: 1, Addrs: []netip.Addr{netip.MustParseAddr("10.0.0.1")}}, mono.Now())
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- Run(ctx, p, NoDevice{}, UDP(ports), noControl{}, nil) }()
	defer func() {
		if stop(); <-ended != nil {
			t.Error("Run failed")
		}
	}()

	var sent, received uint32
	for burst := range 100 {
		to := plane.Path{Addr: netip.AddrPortFrom(loopback, ports.Numbers()[burst%len(ports.Numbers())])}
		for ; sent <= received+uint32(burst); sent++ {
			tunnel.SendOn(to, wire.TypeTest, 0, binary.BigEndian.AppendUint32(nil, sent), mono.Now())
		}
		for ; received < sent; received++ {
			select {
			case e := <-events:
				if n := binary.BigEndian.Uint32(e.Body); n != received {
					t.Fatalf("message %d came in place of %d", n, received)
				}
			case <-time.After(10 * time.Second):
				t.Fatalf("message %d never came; drops: %v", received, p.Stats().Drops)
			}
		}
	}
}

type noControl struct{}

func (noControl) Mind()      {}
func (noControl) Leave(bool) {}
