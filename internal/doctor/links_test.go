package doctor

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"laneway/internal/api"
)

func TestHundredsOfLinksMakeFewFindings(t *testing.T) {
	var h api.Host
	for i := range 600 {
		role := []api.LinkRole{api.LinkUsed, api.LinkDown}[i%2]
		h.Links = append(h.Links, api.Uplink{Name: fmt.Sprint("v", i), Addrs: []netip.Addr{netip.MustParseAddr("10.0.0.1")}, Role: role})
	}
	h.Links = append(h.Links, api.Uplink{Name: "eth0", Role: api.LinkUsed, Peers: 2})
	if got := fmt.Sprint(links(h)); len(got) > 1000 || !strings.Contains(got, "eth0 is in use") || !strings.Contains(got, "297 other links") {
		t.Error(got)
	}
}
