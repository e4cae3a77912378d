package doctor

import (
	"net/netip"
	"strings"
	"testing"

	"laneway/internal/api"
)

func TestAShutHostNamesWhatItWaitsFor(t *testing.T) {
	awaited := []netip.Addr{netip.MustParseAddr("10.0.0.1"), netip.MustParseAddr("10.0.0.2")}
	for want, f := range map[string]api.Fleet{
		"from each of the lighthouses [10.0.0.1 10.0.0.2]":         {},
		"from 1 of the lighthouses [10.0.0.1 10.0.0.2]":            {WaitsForAny: 1},
		"start or reconnect the authority":                         {AuthorityError: "no authority answers"},
		"'laneway fleet status' at the authority, which waits too": {AuthorityError: "let west reach the authority", AuthorityWaits: true},
	} {
		f.Freshness, f.LighthousesOnly, f.WaitsFor = api.Unconfirmed, true, awaited
		if got := fleetPolicy(&f); !strings.Contains(got.Message+got.Fix, want) {
			t.Errorf("got %+v, want %q", got, want)
		}
	}
}
