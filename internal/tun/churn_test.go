package tun

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"laneway/internal/config"
	"laneway/internal/nstest"
)

func TestIPv6RoutesAreKeptWhileOthersChange(t *testing.T) {
	t.Parallel()
	nstest.Enter(t)
	d := open(t, options())
	const lasting, added = 1000, 8
	byGateway := func(i int) *netlink.Route {
		return &netlink.Route{Dst: toIPNet(prefix(fmt.Sprintf("fd20:%x::/64", i))), Gw: peer6.AsSlice()}
	}
	for i := range lasting {
		if err := d.netlink.RouteAdd(byGateway(i)); err != nil {
			t.Fatal(err)
		}
	}
	here, err := netlink.NewHandle()
	if err != nil {
		t.Fatal(err)
	}
	defer here.Close()
	var churn sync.WaitGroup
	defer churn.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	churn.Go(func() {
		var present [100]bool
		for random := rand.New(rand.NewPCG(1, 2)); ctx.Err() == nil; {
			i, change := random.IntN(len(present)), here.RouteDel
			if present[i] = !present[i]; present[i] {
				change = here.RouteAdd
			}
			if err := change(&netlink.Route{Dst: toIPNet(prefix(fmt.Sprintf("fd01:%x::/64", i))), LinkIndex: 1}); err != nil {
				t.Error(err)
			}
		}
	})
	// Each step adds two routes and deletes one, so the set never shrinks from one step to the next.
	step := 0
	err = d.WatchRoutes(ctx, 0, func(got []config.UnsafeRoute) {
		last := toPrefix(*byGateway(lasting + 2*step - 1))
		switch {
		case len(got) < lasting+step-1:
			t.Errorf("%d of %d routes are in force", len(got), lasting+step)
			cancel()
		case len(got) != lasting+step || got[len(got)-1].Prefix != last:
		case step == added:
			cancel()
		default:
			next := lasting + 2*step
			if err := errors.Join(d.netlink.RouteAdd(byGateway(next)), d.netlink.RouteAdd(byGateway(next+1)), d.netlink.RouteDel(byGateway(step))); err != nil {
				t.Error(err)
			}
			step++
		}
	})
	if err != nil || errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Errorf("step %d was not followed: %v", step, err)
	}
}
