package daemon

import (
	"context"
	"log/slog"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/tun"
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
	err := p.edge.device.KeepUp(ctx, func(r tun.Repair) {
		p.edge.faults.Store(&r.Faults)
		if len(r.Restored) > 0 {
			p.log.Warn("Put back what something removed from the device", "device", p.edge.deviceName(), "restored", r.Restored)
		}
		for _, fault := range r.Faults {
			p.log.Warn("The device is not as configured", "problem", fault)
		}
	})
	if err != nil {
		p.log.Error("The device will not be repaired", "error", err)
	}
}
