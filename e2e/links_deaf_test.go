package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"laneway/internal/knownbug"
	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

// deafen leaves n's first link able only to send.
func (n node) deafen() {
	check(n.t, n.shell("nft 'table inet deaf { chain in { type filter hook input priority 0; iifname eth0 meta l4proto udp drop; }; }'"))
}

// deafenSteered deafens a, whose own search can then end only on the listen ports of that link. Its second link drops what matches barred.
func deafenSteered(a node, barred string) {
	a.awaitShare(0, 0.01)
	check(a.t, a.shell(`nft 'table inet steer {
		chain in { type filter hook input priority 0; iifname eth1 `+barred+` drop; }
		chain out { type filter hook output priority 0; oifname eth0 udp sport 4242 udp dport 4242 accept; oifname "eth*" meta l4proto udp drop; }; }'`))
	a.deafen()
}

// leaveDeafLink has b's tunnel leave a's first link. Left to chance, a's search might end on a pool
// port, which invites no roam, and b's on the listen port, which moves only its base.
func leaveDeafLink(a, b node) {
	a.t.Helper()
	deafenSteered(a, "udp sport 4242")
	eventually(a.t, patience, func() error {
		if len(b.tunnelMoves()) == 0 {
			return errors.New("the peer's tunnel has not left the link")
		}
		return nil
	})
	time.Sleep(time.Second)
	check(a.t, a.shell("nft delete table inet steer"))
}

func TestPeerStaysOffALinkThatOnlySends(t *testing.T) {
	t.Parallel()
	a, b := linked{a: ranked, b: oneLink}.start(t)
	running := bothWays(a, b, traffic.BulkOptions{})
	leaveDeafLink(a, b)
	time.Sleep(5 * time.Second)
	running.finish()
	if roams := b.counter("roams"); roams > 1 {
		t.Errorf("the peer roamed %v times for one fault", roams)
	}
	// With no data to send, only a roam takes the peer back.
	check(t, a.shell("nft delete table inet deaf"))
	eventually(t, patience, func() error {
		a.command(0, "ping", "--count", "1", b.Host.Overlay.String())
		if moves := b.tunnelMoves(); !strings.Contains(moves[len(moves)-1], a.Host.Endpoint().String()) {
			return fmt.Errorf("the peer has not returned to the repaired link: %s", moves[len(moves)-1])
		}
		return nil
	})
}

func TestRenewedPeerStaysOffALinkThatOnlySends(t *testing.T) {
	t.Parallel()
	a, b := linked{a: ranked, b: oneLink, settingsA: briskChecks}.start(t)
	running := bothWays(a, b, traffic.BulkOptions{})
	leaveDeafLink(a, b)
	time.Sleep(time.Second)
	moves := len(b.tunnelMoves())
	renew(b, a, a)
	time.Sleep(5 * time.Second)
	running.finish()
	b.wantNoMoveTo(a.Host.Endpoint(), moves)
}

// wantNoMoveTo looks at n's moves after the first so many.
func (n node) wantNoMoveTo(left netip.AddrPort, first int) {
	for _, to := range n.tunnelMoves()[first:] {
		if strings.Contains(to, left.String()) {
			n.t.Errorf("the tunnel moved back: %s", to)
		}
	}
}

func TestRenewalBesideALinkThatOnlySendsLosesNothing(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(a, b node){
		"the tunnel has left": leaveDeafLink,
		"only the base has left": func(a, b node) {
			deafenSteered(a, "udp sport != 4242")
			b.reach(a, patience)
			time.Sleep(time.Second)
			check(a.t, a.shell("nft flush chain inet steer out"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A link with a rate has a queue of 5 ms, which any pause of the sender overflows.
			unshaped := lab.HostOptions{Links: []lab.LinkOptions{{Filtered: true}, {Filtered: true}}}
			a, b := linked{a: unshaped, b: oneLink, settingsA: backup}.start(t)
			running := bothWays(a, b, traffic.BulkOptions{})
			leave(a, b)
			during := startLoad(t, b.v4(), a.v4(), traffic.BulkOptions{}, lightUDP)
			renew(b, a, a)
			// Probes for more lanes take a's new tunnel from the link of its handshake back to the first.
			running = append(running, startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, outweighsProbes))
			time.Sleep(3 * time.Second) // a roam back is refused for two
			check(t, lossOf(during))
			running.finish()
		})
	}
}

