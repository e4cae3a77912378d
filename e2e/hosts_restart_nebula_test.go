package e2e

import (
	"fmt"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// A Nebula with the lower address goes back, at its next check, to a tunnel that our crash has lost.
func TestNebulaLeavesALostTunnelWhosePathIsDead(t *testing.T) {
	t.Parallel()
	for _, version := range binaries.Versions() {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			check(t, stallOnALostTunnel(t, version, 1))
		})
	}
	t.Run("only Nebula sends", func(t *testing.T) {
		t.Parallel()
		check(t, stallOnALostTunnel(t, binaries.Latest, 0))
	})
}

// stallOnALostTunnel crashes a daemon a second before its Nebula peer's check, and has it send some flows to that peer.
func stallOnALostTunnel(t *testing.T, version string, flows int) error {
	_, n := newFleet(t, lab.Options{}, software(t, version), software(t, ours))
	b, a := n[0], n[1]
	a.reach(b, patience)
	time.Sleep(4300 * time.Millisecond)
	a.Kill()
	check(t, a.Configure(lab.Settings{"listen.port": lab.Port + 1})) // so nothing on the old tunnel arrives, whatever its path
	check(t, a.Start())
	a.reach(b, patience)
	running := loads{
		startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 1000, Sizes: []int{64}}),
		startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: flows, Rate: 100, Sizes: []int{64}}),
	}
	time.Sleep(7 * time.Second) // past the new tunnel's check
	gap := running.finish()[0].udp.Flows[0].Longest
	if gap.Length <= failoverLimit {
		return nil
	}
	return fmt.Errorf("%s: UDP stalled for %v", running[0].name, gap.Length)
}

// The end of its stream looks like a return to a lost tunnel, but must cause no call: 1.6.1 drops its tunnel as soon as it answers one.
func TestOldNebulaLosesNothingWhenItsStreamEndsSoonAfterOurStart(t *testing.T) {
	t.Parallel()
	check(t, lossAsAnOldNebulasStreamEnds(t, false))
}

func TestOldNebulaLosesNothingWhenItsStreamEndsSoonAfterOurCrash(t *testing.T) {
	t.Parallel()
	check(t, lossAsAnOldNebulasStreamEnds(t, true))
}

func lossAsAnOldNebulasStreamEnds(t *testing.T, crash bool) error {
	l, n := newFleet(t, lab.Options{}, roomyIfNebula(t, "1.6.1"), software(t, ours))
	b, a := n[0], n[1]
	if crash {
		check(t, a.Restart())
	}
	check(t, l.SetPaths(lab.Path{Delay: 40 * time.Millisecond}))
	a.reach(b, patience)
	udp := traffic.UDPOptions{Flows: 1, Rate: 200, Sizes: []int{64}}
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp)
	startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, udp).finish()
	time.Sleep(2 * time.Second)
	return lossOf(running)
}
