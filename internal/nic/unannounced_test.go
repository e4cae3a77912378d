package nic

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/nstest"
	"laneway/internal/uplink"
)

func TestARouteThatExpiresIsLeft(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 2)
	ip(t, "address add fd00::1/64 dev eth0 nodad; address add fd01::1/64 dev eth1 nodad; route add default via fd00::fe")
	const lifetime = 3 * time.Second // by when the new links have stopped raising events
	ip(t, "route add 2001:db8::/64 via fd01::fe expires 3")
	ctx, cancel := context.WithTimeout(t.Context(), lifetime+5*time.Second) // the kernel announces it after up to 30 s
	defer cancel()
	var links *uplink.Set
	link := 0
	awaitStale := func(ctx context.Context) {
		for ctx.Err() == nil && !links.Stale() {
			time.Sleep(MinSettle)
		}
	}
	Watch(ctx, MinSettle, func(int) bool { return true }, awaitStale, func() {
		links = lookAs(t, "::", config.Links{})
		if link = links.Routes(netip.MustParseAddrPort("[2001:db8::1]:4242"))[0].Link; link == 10 {
			cancel()
		}
	})
	if link != 10 {
		t.Errorf("the peer is still routed by link %d", link)
	}
}

func TestAFailureToAskForbidsNothing(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	plugIn(t, 1)
	ip(t, "address add 10.0.0.1/24 dev eth0")
	interfaces, err := List("")
	if err != nil {
		t.Fatal(err)
	}
	router, peer := testRouter(t), netip.MustParseAddrPort("10.0.0.2:4242")
	look := func() *uplink.Set { return uplink.New(interfaces, router, &config.Config{}, netip.IPv4Unspecified()) }
	good, fd := look(), router.sockets[0].fd
	route := good.Routes(peer)[0]

	router.sockets[0].fd = -1
	blind := look()
	if len(blind.Routes(peer)) == 0 || blind.Cost(route) == uplink.Gone || good.Stale() {
		t.Errorf("with no answers, the ways are %v and %v costs %d", blind.Routes(peer), route, blind.Cost(route))
	}
	if router.sockets[0].fd = fd; !blind.Stale() || good.Stale() {
		t.Error("only the Set that had no answers should be stale")
	}
}

// Not parallel, as the limit is the whole process's.
func TestWatchOutlastsAFullTableOfFiles(t *testing.T) {
	nstest.Enter(t)
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	setLimit := func(files uint64) {
		if err := unix.Setrlimit(unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: files, Max: limit.Max}); err != nil {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	setLimit(0)
	defer setLimit(limit.Cur)
	looks := 0
	Watch(ctx, MinSettle, func(int) bool { return true }, neverStale, func() {
		switch looks++; looks {
		case 1:
			setLimit(limit.Cur)
		case 2:
			ip(t, "rule add prohibit")
		default:
			cancel()
		}
	})
	if looks != 3 {
		t.Errorf("%d looks, want one while it could not listen, one when it could, and one for the change", looks)
	}
}
