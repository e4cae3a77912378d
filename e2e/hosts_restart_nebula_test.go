package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
	"laneway/internal/mesh"
	"laneway/internal/statedir"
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

func TestOurCrashAddsNothingToNebulasCountOfLostPackets(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, withMetrics(software(t, binaries.Latest)), software(t, ours))
	nebula, a := n[0], n[1]
	// So that both tunnels have one path.
	check(t, a.shell(fmt.Sprintf(`nft 'table inet pool { chain out { type filter hook output priority 0; oifname eth0 udp sport != %d drop; }; }'`, lab.Port)))
	a.reach(nebula, patience)
	a.awaitSavedCloses(1)
	check(t, a.Restart())
	a.reach(nebula, patience)
	time.Sleep(500 * time.Millisecond)
	page, err := nebula.Host.Run(t.Context(), "curl", "--silent", "--noproxy", "*", fmt.Sprintf("http://%v/metrics", fwStatsAddr(nebula.Host)))
	check(t, err)
	// A change of path can add 65,536.
	if line := regexp.MustCompile(`(?m)^\w*network_packets_lost .*$`).FindString(page); !regexp.MustCompile(` \d{1,6}$`).MatchString(line) {
		t.Errorf("Nebula reports %q", line)
	}
}

// awaitSavedCloses waits for the daemon's record of its tunnels to Nebulas, which is written in the background.
func (n node) awaitSavedCloses(closes int) {
	n.t.Helper()
	const head, each = 16, 48
	eventually(n.t, patience, func() error {
		files, _ := filepath.Glob(n.File("*/tunnels"))
		for _, file := range files {
			record, _ := statedir.Dir(filepath.Dir(file)).Read(statedir.File{Name: "tunnels", Version: mesh.SealedClosesVersion})
			if len(record) >= head+closes*each {
				return nil
			}
		}
		return fmt.Errorf("fewer than %d closes are on record", closes)
	})
}
