package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"laneway/internal/lab/traffic"
)

// load starts enough flows that both gateways have some, and returns once they run.
func (g *twoGateways) load(client node, udp traffic.UDPOptions) *load {
	tcp := traffic.BulkOptions{Streams: 16, Rate: 1e6, Congestion: "cubic"}
	l := startLoad(g.t, client.v4(), g.behind.At(g.behind.Addr), tcp, udp)
	time.Sleep(time.Second)
	return l
}

func TestRoutingLeavesAKilledGateway(t *testing.T) {
	forVersions(t, oursOrLast, func(t *testing.T, version string) {
		g := newGatewayBeside(t, version)
		running := g.load(g.addClient(ours, nil), traffic.UDPOptions{Flows: 16, Rate: 800})
		g.gateways[1].Kill()
		time.Sleep(4 * time.Second)
		running.finish().stallsAtMost(3 * time.Second)
	})
}

func TestRoutingResetsNoConnectionOfAPausedGatewayThatMasquerades(t *testing.T) {
	forVersions(t, oursOrLast, func(t *testing.T, version string) {
		g := newGatewayBeside(t, version)
		for _, gateway := range g.gateways {
			_, err := gateway.Host.Run(t.Context(), "nft", "table ip lan { chain out { type nat hook postrouting priority 100; ip daddr "+g.network().String()+" masquerade; }; }")
			check(t, err)
		}
		client := g.addClient(ours, nil)
		running := g.load(client, traffic.UDPOptions{}) // whose receiver takes no other source address
		check(t, g.gateways[1].Pause())
		eventually(t, patience, func() error {
			if client.drops("stand_in_reset") == 0 {
				return errors.New("no connection has tried the other gateway")
			}
			return nil
		})
		check(t, g.gateways[1].Resume())
		time.Sleep(time.Second)
		running.finish()
	})
}

func TestRoutingLeavesAGatewayThatHasLostItsLAN(t *testing.T) {
	t.Parallel()
	g := newTwoGateways(t)
	second := g.gateways[1].Host.Machine
	// The second now is on the LAN itself, and not only next to it.
	runIn(t, second, "ip address add %s dev cable noprefixroute", netip.PrefixFrom(g.behind.Addr.Next(), g.network().Bits()))
	client := g.addClient(ours, nil)
	awaitLoss := func(want bool) {
		t.Helper()
		eventually(t, patience, func() error {
			if says := strings.Join(client.status().Host.NotInForce, ""); strings.Contains(says, "has lost its link") != want {
				return fmt.Errorf("the client's status says %q", says)
			}
			return nil
		})
	}
	runIn(t, second, "ip link set cable down")
	awaitLoss(true)
	g.share(client)
	runIn(t, second, "ip link set cable up")
	runIn(t, second, "ip route add %s via %s", g.network(), cableEnds[1])
	awaitLoss(false)
	if share := g.share(client); share < 0.5 {
		t.Errorf("once it was back, the gateway of weight 3 in 4 got %.2f of the flows", share)
	}
}
