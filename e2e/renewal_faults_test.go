package e2e

import (
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// Nebula sends on the new tunnel as soon as it has answered, and its keys need that answer.
func TestRenewalWhoseRepliesAreDroppedLosesNothing(t *testing.T) {
	t.Parallel()
	o := software(t, ours)
	o.Settings = briskChecks
	_, n := newFleet(t, lab.Options{}, o, roomyIfNebula(t, binaries.Latest))
	a, b := n[0], n[1]
	a.reach(b, patience)
	check(t, a.shell(`nft 'table inet deaf { chain in { type filter hook input priority 0; iifname eth0 meta l4proto udp @th,64,8 0x10 drop; }; }'`))
	running := startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 100, Sizes: []int{64}})
	time.Sleep(500 * time.Millisecond)
	check(t, a.Recertify(lab.CertOptions{}))
	check(t, a.Reload())
	time.Sleep(3 * time.Second)
	knownbug.Sometimes(t, "failed-renewal-waits", lossOf(running))
}

// Nebula 1.6.1 ends the old tunnel as it answers, a round trip before we can send on the new one.
func TestRenewalLosesNothingToTheOldestNebula(t *testing.T) {
	t.Parallel()
	o := software(t, ours)
	o.Settings = briskChecks
	s, n := newFleet(t, lab.Options{}, o, roomyIfNebula(t, "1.6.1"))
	a, b := n[0], n[1]
	check(t, s.SetPaths(lab.Path{Delay: 10 * time.Millisecond}))
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 500, Sizes: []int{64}})
	old := a.peer(b).LocalIndex
	check(t, a.Recertify(lab.CertOptions{}))
	check(t, a.Reload())
	awaitNewTunnel(a, b, old)
	check(t, lossOf(running))
}
