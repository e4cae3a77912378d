package daemon

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/nic"
	"laneway/internal/plane"
	"laneway/internal/route"
	"laneway/internal/wire"
)

const (
	// maxLANNotices bounds those that wait to be read. What is dropped is said again.
	maxLANNotices = 64
	// A gateway tells each peer of a change quickNotices times, noticeTick apart.
	quickNotices = 3
	noticeTick   = time.Second
	// noticeBatch is how many peers are told in one turn of the control goroutine.
	noticeBatch = 64
)

// gateways has what this host knows of LANs that are lost: its own, and its gateways'.
type gateways struct {
	own     nic.LANs // for announceLANs only
	notices chan plane.ServiceMessage
	losses  route.Losses // for the control goroutine only
	// lines describes the losses, for the status.
	lines atomic.Pointer[[]string]
}

// announceLANs tells the peers which of the served networks this host has lost its link to, until ctx ends. While it has them all, it is silent.
func (p *parts) announceLANs(ctx context.Context, served []netip.Prefix) {
	seen := make(chan wire.Networks)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() {
		p.gateways.own.Watch(ctx, served, func(lost []netip.Prefix) {
			select {
			case seen <- lost:
			case <-ctx.Done():
			}
		})
	})
	var (
		lost  wire.Networks
		ticks map[netip.Addr]int // how many each peer has had a tunnel for, since lost changed
		next  <-chan time.Time
	)
	for quickLeft := 0; ; {
		select {
		case latest := <-seen:
			if slices.Equal(latest, lost) {
				continue
			}
			p.log.Warn("The LANs that this gateway has lost have changed", "lost", latest)
			lost, ticks, quickLeft = latest, nil, quickNotices
		case <-next:
		case <-ctx.Done():
			return
		}
		ticks, next = p.tellPeers(ctx, lost, ticks), nil
		quickLeft--
		if len(lost) > 0 || quickLeft > 0 {
			next = time.After(noticeTick)
		}
	}
}

// tellPeers sends the notices that are due at a tick, and returns the counts for the next.
func (p *parts) tellPeers(ctx context.Context, lost wire.Networks, ticks map[netip.Addr]int) map[netip.Addr]int {
	const ticksPerGap = int(route.NoticeGap / noticeTick)
	counts, body := map[netip.Addr]int{}, lost.Append(nil)
	var due []netip.Addr
	for _, peer := range p.plane.LanewayPeers() {
		if n := ticks[peer]; n < quickNotices || n%ticksPerGap == 0 {
			due = append(due, peer)
		}
		counts[peer] = ticks[peer] + 1
	}
	for batch := range slices.Chunk(due, noticeBatch) {
		_ = p.control.call(ctx, func(now mono.Time) { // it fails only as the watcher is stopped
			for _, peer := range batch {
				p.plane.SendService(plane.ServiceMessage{Peer: peer, Service: wire.ServiceLostLANs, Body: body}, now)
			}
		})
	}
	return counts
}

// followGateways keeps the routes off those that have lost their LANs, until ctx ends.
func (s *settings) followGateways(ctx context.Context) {
	p := s.parts
	// Each look finds out whether there is cause for another.
	for next := time.After(0); ; {
		var notice plane.ServiceMessage
		select {
		case notice = <-p.gateways.notices:
		case <-next:
		case <-ctx.Done():
			return
		}
		next = nil
		_ = p.control.call(ctx, func(now mono.Time) { // it fails only as the watcher is stopped
			if s.noteLosses(notice, now) {
				next = time.After(noticeTick)
			}
		})
	}
}

// noteLosses takes a notice, or the zero one, and reports whether some loss stands. It runs on the control goroutine.
func (s *settings) noteLosses(notice plane.ServiceMessage, now mono.Time) bool {
	losses := &s.parts.gateways.losses
	changed := losses.Age(now)
	for _, gateway := range notice.Addrs {
		if s.parts.plane.SharesRoute(gateway) && losses.Hear(gateway, wire.ParseNetworks(notice.Body), now) {
			changed = true
		}
	}
	lines := losses.Describe()
	if changed {
		s.parts.log.Info("What the gateways say of their LANs has changed", "losses", lines)
		s.parts.gateways.lines.Store(&lines)
		s.publishRoutes()
	}
	return len(lines) > 0
}
