package lanes

import (
	"time"

	"laneway/internal/mono"
)

const (
	// minWidth is the narrowest path that is looked for: IPv4's 576, less headers.
	minWidth = 512
	// widthSteps sizes are tried at once, and then as many between the best two.
	widthSteps = 16
	widenGap   = 30 * time.Second
)

// width is how long a packet the paths carry, when that is less than the
// device's MTU. It is found by probing, as ICMP and fragments may both be dropped.
type width struct {
	limit   int // 0 for none
	full    int // 0 until fullSize is asked
	checked mono.Time
}

// fullSize returns the longest packet that the device may yield for the peer.
func (k *link) fullSize() int {
	if w, opts := &k.width, &k.m.opts; w.full == 0 {
		if w.full = opts.MTU; opts.RouteMTU != nil {
			w.full = max(w.full, opts.RouteMTU(k.tunnel))
		}
	}
	return k.width.full
}

// probeSize returns the size with which a pair must be proved.
func (k *link) probeSize() int {
	if k.width.limit != 0 {
		return min(k.width.limit, k.fullSize())
	}
	return k.fullSize()
}

// narrow measures a pair that passes small probes, when none passes full ones.
func (k *link) narrow(p *pair, now mono.Time) { k.measureWidth(p, minWidth, k.probeSize(), now) }

// widen looks now and then for a narrow path having gone away.
func (k *link) widen(now mono.Time) {
	if w := &k.width; w.limit != 0 && k.busy && now.Sub(w.checked) > widenGap {
		k.measureWidth(k.lanes[0].pair, w.limit, k.fullSize(), now)
	}
}

func (k *link) measureWidth(p *pair, low, high int, now mono.Time) {
	k.width.checked = now
	step := max(1, (high-low+widthSteps-1)/widthSteps)
	s := &survey{purpose: sizing, waves: 2, gap: checkGap, patience: checkPatience}
	for size := low; size < high+step; size += step {
		s.add(p, nil, min(size, high), 1)
	}
	s.then = func(s *survey, now mono.Time) {
		widest := 0
		for _, t := range s.targets {
			if t.got > 0 {
				widest = t.size
			}
		}
		if widest == 0 {
			return
		}
		k.setWidth(widest, now)
		if step > 1 && widest < high {
			k.measureWidth(p, widest, min(widest+step-1, high), now)
		}
	}
	k.start(s, now)
}

func (k *link) setWidth(limit int, now mono.Time) {
	if limit >= k.fullSize() {
		limit = 0
	}
	if limit == k.width.limit {
		return
	}
	k.width.limit = limit
	k.tunnel.SetMTU(limit)
	k.m.opts.Log.Info("path width changed", "peer", k.name, "mtu", k.probeSize())
	for _, l := range k.suspects() {
		l.acquit(now)
	}
	k.opening.furnishing = backoff{}
}
