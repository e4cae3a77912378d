package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

const (
	// frameProbeGap is the least time between the probes that follow frames.
	frameProbeGap = 100 * time.Millisecond
	// A full-size one follows framesPerLong times its size of them, or else comes in each path.RetestInterval.
	framesPerLong = 16
)

// frameProber watches the base's path while it carries relay frames in Nebula's form, as it does to a peer that takes
// none as lane data. Reports do not cover those, so a probe follows them, and is awaited as data is.
type frameProber struct {
	*env
	prover *prover

	last mono.Time
}

// follow is called once a tick.
func (fp *frameProber) follow(now mono.Time) {
	p := fp.base()
	waited, pto := now.Sub(fp.last), p.RTT.PTO()
	// No report will show that the path is lossy. A search ends too soon after the timeout for a tick to see it.
	if p.Answered < fp.last && waited >= pto-path.ReportInterval && waited < pto {
		p.SuspectLoss(0)
	}
	if fp.tunnel.Framed() <= fp.last || fp.tunnel.LaneFrames() || p.MayHaveFailed(now) {
		return
	}
	if fp.busy = true; waited < max(frameProbeGap, pto) || !fp.host.Budget.Spend(path.Handshake, 1, 0, now) {
		return
	}
	// Nor that it has become narrow.
	age := now.Sub(max(p.Validated, p.LongSent))
	if age > path.RetestInterval || age.Seconds()*fp.lanes[0].txRate > float64(8*framesPerLong*fp.mtu.size()) && age > 2*frameProbeGap {
		fp.prover.validate(p, path.Handshake, now)
	}
	fp.probe(p, wire.Probe{}, 0, now)
	p.Sent(now)
	fp.last = now
}
