package daemon

import (
	"context"
	"log/slog"
	"os"
	"time"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/handover"
	"laneway/internal/nic"
	"laneway/internal/tun"
	"laneway/internal/upgrade"
)

// logFallbacks names each offload that the configuration allows and the kernel does not.
func (e *edge) logFallbacks(log *slog.Logger, cfg *config.Config) {
	var host api.Host
	e.describe(&host, cfg)
	for _, o := range host.Offloads {
		if o.Allowed && !o.On {
			log.Warn("Running without an offload, which may be slower", "key", o.Key, "reason", o.Why)
		}
	}
}

// keepDevice repairs the device until ctx ends, and tells the log and the status.
func (p *parts) keepDevice(ctx context.Context) {
	p.edge.faults.Store(nil)
	p.edge.device.KeepUp(ctx, func(r tun.Repair) {
		p.edge.faults.Store(&r.Faults)
		if len(r.Restored) > 0 {
			p.log.Warn("Put back what something removed from the device", "device", p.edge.deviceName(), "restored", r.Restored)
		}
		for _, fault := range r.Faults {
			p.log.Warn("The device is not as configured", "problem", fault)
		}
	})
}

// followSystemRoutes passes them to changed until ctx ends. After a failure the last set holds until a look succeeds.
func (p *parts) followSystemRoutes(ctx context.Context, cfg *config.Config, changed func([]config.UnsafeRoute)) {
	for warned := false; ctx.Err() == nil; {
		err := p.edge.device.WatchRoutes(ctx, cfg.Tun.SystemRouteTableBufferSize, func(routes []config.UnsafeRoute) { warned = false; changed(routes) })
		if err != nil && !warned {
			p.log.Warn("Cannot follow the system's routes, and will try again", "error", err)
		}
		select {
		case <-time.After(nic.CheckGap):
			warned = true
		case <-ctx.Done():
		}
	}
}

// findSystemRoutes spares the packets that wait in the device the wait for the watcher's first look. That reports any error.
func (e *edge) findSystemRoutes(cfg *config.Config) (routes []config.UnsafeRoute) {
	if cfg.Tun.UseSystemRouteTable && e.device != nil {
		once, stop := context.WithTimeout(context.Background(), time.Second)
		defer stop()
		_ = e.device.WatchRoutes(once, 0, func(found []config.UnsafeRoute) { routes = found; stop() })
	}
	return routes
}

// openDevice takes the device from an old process, or from systemd after a crash, or else makes it.
func (e *edge) openDevice(opts tun.Options, old *handover.Setup) (err error) {
	if old != nil {
		if old.Descriptors.Restorer != 0 {
			e.restorer = &restorer{os.NewFile(uintptr(old.Descriptors.Restorer), "restorer")}
		}
		e.device, err = tun.Inherit(opts, old.Descriptors.Queues, old.Routes)
		return err
	}
	if fd, stored := upgrade.StoredQueue(); stored {
		if e.device, err = tun.Reopen(opts, fd); err != nil {
			return err
		}
	}
	if e.device == nil {
		if e.device, err = tun.Open(opts); err != nil {
			return err
		}
		e.refused = append(e.refused, upgrade.StoreQueue(e.device.Queues()[0].FD()))
	}
	e.refused = append(e.refused, e.device.Refused()...)
	if e.device.Persistent() {
		var refusal error
		e.restorer, refusal = startRestorer(e.device)
		e.refused = append(e.refused, refusal)
	}
	return nil
}
