package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"testing"
	"time"

	"laneway/internal/lab"
	"laneway/internal/lab/traffic"
)

func TestGroupCountersIncludeATunnelThatEndedBetweenScrapes(t *testing.T) {
	t.Parallel()
	watched := software(t, ours)
	watched.Settings = lab.Settings{"stats.type": "prometheus", "stats.listen": "127.0.0.1:9100", "stats.path": "/", "stats.interval": "1ms"}
	_, nodes := newFleet(t, lab.Options{}, watched, software(t, ours))
	a, b := nodes[0], nodes[1]
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
		return a.Host.Dial(ctx, netip.MustParseAddrPort(addr))
	}}}
	var text []byte
	scrape := func() error {
		resp, err := client.Get("http://127.0.0.1:9100/")
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		text, err = io.ReadAll(resp.Body)
		return err
	}
	eventually(t, patience, scrape)
	a.reach(b, patience)
	a.command(0, "close", b.Host.Name)
	eventually(t, patience, func() error {
		if err := scrape(); err != nil || regexp.MustCompile(`laneway_group_packets_total\{direction="tx",.*\} [1-9]`).Match(text) {
			return err
		}
		return fmt.Errorf("the tunnel's packets are in no group:\n%s", text)
	})
}

func TestGroupCountersIncludeTheLastLossesOfATunnel(t *testing.T) {
	t.Parallel()
	_, n := newFleet(t, lab.Options{}, software(t, ours), withMetrics(software(t, ours)))
	a, b := n[0], n[1]
	a.reach(b, patience)
	runIn(t, b.Host.Machine, "nft add table ip loss { chain in { type filter hook input priority 0 ; iifname eth0 udp length 1200-1400 numgen inc mod 10 == 5 drop ; } ; }")
	sent, err := traffic.UDP(t.Context(), a.v4(), b.v4(), traffic.UDPOptions{Rate: 500, Sizes: []int{1200}, Duration: time.Second})
	check(t, err)
	time.Sleep(time.Second) // for the receiver to give the last ones up
	b.command(0, "close", a.Host.Name)
	b.reach(a, patience)
	if got := b.lostMetric("rx"); got < sent.Lost {
		t.Errorf("%d datagrams were lost, and the group counts %d", sent.Lost, got)
	}
}
