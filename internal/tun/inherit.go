package tun

import (
	"errors"
	"slices"
	"strings"

	"laneway/internal/handover"
)

// Inherit wraps the queues of another process's device, which must have been opened with the
// same offloads and steering. That process may still be using it, so nothing changes until Reconfigure.
// before is what its Routes returned.
func Inherit(opts Options, fds []int, before []handover.Route) (*Device, error) {
	if len(fds) == 0 {
		return nil, errors.New("no queue was inherited")
	}
	d, err := newDevice(opts, fds...)
	if err != nil {
		return nil, err
	}
	if err := d.identify(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	d.mtu.Store(int64(d.link.Attrs().MTU))
	d.routes = slices.DeleteFunc(d.wantedRoutes(opts), func(r route) bool { return !r.source.IsValid() && !slices.Contains(before, r.save()) })
	d.prefixes.Store(prefixesOf(d.routes))
	d.learnHeaderLen()
	asked, kept := opts.TunnelGSO, 0
	opts.TunnelGSO = d.queues[0].long
	if opts.TunnelGSO {
		kept = tunnelOffloads // a read of a tunnel's super-packet would fail while they were off
	}
	d.startOffloads(opts, kept)
	if asked && !opts.TunnelGSO {
		d.features.WhyNoTunnelGSO = "the device was handed over without it"
	}
	// The steering program stays too, so that no flow changes queue.
	switch d.features.Steering = len(fds) > 1; {
	case !opts.Steering:
		d.features.WhyNoSteering = switchedOff
	case !d.features.Steering:
		d.features.WhyNoSteering = "the device was handed over with one queue"
	}
	return d, nil
}

// Routes lists those that the config asks for, so that a successor can tell which of its own are new.
func (d *Device) Routes() (saved []handover.Route) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, r := range d.routes {
		saved = append(saved, r.save())
	}
	return saved
}

func (r route) save() handover.Route { return handover.Route{Prefix: r.prefix, Metric: r.metric} }

// Reopen is Open for a device that a supervisor has kept alive through one queue. It
// returns nil, having closed the queue, if that device is gone or has another name than opts asks for.
func Reopen(opts Options, fd int) (*Device, error) {
	d, err := newDevice(opts, fd)
	if err != nil {
		return nil, err
	}
	anyName := opts.Name == "" || strings.Contains(opts.Name, "%")
	if d.identify() != nil || !anyName && d.name != kernelName(opts.Name) {
		return nil, d.Close()
	}
	if err := d.setUp(opts); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}
