package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

const (
	// frameProbeGap is the least time between the probes that follow relay frames.
	frameProbeGap = 100 * time.Millisecond
	// A full-size one follows framesPerLong times its size of them, or else comes in each path.RetestInterval.
	framesPerLong = 16
)

// inService reports whether the tunnel is still sent on. Relay frames keep to theirs after it has been replaced.
func (k *driver) inService(now mono.Time) bool {
	return k.tunnel.Primary() || k.tunnel.Framed() > max(0, now.Add(-giveUp))
}

// probeForFrames makes what a relay carries count as data on the base's path, which it takes.
// Reports do not cover relay frames, so a probe follows them, and is awaited as data is.
func (k *driver) probeForFrames(now mono.Time) {
	p, last := k.base(), &k.failover.framesProbed
	waited, pto := now.Sub(*last), p.RTT.PTO()
	// No report will show that the path is lossy. A search ends too soon after the timeout for a tick to see it.
	if p.Answered < *last && waited >= pto-path.ReportInterval && waited < pto {
		p.SuspectLoss(0)
	}
	if k.tunnel.Framed() <= *last || p.MayHaveFailed(now) {
		return
	}
	if k.busy = true; waited >= max(frameProbeGap, pto) && k.host.Budget.Spend(path.Handshake, 1, 0, now) {
		// Nor that it has become narrow.
		age := now.Sub(k.widthChecked(now))
		if age > path.RetestInterval || age.Seconds()*k.lanes[0].txRate > float64(8*framesPerLong*k.mtu.size()) && age > 2*frameProbeGap {
			k.checkFrameWidth(now)
		}
		k.probe(p, wire.Probe{}, 0, now)
		p.Sent(now)
		*last = now
	}
}