// a's base can end only on a pool port of b's, which is where its renewal then calls.
func TestRenewalBesideALinkThatOnlyReceivesLosesNothing(t *testing.T) {
	t.Parallel()
	a, b := linked{a: rankedPair, b: oneLink}.start(t)
	defer bothWays(a, b, traffic.BulkOptions{}).finish()
	a.awaitShare(0, 0.01)
	check(t, a.shell("nft 'table ip steer { chain out { type filter hook output priority 0; oifname eth1 udp dport 4242 drop; }; }'"))
	a.killHop("eth0")
	a.awaitSendingBy(1)
	const handshakes = "@th,64,8 0x10"
	check(t, a.shell("nft 'flush chain ip steer out; add rule ip steer out udp dport 4242 "+handshakes+" drop'"))
	time.Sleep(2 * time.Second)
	during := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP)
	renew(b, a, a)
	time.Sleep(time.Second)
	check(t, lossOf(during))
}

// tunnelMoves returns where each move in n's log led, and why.
func (n node) tunnelMoves() (moves []string) {
	for _, m := range regexp.MustCompile(`Tunnel moved.* to=(.*)`).FindAllStringSubmatch(n.Log(), -1) {
		moves = append(moves, m[1])
	}
	return moves
}

func TestNebulaStaysOffALinkThatOnlySends(t *testing.T) {
	t.Parallel()
	a, b := linked{a: onOwnSubnets(twoLinks), b: onOwnSubnets(twoLinks), settingsA: backup, nebula: true}.start(t)
	remotes := []string{b.Host.Links[0].Endpoint().String(), b.Host.Links[1].Endpoint().String()}
	check(t, a.Configure(backup.With(lab.Settings{"static_host_map": map[string][]string{b.Host.Overlay.String(): remotes}})))
	check(t, a.Reload())
	running := bothWays(a, b, traffic.BulkOptions{})
	a.awaitShare(0, 0.01)
	a.deafen()
	a.awaitShare(0.9, 1)
	const outage = 2500 * time.Millisecond
	check(t, a.Host.Links[1].Fail(lab.Silent))
	time.Sleep(outage)
	check(t, a.Host.Links[1].Restore())
	time.Sleep(failoverLimit + time.Second)
	if gap := running.finish()[1].udp.LongestGap; gap > outage+failoverLimit {
		t.Errorf("an outage of %v stalled Nebula's flows for %v", outage, gap)
	}
}

// reachNebulaOfTwoLinks makes a tunnel to its first, and then tells a of both.
func reachNebulaOfTwoLinks(t *testing.T, settings lab.Settings, remotes ...string) (a, b node) {
	a, b = linked{a: oneLink, b: ranked, settingsB: settings, nebula: true}.start(t)
	remotes = append(remotes, b.Host.Links[0].Endpoint().String(), b.Host.Links[1].Endpoint().String())
	a.reach(b, patience)
	check(t, a.Configure(lab.Settings{"static_host_map": map[string][]string{b.Host.Overlay.String(): remotes}}))
	a.command(0, "reload")
	return a, b
}

// stallAtADeafNebula deafens the first of its two links. It goes on answering from that link's address, whichever is called.
func stallAtADeafNebula(t *testing.T, settings lab.Settings, remotes ...string) error {
	a, b := reachNebulaOfTwoLinks(t, settings, remotes...)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP)
	time.Sleep(time.Second)
	b.deafen()
	time.Sleep(2 * failoverLimit)
	if gap, roams := running.finish().udp.LongestGap, a.counter("roams"); gap > failoverLimit || roams > 0 {
		return fmt.Errorf("the flows stalled for %v, and the tunnel roamed %v times", gap, roams)
	}
	return nil
}

func TestTunnelLeavesANebulasLinkThatOnlySends(t *testing.T) {
	t.Parallel()
	check(t, stallAtADeafNebula(t, nil))
}

func TestTunnelStaysOffANebulasLinkThatOnlySends(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(a, b node){
		"after a renewal":  func(a, b node) { renew(a, b, a) },
		"after an upgrade": func(a, _ node) { _, err := a.Upgrade(a.t.Context()); check(a.t, err) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := reachNebulaOfTwoLinks(t, nil)
			defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP).finish()
			b.deafen()
			a.reach(b, patience)
			time.Sleep(time.Second)
			moves := len(a.tunnelMoves())
			change(a, b)
			time.Sleep(2 * time.Second)
			a.wantNoMoveTo(b.Host.Endpoint(), moves)
		})
	}
}

