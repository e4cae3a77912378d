package cli

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"laneway/internal/api"
)

func TestThousandsOfAddressesFitOnAScreen(t *testing.T) {
	var links []api.Uplink
	for i := range 300 {
		links = append(links, api.Uplink{Name: fmt.Sprint("v", i), Addrs: slices.Repeat([]netip.Addr{netip.MustParseAddr("10.0.0.1")}, 20), Role: api.LinkUsed})
	}
	p := new(page)
	drawLinks(p, append(links, api.Uplink{Name: "eth0", Role: api.LinkUsed, Peers: 2}))
	got := strings.Join(p.lines, "\n")
	for _, want := range []string{"eth0", "and 17 more", "292 other links"} {
		if len(got) > 1200 || !strings.Contains(got, want) {
			t.Errorf("want %q, on a short page:\n%s", want, got)
		}
	}
}
