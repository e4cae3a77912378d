package tun

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"laneway/internal/nic"
)

const (
	// After repairBurst repairs in quick succession there is one every repairGap, so that a
	// program that undoes each of them does not draw us into a loop.
	repairBurst = 12
	repairGap   = 20 * time.Second
)

// Repair is the outcome of one look at the device.
type Repair struct {
	// Restored names the addresses and routes that were missing, and are back.
	Restored []string
	// Faults says what is wrong and has been left so.
	Faults []string
}

// KeepUp puts back any address or route of the device that goes missing, and noqueue once a shaper is deleted. It only ever
// adds: a route that another program has replaced stays theirs, and a device that was
// set down stays down. It calls report after a repair, and when the faults change.
// It blocks until ctx ends, and must return before Close.
func (d *Device) KeepUp(ctx context.Context, report func(Repair)) {
	budget := rate.NewLimiter(rate.Every(repairGap), repairBurst)
	var faults []string
	// No event says that a repair which has failed could now succeed.
	nic.Watch(ctx, nic.MinSettle, func(int) bool { return false }, func() bool { return len(faults) > 0 }, func() {
		r, pause := d.repair(), time.Duration(0)
		if len(r.Restored) > 0 {
			if pause = budget.Reserve().Delay(); pause > 0 {
				r.Faults = append(r.Faults, "another program keeps removing the addresses or routes of "+d.name+", so repairs are slowed")
			}
		}
		if len(r.Restored) > 0 || !slices.Equal(r.Faults, faults) {
			faults = r.Faults
			report(r)
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	})
}

func (d *Device) repair() (r Repair) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if link, err := d.netlink.LinkByIndex(d.link.Attrs().Index); err != nil || link.Attrs().Flags&net.FlagUp == 0 {
		return Repair{Faults: []string{fmt.Sprintf("%[1]s was set down: run 'ip link set %[1]s up'", d.name)}}
	}
	d.reviewBigTCP()
	note := func(what string, err error) {
		if err == nil {
			r.Restored = append(r.Restored, what)
		} else if !errors.Is(err, unix.EEXIST) {
			r.Faults = append(r.Faults, fmt.Sprintf("%s is missing from %s: %v", what, d.name, err))
		}
	}
	for _, network := range d.networks {
		note("address "+network.String(), d.netlink.AddrAdd(d.link, toAddress(network)))
	}
	for _, want := range slices.Backward(d.routes) { // of two for one entry, the later counts
		err := d.netlink.RouteAdd(d.toNetlink(want))
		if errors.Is(err, unix.EEXIST) && d.leadsElsewhere(want) {
			err = errors.New("another route has taken its place")
		}
		note("route "+want.prefix.String(), err)
	}
	if !d.qdiscChecked {
		root, err := d.rootQdisc()
		d.qdiscChecked = err == nil && !isDefault(root)
	} else if found, err := d.removeDefaultQdisc(); found {
		note("qdisc "+noQdisc, err)
	}
	return r
}

// leadsElsewhere reports whether the kernel's entry for r's prefix and metric names another device.
func (d *Device) leadsElsewhere(r route) bool {
	probe := r.prefix.Addr()
	if !r.prefix.IsSingleIP() {
		probe = probe.Next().Next() // past the network's own address, and the one that is most often ours
	}
	found, _ := d.netlink.RouteGetWithOptions(probe.AsSlice(), &netlink.RouteGetOptions{FIBMatch: true})
	return len(found) > 0 && r.id() == idOf(found[0]) && found[0].LinkIndex != d.link.Attrs().Index
}
