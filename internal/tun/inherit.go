package tun

import (
	"errors"
	"strings"
)

// Inherit wraps the queues of another process's device, which must have been opened with the
// same offloads and steering. That process may still be using it, so nothing changes until Reconfigure.
func Inherit(opts Options, fds []int) (*Device, error) {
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
	d.routes = d.wantedRoutes(opts)
	d.startOffloads(opts)
	// The steering program stays too, so that no flow changes queue.
	switch d.features.Steering = len(fds) > 1; {
	case !opts.Steering:
		d.features.WhyNoSteering = switchedOff
	case !d.features.Steering:
		d.features.WhyNoSteering = "the device was handed over with one queue"
	}
	return d, nil
}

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
