package e2e

import (
	"io"
	"net"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// sendIntoNarrowPaths narrows some paths, sends one long segment beside short datagrams, and returns an error if it is not read in time.
func sendIntoNarrowPaths(t *testing.T, l *lab.Lab, a, b node, from, to net.Conn, paths ...int) error {
	short := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 100, Sizes: []int{100}})
	defer short.finish()
	time.Sleep(time.Second)
	for _, path := range paths {
		check(t, l.ChangePath(path, lab.Forward, func(p *lab.Path) { p.MaxSize = 1000 }))
	}
	segment := make([]byte, 1200)
	check(t, to.SetReadDeadline(time.Now().Add(failoverLimit)))
	_, err := from.Write(segment)
	check(t, err)
	_, err = io.ReadFull(to, segment)
	return err
}

func TestLeavingANarrowPathDoesNotWaitForTCPsTimeout(t *testing.T) {
	t.Parallel()
	withSlowTCP(t, []string{ours}, func(t *testing.T, l *lab.Lab, a, b node, from, to net.Conn) {
		check(t, sendIntoNarrowPaths(t, l, a, b, from, to, basePaths(l, a, b)[0]))
	})
}

// The segment was sealed before the new path MTU was known.
func TestFittingANarrowNetworkDoesNotWaitForTCPsTimeout(t *testing.T) {
	t.Parallel()
	withSlowTCP(t, []string{ours}, func(t *testing.T, l *lab.Lab, a, b node, from, to net.Conn) {
		check(t, sendIntoNarrowPaths(t, l, a, b, from, to, 0, 1, 2, 3, 4, 5, 6, 7))
	})
}

// The pair's own tunnel stays on its relay, and does not learn that a hop has moved.
func TestAHopLeavingANarrowPathDoesNotWaitForTCPsTimeout(t *testing.T) {
	t.Parallel()
	for first, name := range []string{"to the relay", "from the relay"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, relay, ends := relayedSite(t, lab.Options{}, ours, ours, ours)
			a, b := ends[0], ends[1]
			a.reach(b, patience)
			runIn(t, a.Host.Machine, "ip route add %v dev %s rto_min 20s", b.Host.Overlay, lab.TUN)
			from, to := connectOverlay(t, a, b)
			hop := []node{a, relay, b}[first:]
			check(t, sendIntoNarrowPaths(t, s.Lab, a, b, from, to, basePaths(s.Lab, hop[0], hop[1])[0]))
		})
	}
}
