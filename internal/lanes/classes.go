package lanes

import (
	"time"

	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/wire"
)

// With listen.dscp: inherit, each DSCP on a lane has its own sequence, and a report gives their sum. A class that the path
// drops altogether leaves no gap in that, and probes take another class. It shows only in that the sum falls ever further behind.

const (
	classProbeGap = 200 * time.Millisecond
	// A class is taken to be dropped once the shortfall has risen classRises times without falling. That of a queue falls too.
	classRises = 4
)

// classCheck follows that shortfall on one leg.
type classCheck struct {
	// The last probe left at probed, behind sent datagrams.
	probed mono.Time
	sent   uint64
	// shortfall is how many of those were unreported when it was echoed.
	shortfall uint64
	rises     int
}

// checkClasses probes a lane that carries several classes, and asks for a report with the echo.
func (f *failover) checkClasses(l *lane, now mono.Time) {
	c := &l.classes
	if now.Sub(c.probed) < classProbeGap || now < l.classMoves.At || !l.HasClasses() || !l.working(now) {
		return
	}
	if sent := l.Sent().Datagrams; sent > c.sent && f.host.Budget.Spend(path.Handshake, 1, 0, now) {
		c.probed, c.sent = now, sent
		f.probe(l.path, wire.Probe{Report: &wire.Report{Sent: int64(now)}}, 0, now)
	}
}

// judgeClasses takes an echo. No probe can show that another path carries the class, and the whole network may refuse it. So the
// lane takes any that works, and does so ever more rarely.
func (l *lane) judgeClasses(probe *path.Probe, now mono.Time) {
	c := &l.classes
	if probe.Path != l.path || probe.Sent != c.probed {
		return
	}
	shortfall := c.sent - min(c.sent, uint64(l.acked))
	if shortfall > c.shortfall {
		c.rises++
	} else if shortfall < c.shortfall {
		c.rises = 0
	}
	if c.shortfall = shortfall; c.rises == classRises {
		c.rises = 0
		l.classMoves.Forgive(raiseInterval, now)
		l.classMoves.Fail(nil, path.ReportInterval, raiseInterval, now)
		l.path.Fail(path.Lossy, now)
	}
}