// crashDeafNebula does so once an idle tunnel has left its first link. It sends nothing until chain out is flushed.
func crashDeafNebula(t *testing.T) (a, b node) {
	a, b = reachNebulaOfTwoLinks(t, nil)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP)
	b.deafen()
	a.reach(b, patience)
	time.Sleep(time.Second)
	running.finish()
	time.Sleep(2 * time.Second)
	// As in a crash, no close is heard.
	check(t, b.shell("nft 'table inet deaf { chain out { type filter hook output priority 0; meta l4proto udp drop; }; }'"))
	check(t, b.Restart())
	return a, b
}

func TestARestartedNebulaIsAnsweredThoughItCallsFromADeafAddress(t *testing.T) {
	t.Parallel()
	a, b := crashDeafNebula(t)
	check(t, b.shell("nft flush chain inet deaf out"))
	if took := b.reach(a, patience); took > failoverLimit {
		t.Errorf("the first answer took %v", took)
	}
}

func TestAFirstCallFromANebulasDeafAddressIsAnswered(t *testing.T) {
	t.Parallel()
	a, b := crashDeafNebula(t)
	check(t, a.Restart())
	check(t, b.shell("nft flush chain inet deaf out"))
	const interval = 100 * time.Millisecond
	pings, err := traffic.Ping(t.Context(), b.v4(), a.Host.Overlay, traffic.PingOptions{UntilReply: true, Interval: interval, Count: int(failoverLimit / interval)})
	check(t, err)
	var symptom error
	if pings.Received == 0 {
		symptom = fmt.Errorf("no ping was answered in %v", failoverLimit)
	}
	knownbug.Always(t, "nebula-calls-from-a-deaf-address", symptom)
}

func TestARestartedNebulaIsAnsweredWhereItCalledFrom(t *testing.T) {
	t.Parallel()
	a, b := crashDeafNebula(t)
	check(t, b.shell("nft 'flush table inet deaf; add rule inet deaf in iifname eth1 meta l4proto udp drop'"))
	moves := len(a.tunnelMoves())
	took := b.reach(a, patience)
	time.Sleep(time.Second)
	var stale error
	if later := a.tunnelMoves()[moves:]; len(later) > 0 && took > 200*time.Millisecond {
		stale = fmt.Errorf("the first answer took %v, and moves to %q", took, later)
	}
	knownbug.Sometimes(t, "restarted-nebula-gets-a-stale-alias", stale)
}

func TestANebulasRenewalKeepsOffItsLinkThatOnlySends(t *testing.T) {
	t.Parallel()
	a, b := reachNebulaOfTwoLinks(t, briskChecks)
	defer startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, lightUDP).finish()
	b.deafen()
	a.reach(b, patience)
	time.Sleep(time.Second)
	left := regexp.MustCompile(`Tunnel moved.*` + regexp.QuoteMeta(b.Host.Endpoint().String()) + `.* to=`)
	before := len(left.FindAllString(a.Log(), -1))
	renew(a, b, b)
	time.Sleep(time.Second)
	if moves := left.FindAllString(a.Log(), -1); before == 0 || len(moves) != before {
		t.Errorf("the tunnel left that link %d times before the renewal, and in all: %q", before, moves)
	}
}

func TestTunnelLeavesTheDeafOneOfThreeAddressesWithNoProbes(t *testing.T) {
	t.Parallel()
	knownbug.Sometimes(t, "nebula-answers-from-a-deaf-address", stallAtADeafNebula(t, lab.Settings{"listen.send_recv_error": "never"}, "10.0.0.99:4242"))
}

func TestOneLinkOfTwoFamiliesKeepsItsTunnelToAPausedNebula(t *testing.T) {
	t.Parallel()
	a, b := linked{a: oneLink, b: oneLink, ipv6: true, nebula: true}.start(t)
	check(t, b.shell("nft 'table ip closed { chain in { type filter hook input priority 0; iifname eth0 meta l4proto udp drop; }; }'"))
	remotes := []string{b.Host.Endpoint().String(), netip.AddrPortFrom(b.Host.Underlay4(), lab.Port).String()}
	check(t, a.Configure(lab.Settings{"static_host_map": map[string][]string{b.Host.Overlay.String(): remotes}}))
	a.command(0, "reload")
	a.reach(b, patience)
	running := startLoad(t, a.v4(), b.v4(), traffic.BulkOptions{}, traffic.UDPOptions{Flows: 1, Rate: 20, Sizes: []int{100}})
	time.Sleep(time.Second)
	tunnel := a.peer(b).LocalIndex
	check(t, b.Pause())
	time.Sleep(failoverLimit)
	check(t, b.Resume())
	time.Sleep(2 * time.Second)
	if running.finish(); a.peer(b).LocalIndex != tunnel {
		t.Error("the tunnel was rebuilt")
	}
}
