package nic

import (
	"errors"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"laneway/internal/nstest"
	"laneway/internal/uplink"
)

// A listing that takes several reads can skip an address if an earlier one goes meanwhile.
func TestAnInterruptedListingIsRepeated(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 2)
	here, err := netlink.NewHandle()
	if err != nil {
		t.Fatal(err)
	}
	defer here.Close()
	address := func(link, i int) *netlink.Addr {
		return &netlink.Addr{LinkIndex: link, IPNet: netlink.NewIPNet(net.IPv4(10, byte(link), byte(i>>8), byte(i)))}
	}
	const lasting = 2000
	for i := range lasting {
		if err := here.AddrAdd(nil, address(10, i)); err != nil {
			t.Fatal(err)
		}
	}
	for end, interruptions := time.Now().Add(time.Minute), 0; interruptions < 3; {
		if time.Now().After(end) {
			t.Fatal("the changes interrupt no listing")
		}
		var churn sync.WaitGroup
		churn.Go(func() {
			for stop := time.Now().Add(300 * time.Millisecond); time.Now().Before(stop); {
				if err := errors.Join(here.AddrAdd(nil, address(11, 1)), here.AddrDel(nil, address(11, 1))); err != nil {
					t.Error(err)
					return
				}
			}
		})
		if _, err := netlink.AddrList(nil, netlink.FAMILY_ALL); errors.Is(err, netlink.ErrDumpInterrupted) {
			interruptions++
		}
		interfaces, err := List("")
		churn.Wait()
		eth0 := slices.IndexFunc(interfaces, func(i uplink.Interface) bool { return i.Name == "eth0" })
		if err != nil || eth0 < 0 {
			t.Fatalf("eth0 is not listed whole: %v", err)
		}
		if listed := len(interfaces[eth0].Addrs); listed != lasting {
			t.Fatalf("%d of %d addresses are listed", listed, lasting)
		}
	}
}
