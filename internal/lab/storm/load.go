package storm

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
	"laneway/internal/wire"
)

const (
	// pingGap spaces the pings that keep each tunnel in use around a pause.
	pingGap = 250 * time.Millisecond
	// recovery is how long the fleet is watched after a pause, and before it.
	recovery = 2 * time.Second
	pullTime = 15 * time.Second
)

// Heard is what reached the target from each peer, on average.
type Heard struct {
	Handshakes float64 `json:"handshakes"`
	Tests      float64 `json:"tests"`
	// Other is all else but data: probes, reports, lane handshakes and punches.
	Other float64 `json:"other"`
}

// Total leaves out only data.
func (h Heard) Total() float64 { return h.Handshakes + h.Tests + h.Other }

func (f *fleet) count(datagrams []lab.Datagram) (heard Heard) {
	each := 1 / float64(len(f.peers))
	for _, d := range datagrams {
		fixed := func(n node) bool { return n.Host.Underlay() == d.Src.Addr() }
		switch h, err := wire.ParseHeader(d.Payload); {
		case d.Outgoing || fixed(f.witness) || slices.ContainsFunc(f.lighthouses, fixed) || h.Type == wire.TypeData || h.Type == wire.TypeLaneData:
		case err == nil && h.Type == wire.TypeHandshake:
			heard.Handshakes += each
		case h.Type == wire.TypeTest:
			heard.Tests += each
		default:
			heard.Other += each
		}
	}
	return heard
}

// silentAddr returns the overlay address of a host that every peer knows of, and that never answers.
func silentAddr(i int) netip.Addr {
	addr := lab.OverlayNet.Addr().As4()
	addr[2], addr[3] = 255, byte(1+i)
	return netip.AddrFrom4(addr)
}

// strain loads or stops the hub of a fleet whose tunnels are up. No path fails, so none should be rebuilt or moved.
func (f *fleet) strain(ctx context.Context, e Event) (Storm, error) {
	s := Storm{Event: e}
	before, err := f.census(ctx)
	if err != nil {
		return s, err
	}
	f.Progress(fmt.Sprintf("%s: %d peers", e, len(f.peers)))
	if e == HubPause {
		err = f.pause(ctx, &s)
	} else {
		err = f.pull(ctx, &s)
	}
	if err != nil {
		return s, err
	}
	crowd := f.gather(ctx, f.hub)
	defer crowd.disperse()
	crowd.release()
	if s.Bases, err = crowd.wait(); err != nil {
		return s, err
	}
	return s, f.judge(ctx, before, nil, f.hub, &s)
}

// pause freezes the hub while every peer pings it.
func (f *fleet) pause(ctx context.Context, s *Storm) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var pings errgroup.Group
	for _, p := range f.peers {
		traffic.Sleep(ctx, pingGap/time.Duration(len(f.peers)))
		pings.Go(func() error {
			_, err := traffic.Ping(ctx, p.Host.Tunnelled(), f.hub.Host.Overlay, traffic.PingOptions{Interval: pingGap})
			return err
		})
	}
	traffic.Sleep(ctx, recovery)
	capture, err := f.hub.Host.Capture()
	if err != nil {
		return err
	}
	paused := f.hub.Pause()
	traffic.Sleep(ctx, f.PauseFor)
	s.Heard = f.count(capture.Stop())
	resumed := f.hub.Resume()
	traffic.Sleep(ctx, recovery)
	stop()
	return cmp.Or(paused, resumed, pings.Wait())
}

// pull has every peer fetch from the hub at once.
func (f *fleet) pull(ctx context.Context, s *Storm) error {
	results := make([]*traffic.BulkResult, len(f.peers))
	options := traffic.BulkOptions{Reverse: true, Congestion: "cubic", Duration: pullTime, Grace: patience, Rate: float64(f.PullRate) / float64(len(f.peers))}
	var pulls errgroup.Group
	for i, p := range f.peers {
		pulls.Go(func() (err error) {
			if results[i], err = traffic.Bulk(ctx, p.Host.Tunnelled(), f.hub.Host.Tunnelled(), options); err != nil {
				return err
			}
			return results[i].Err()
		})
	}
	if err := pulls.Wait(); err != nil {
		return err
	}
	for _, r := range results {
		s.PulledGbit += r.Gbit
	}
	return nil
}
