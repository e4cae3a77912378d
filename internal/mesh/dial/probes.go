package dial

import (
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/plane"
	"laneway/internal/wire"
)

// A host that may only be slow is spared the wide rounds of message 1, as Nebula makes a key exchange for each copy.
// Probes cost it next to nothing, so they take those rounds, and message 1 follows by the first port that is answered.

// probing is how far that has come.
type probing struct {
	probed bool
	// port is 0 until one has been answered.
	port int
}

// probeIndex turns a dial's index into that of its probe from a port, and back. A recv_error with
// its own would mean "later", and a Laneway answers an index only once in a while.
func probeIndex(i wire.Index, port int) wire.Index { return ^i ^ wire.Index(port) }

// probeFromPool sends a probe from each of the next n pool ports. A host that few call is not slow but behind a NAT, where they would only use up sessions.
func (d *Dialer) probeFromPool(dl *Dial, n int, priority path.Priority, now mono.Time) {
	if n == 0 || dl.retry.probing.port != 0 || dl.retry.callers == wire.FewCallers || !d.Self.Config.Listen.AcceptRecvError.Allow(dl.tried[0].Addr()) {
		return
	}
	dl.retry.probing.probed = true
	d.byPool(dl, n, priority, func(route plane.Path) {
		d.SendProbe(route, probeIndex(dl.attempt.Index, route.Port), wire.Overhead, now)
	}, now)
}

// ProbeAnswered takes a recv_error, which may answer a dial's probe.
func (d *Dialer) ProbeAnswered(index wire.Index, from plane.Path, now mono.Time) {
	dl := d.byIndex[probeIndex(index, from.Port)]
	if dl != nil && dl.state == Sent && dl.retry.probing == (probing{probed: true}) && from.Port != 0 {
		dl.retry.probing.port = from.Port
		d.sendFromPort(dl, from.Port, path.Failover, now)
	}
}
