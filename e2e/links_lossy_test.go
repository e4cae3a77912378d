package e2e

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// loseFromFirstLink has b lose a share of all that a sends by its first link.
func loseFromFirstLink(a, b node, percent int) {
	check(a.t, b.shell(fmt.Sprintf("nft 'table ip lossy { chain in { type filter hook input priority 0; ip saddr %s numgen random mod 100 < %d drop; }; }'",
		a.Host.Links[0].Addr(), percent)))
}

func TestATunnelWithNebulaTakesItsBackupWhileALinkIsLossy(t *testing.T) {
	t.Parallel()
	a, b := linked{a: ranked, b: oneLink, nebula: true}.start(t)
	defer bothWays(a, b, traffic.BulkOptions{}).finish()
	a.awaitShare(0, 0.01)
	loseFromFirstLink(a, b, 20)
	a.awaitShare(0.9, 1)
	check(t, b.shell("nft delete table ip lossy"))
	a.awaitShare(0, 0.01)
}

func TestLanewaysTakeTheirBackupWhileALinkIsLossy(t *testing.T) {
	t.Parallel()
	check(t, stayOnLossyLink(t, linked{a: ranked, b: oneLink}))
}

func TestATunnelWithAQuietNebulaTakesItsBackupWhileALinkIsLossy(t *testing.T) {
	t.Parallel()
	quiet := linked{a: ranked, b: oneLink, nebula: true, settingsB: lab.Settings{"listen.send_recv_error": "never"}}
	knownbug.Sometimes(t, "lossy-link-is-not-left", stayOnLossyLink(t, quiet))
}

func stayOnLossyLink(t *testing.T, pair linked) error {
	a, b := pair.start(t)
	defer bothWays(a, b, traffic.BulkOptions{}).finish()
	a.awaitShare(0, 0.01)
	loseFromFirstLink(a, b, 15)
	time.Sleep(failoverLimit)
	if sent, _ := a.secondShare(); sent < 0.9 {
		return fmt.Errorf("the lossy link has %.2f of what is sent", 1-sent)
	}
	return nil
}

func TestFullSizeUDPLeavesALossyLinkAtALongRoundTrip(t *testing.T) {
	t.Parallel()
	l := lab.ForTest(t, lab.Options{Paths: 2, Path: lab.Path{Delay: 20 * time.Millisecond}})
	hostA, hostB := addHost(t, l, ranked), addHost(t, l, oneLink)
	a, b := startNode(t, hostA, software(t, ours)), startNode(t, hostB, software(t, ours))
	b.reach(a, patience)
	ctx, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	for _, way := range [][2]node{{a, b}, {b, a}} {
		senders.Go(func() {
			if _, err := traffic.UDP(ctx, way[0].v4(), way[1].v4(), traffic.UDPOptions{Flows: 8, Rate: 400, Sizes: []int{1400}}); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		})
	}
	time.Sleep(4 * time.Second)
	loseFromFirstLink(a, b, 30)
	check(t, a.shell("nft 'table ip lossy { chain in { type filter hook input priority 0; iifname eth0 numgen random mod 100 < 30 drop; }; }'"))
	time.Sleep(failoverLimit)
	var symptom error
	if sent, received := a.secondShare(); min(sent, received) < 0.9 {
		symptom = fmt.Errorf("the lossy link has %.2f of what is sent and %.2f of what is received", 1-sent, 1-received)
	}
	knownbug.Sometimes(t, "lossy-link-is-kept-at-40-ms", symptom)
}

func TestLossOnALinkThatHasBeenLeftNarrowsNoTunnel(t *testing.T) {
	t.Parallel()
	a, b := linked{a: ranked, b: oneLink}.start(t)
	defer bothWays(a, b, traffic.BulkOptions{}).finish()
	check(t, a.Host.Links[0].Fail(lab.Silent))
	a.awaitShare(0.9, 1)
	loseFromFirstLink(a, b, 65)
	check(t, a.Host.Links[0].Restore())
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(time.Second / 4) {
		if width := a.peer(b).PathMTU; width != 0 {
			t.Fatalf("the path's MTU is taken to be %d", width)
		}
	}
}

func TestLeavingALossyLinkNarrowsNoTunnel(t *testing.T) {
	t.Parallel()
	a, b := linked{a: ranked, b: oneLink}.start(t)
	defer bothWays(a, b, traffic.BulkOptions{}).finish()
	a.awaitShare(0, 0.01)
	loseFromFirstLink(a, b, 70)
	check(t, a.shell("nft 'table ip lossy { chain in { type filter hook input priority 0; iifname eth0 numgen random mod 100 < 70 drop; }; }'"))
	time.Sleep(failoverLimit)
	if width := max(a.peer(b).PathMTU, b.peer(a).PathMTU); width != 0 {
		t.Errorf("the path's MTU is taken to be %d", width)
	}
}
