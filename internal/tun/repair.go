package tun

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"laneway/internal/nic"
)

const (
	// After repairBurst repairs in quick succession there is one every repairGap, so that a
	// program that undoes each of them does not draw us into a loop.
	repairBurst = 12
	repairGap   = 20 * time.Second
	// maxListed bounds each list of a Repair, before a last line that counts the rest.
	maxListed = 5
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
	var retry bool
	concerns := func(m *syscall.NetlinkMessage) bool { return d.concerns(m, len(faults) > 0) }
	nic.WatchFor(ctx, nic.MinSettle, concerns, nic.RetryIf(func() bool { return retry }), func() {
		r, failed := d.repair()
		var pause time.Duration
		if len(r.Restored) > 0 {
			if pause = budget.Reserve().Delay(); pause > 0 {
				r.Faults = append(r.Faults, "another program keeps removing the addresses or routes of "+d.name+", so repairs are slowed")
			}
		}
		retry = failed || pause > 0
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

// concerns reports whether an event may call for a repair. unsettled says that some fault stands.
func (d *Device) concerns(m *syscall.NetlinkMessage, unsettled bool) bool {
	switch m.Header.Type {
	case unix.RTM_NEWROUTE, unix.RTM_DELROUTE:
		to, metric := destinationOf(m)
		return metric != peerMetric && d.prefixes.Load().competes(to)
	case unix.RTM_NEWADDR, unix.RTM_DELADDR:
		return int(nl.DeserializeIfAddrmsg(m.Data).Index) == d.Index() || unsettled && m.Header.Type == unix.RTM_DELADDR
	case unix.RTM_NEWLINK, unix.RTM_DELLINK: // IPv4 routes go with their link or source address, and have no event of their own
		return int(nl.DeserializeIfInfomsg(m.Data).Index) == d.Index() || unsettled
	case unix.RTM_DELQDISC:
		return int(nl.DeserializeTcMsg(m.Data).Ifindex) == d.Index()
	case unix.RTM_DELNEXTHOP:
		return unsettled
	}
	return nic.ChangesForwarding(m)
}

func destinationOf(m *syscall.NetlinkMessage) (prefix netip.Prefix, metric int) {
	header, to := nl.DeserializeRtMsg(m.Data), netip.IPv4Unspecified()
	if header.Family == unix.AF_INET6 {
		to = netip.IPv6Unspecified()
	}
	attrs, _ := syscall.ParseNetlinkRouteAttr(m)
	for _, a := range attrs {
		switch a.Attr.Type {
		case unix.RTA_DST:
			to = toAddr(a.Value)
		case unix.RTA_PRIORITY:
			metric = int(nl.NativeEndian().Uint32(a.Value))
		}
	}
	return netip.PrefixFrom(to, int(header.Dst_len)), metric
}

// repair also reports whether some step has failed. No event says that such a one could now succeed.
func (d *Device) repair() (r Repair, failed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if link, err := d.netlink.LinkByIndex(d.Index()); err != nil || link.Attrs().Flags&net.FlagUp == 0 {
		return Repair{Faults: []string{fmt.Sprintf("%[1]s was set down: run 'ip link set %[1]s up'", d.name)}}, true
	}
	d.reviewBigTCP()
	var restored, faults shortList
	note := func(what string, added bool, err error) {
		if err != nil && !errors.Is(err, unix.EEXIST) {
			failed = failed || !errors.Is(err, errTaken)
			faults.add(func() string { return fmt.Sprintf("%s is missing from %s: %v", what, d.name, err) })
		} else if added && err == nil {
			restored.add(func() string { return what })
		}
	}
	for _, network := range d.networks {
		note("address "+network.String(), true, d.netlink.AddrAdd(d.link, toAddress(network)))
	}
	if t, err := d.readTable(); err != nil {
		note("a list of the routes", false, err)
	} else {
		for i := range d.routes {
			if added, err := d.place(&d.routes[i], t, false); added || err != nil {
				note("route "+d.routes[i].prefix.String(), added, err)
			}
		}
		d.findConflicts(t, &faults)
		_ = d.followTable(t) // which only tunes, and is tried again at the next look
	}
	if !d.qdiscChecked {
		root, err := d.rootQdisc()
		d.qdiscChecked = err == nil && !isDefault(root)
	} else if found, err := d.removeDefaultQdisc(); found {
		note("qdisc "+noQdisc, true, err)
	}
	return Repair{Restored: restored.lines(), Faults: faults.lines()}, failed
}

// shortList keeps the first few of what may be thousands of lines, and counts the rest.
type shortList struct {
	first []string
	more  int
}

func (l *shortList) add(line func() string) {
	if len(l.first) < maxListed {
		l.first = append(l.first, line())
	} else {
		l.more++
	}
}

func (l *shortList) lines() []string {
	if l.more == 0 {
		return l.first
	}
	return append(l.first, fmt.Sprintf("and %d more", l.more))
}
