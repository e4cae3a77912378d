package e2e

import (
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// The peer's own data goes unanswered, so it gives the tunnel up during the pause.
func TestPausedSenderLosesNoBacklogToATunnelThatHasEnded(t *testing.T) {
	forVersions(t, []string{ours, binaries.Latest}, func(t *testing.T, version string) {
		_, n := newFleet(t, lab.Options{}, software(t, ours), roomyIfNebula(t, version))
		a, b := n[0], n[1]
		check(t, b.Configure(lab.Settings{"timers.connection_alive_interval": 1, "timers.pending_deletion_interval": 1}))
		check(t, b.Restart())
		a.reach(b, patience)
		udp := traffic.UDPOptions{Flows: 1, Rate: 40}
		out, back := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp), startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, udp)
		time.Sleep(500 * time.Millisecond)
		old := a.peer(b).LocalIndex
		check(t, a.Pause())
		time.Sleep(7 * time.Second)
		check(t, a.Resume())
		awaitNewTunnel(a, b, old)
		out.finish().onceInOrder().losesAtMost(0)
		back.finish().onceInOrder()
	})
}
