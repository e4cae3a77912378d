package nldump

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/nstest"
)

func TestOnlyAWholeListingIsReturned(t *testing.T) {
	for name, c := range map[string]struct {
		failures  int
		with, err error
		want      []int
	}{
		"the changes stop":        {20, netlink.ErrDumpInterrupted, nil, []int{1, 2}},
		"the changes do not stop": {1 << 30, netlink.ErrDumpInterrupted, netlink.ErrDumpInterrupted, nil},
		"another error":           {1, unix.EMFILE, unix.EMFILE, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			got, err := Whole(func() ([]int, error) {
				if c.failures--; c.failures >= 0 {
					return []int{1}, c.with
				}
				return []int{1, 2}, nil
			})
			if !slices.Equal(got, c.want) || !errors.Is(err, c.err) {
				t.Errorf("%s: got %v, %v", name, got, err)
			}
		})
	}
}

func TestAChangeOfAnIPv6RouteInterruptsAListingOfRoutes(t *testing.T) {
	nstest.Enter(t)
	nstest.Run(t, "ip route add fd00::/64 dev lo")
	tries := 0
	_, err := Routes(func() ([]netlink.Route, error) {
		if tries++; tries == 1 {
			nstest.Run(t, "ip route del fd00::/64")
		}
		return netlink.RouteList(nil, netlink.FAMILY_V6)
	})
	if err != nil || tries < 2 {
		t.Errorf("listed %d times: %v", tries, err)
	}
}
