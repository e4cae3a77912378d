package e2e

import (
	"errors"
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
