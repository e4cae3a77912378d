package nic

import (
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"laneway/internal/nstest"
	"laneway/internal/uplink"
)

// A listing that takes several reads can skip an address if an earlier one goes meanwhile.
func TestAnInterruptedListingIsKeptAndReported(t *testing.T) {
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
	var churn sync.WaitGroup
	var done atomic.Bool
	defer churn.Wait()
	defer done.Store(true)
	churn.Go(func() {
		for !done.Load() {
			if err := errors.Join(here.AddrAdd(nil, address(11, 1)), here.AddrDel(nil, address(11, 1))); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for end := time.Now().Add(time.Minute); time.Now().Before(end); {
		interfaces, err := List("")
		eth0 := slices.IndexFunc(interfaces, func(i uplink.Interface) bool { return i.Name == "eth0" })
		switch {
		case eth0 < 0:
			t.Fatalf("eth0 is not listed: %v", err)
		case errors.Is(err, netlink.ErrDumpInterrupted):
			return
		case len(interfaces[eth0].Addrs) != lasting:
			t.Fatalf("%d of %d addresses are listed, with the error %v", len(interfaces[eth0].Addrs), lasting, err)
		}
	}
	t.Error("no listing was reported as interrupted")
}
