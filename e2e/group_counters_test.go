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

	"laneway/internal/lab"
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
