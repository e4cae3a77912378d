package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// Nebula would take up the tunnel as it answered, though the call was for another host.
func TestCallToAnAbsentHostCostsTheNebulaAtItsAddressNothing(t *testing.T) {
	forVersions(t, []string{"1.6.1", binaries.Latest}, func(t *testing.T, version string) {
		l, n := newFleet(t, lab.Options{Paths: 1}, software(t, ours), roomyIfNebula(t, version))
		check(t, l.SetPaths(wrongHostPath))
		check(t, lossToACallAt(n[0], n[1]))
	})
}

// In these cases the new tunnel could not stand in for the old one, and would be closed.
func TestCallToAnAbsentHostCostsNothingWhereItsTunnelIsClosed(t *testing.T) {
	t.Parallel()
	for name, loss := range map[string]func(*testing.T) error{
		"our relay": func(t *testing.T) error {
			s, relay, ends := relayedSite(t, lab.Options{Paths: 1}, binaries.Latest, ours, ours)
			ends[0].reach(ends[1], patience)
			check(t, s.SetPaths(wrongHostPath))
			return lossToACallAt(ends[0], relay, s.lighthouses...)
		},
		"dead path": func(t *testing.T) error {
			l, n := newFleet(t, lab.Options{}, software(t, ours), roomyIfNebula(t, binaries.Latest))
			check(t, l.SetPaths(wrongHostPath))
			n[0].reach(n[1], patience)
			// The tunnel leaves the listen port, which only a call can then use.
			check(t, n[0].shell(fmt.Sprintf(`nft 'table ip dead { chain out { type filter hook output priority 0; udp sport %d @th,64,8 != 0x10 drop; }; }'`, lab.Port)))
			return lossToACallAt(n[0], n[1])
		},
		"both versions": func(t *testing.T) error {
			a, b := software(t, ours), roomyIfNebula(t, binaries.Latest)
			a.Cert, b.Cert = v1AndV2, v1AndV2
			l, n := newFleet(t, lab.Options{Paths: 1}, a, b)
			check(t, l.SetPaths(wrongHostPath))
			if !answers(t, n[0].v6(), n[1].Host.Overlay6, patience) {
				t.Fatal("no answer")
			}
			return lossToACallAt(n[0], n[1])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, loss(t))
		})
	}
}

var wrongHostPath = lab.Path{Delay: 20 * time.Millisecond}

// lossToACallAt has a call an absent host at b's address, while the two send to each other. The others stay in its static map.
func lossToACallAt(a, b node, others ...*lab.Host) error {
	t := a.t
	absent := netip.MustParseAddr("100.64.9.9")
	static := map[string][]string{absent.String(): {b.Host.Endpoint().String()}}
	for _, h := range append([]*lab.Host{b.Host}, others...) {
		static[h.Overlay.String()] = []string{h.Endpoint().String()}
	}
	check(t, a.Configure(lab.Settings{"static_host_map": static}))
	check(t, a.Reload())
	a.reach(b, patience)
	udp := traffic.UDPOptions{Flows: 1, Rate: 200, Sizes: []int{64}}
	running := loads{startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, udp), startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, udp)}
	time.Sleep(time.Second)
	_, err := traffic.Ping(t.Context(), a.v4(), absent, traffic.PingOptions{Count: 1})
	check(t, err)
	eventually(t, patience, func() error {
		if !strings.Contains(a.Log(), "the address of "+absent.String()) {
			return errors.New("the handshake has not timed out and named the wrong host")
		}
		return nil
	})
	return errors.Join(lossOf(running[0]), lossOf(running[1]))
}
