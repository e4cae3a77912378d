package daemon

import (
	"context"
	"slices"
	"time"

	"laneway/internal/api"
	"laneway/internal/doctor"
	"laneway/internal/fleet/summary"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/observe"
	"laneway/internal/pki"
)

const (
	// The peers are read every busyGap while there is a transfer. Otherwise only the totals are, every idleGap.
	busyGap, idleGap = time.Second, 3 * time.Second
	// Each peer lengthens the gap to gapPerPeer, which is about 500 times what it takes to read.
	gapPerPeer = 5 * time.Millisecond
	// lightGap is how often the peers are read for traffic that is too light to be a transfer.
	lightGap = summary.Heartbeat / 6
)

// observe fills a fleet's summaries until ctx ends.
func (b *backend) observe(ctx context.Context, sender *summary.Sender) {
	p := b.parts
	defer p.observer.Store(nil)
	var (
		busy         bool
		gap          time.Duration
		bytes        uint64
		looked, read time.Time
	)
	for timer := time.NewTimer(0); ; timer.Reset(gap) {
		due := time.Now().Add(gap)
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		if gap = idleGap; !sender.Wanted() {
			p.observer.Store(nil)
			continue
		}
		stats, now := p.plane.Stats(), time.Now()
		before, span := bytes, now.Sub(looked)
		bytes, looked = stats.TxBytes+stats.RxBytes, now
		recent := bytes - min(before, bytes)
		mayBeBusy := busy || doctor.IsTransfer(8*float64(recent)/span.Seconds(), 0)
		o := p.observer.Load()
		if o == nil {
			o, read = observe.New(&sender.Draft), time.Time{}
			p.observer.Store(o)
		}
		if !mayBeBusy && now.Sub(read) < lightGap {
			o.Idle(now)
		} else if reading, err := b.read(ctx, recent, due); err == nil { // or the daemon is stopping
			busy, read = o.Take(reading), now
		}
		if busy {
			gap = busyGap
		}
		gap = max(gap, time.Duration(stats.Peers)*gapPerPeer)
	}
}

// read asks the kernel nothing, and so costs far less than a snapshot.
func (b *backend) read(ctx context.Context, recent uint64, due time.Time) (*observe.Reading, error) {
	p, cfg := b.parts, b.settings.current.Load().cfg
	var unread []*pki.Peer
	if err := p.control.call(ctx, func(mono.Time) { unread = p.mesh.Certificates() }); err != nil {
		return nil, err
	}
	r := &observe.Reading{Recent: recent, Lag: time.Since(due)}
	var some []mesh.PeerStatus
	for certs := range slices.Chunk(unread, peersPerTurn) {
		var now mono.Time
		if err := p.control.call(ctx, func(at mono.Time) { now, some = at, p.mesh.AppendPeers(some[:0], certs, at) }); err != nil {
			return nil, err
		}
		for _, peer := range some {
			if hasCarriedData(peer) {
				r.Peers = append(r.Peers, observedPeer(peer, now))
			}
		}
	}
	r.Host = api.Host{Time: time.Now(), Load: p.edge.gauge.Load(), MTU: cfg.Tun.MTU}
	r.Trunks = describeTrunks(p.plane.Trunks(mono.Now()))
	return r, nil
}

// hasCarriedData spares a lighthouse all its peers.
func hasCarriedData(p mesh.PeerStatus) bool { return p.Activity.TxPackets+p.Activity.RxPackets > 0 }

func observedPeer(p mesh.PeerStatus, read mono.Time) observe.Peer {
	peer := observe.Peer{Peer: describePeer(p, read, time.Now().Add(read.Sub(mono.Now())))}
	if p.Lanes != nil {
		peer.RxPaths = p.Lanes.RxPaths
	}
	return peer
}
