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

// width is how long a packet the paths carry, when that is less than the device's MTU.
type width struct {
	peer  *peer
	limit int // 0 for none
	full  int // 0 until fullSize is asked
}

// fullSize returns the longest packet that the device may yield for the peer.
func (w *width) fullSize() int {
	if opts := w.peer.host; w.full == 0 {
		if w.full = opts.MTU; opts.RouteMTU != nil {
			w.full = max(w.full, opts.RouteMTU(w.peer.tunnel))
		}
	}
	return w.full
}

// probeSize returns the size with which a pair must be proved.
func (w *width) probeSize() int {
	if w.limit != 0 {
		return min(w.limit, w.fullSize())
	}
	return w.fullSize()
}

// sizer finds the width by probing, as ICMP and fragments may both be dropped.
type sizer struct {
	*common
	furnisher *furnisher
	checked   mono.Time
}

// narrow measures a pair that passes small probes, when none passes full ones.
func (z *sizer) narrow(p *pair, now mono.Time) { z.measure(p, minWidth, z.width.probeSize(), now) }

// widen looks now and then for a narrow path having gone away.
func (z *sizer) widen(now mono.Time) {
	if z.width.limit != 0 && z.demand.busy && now.Sub(z.checked) > widenGap {
		z.measure(z.lanes[0].pair, z.width.limit, z.width.fullSize(), now)
	}
}

func (z *sizer) measure(p *pair, low, high int, now mono.Time) {
	z.checked = now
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
		z.setWidth(widest, now)
		if step > 1 && widest < high {
			z.measure(p, widest, min(widest+step-1, high), now)
		}
	}
	z.surveys.start(s, now)
}

func (z *sizer) setWidth(limit int, now mono.Time) {
	if limit >= z.width.fullSize() {
		limit = 0
	}
	if limit == z.width.limit {
		return
	}
	z.width.limit = limit
	z.peer.tunnel.SetMTU(limit)
	z.host.Log.Info("path width changed", "peer", z.peer.name, "mtu", z.width.probeSize())
	for _, l := range z.lanes.suspects() {
		l.acquit(now)
	}
	z.furnisher.restart()
}
