package daemon

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/doctor"
	"laneway/internal/nebulaapi"
	"laneway/internal/tun"
)

// Preflight checks a configuration against this machine, with no daemon.
func Preflight(ctx context.Context, path string) ([]api.Finding, error) {
	l, err := load(path, memory{})
	if err != nil {
		return nil, err
	}
	cfg := l.config()
	host, err := listenHost(ctx, cfg.Listen.Host, nil)
	if err != nil {
		return nil, l.file.Problem("listen.host", "%v", err)
	}
	plan := doctor.Plan{Host: describeIdentity(l.id, l.member), Mark: cfg.Listen.SoMark, Warnings: l.warnings}
	plan.Host.Time, plan.Host.Listen = time.Now(), netip.AddrPortFrom(host, cfg.Listen.Port)
	plan.Host.Offloads = []api.Offload{{Key: "listen.gso", On: cfg.Listen.GSO}}
	if !cfg.Tun.Disabled && !cfg.Userspace.Enabled {
		plan.Host.Device, plan.Host.MTU, plan.Host.RouteMTU = cfg.Tun.Dev, cfg.Tun.MTU, routeMTU(cfg.Tun)
		if err := tun.CheckName(cfg.Tun.Dev); err != nil {
			plan.Mistakes = append(plan.Mistakes, fmt.Errorf("tun.dev: %w", err))
		}
	}
	plan.Mistakes = append(plan.Mistakes, nebulaapi.CheckGroups(cfg.LocalAPI)...)
	for key, addr := range map[string]netip.AddrPort{"userspace.socks5": cfg.Userspace.SOCKS5, "userspace.http_proxy": cfg.Userspace.HTTPProxy} {
		if cfg.Userspace.Enabled && addr.IsValid() {
			plan.Services = append(plan.Services, doctor.Service{Key: key, Addr: addr.String()})
		}
	}
	if cfg.Stats.Type == config.StatsPrometheus {
		plan.Services = append(plan.Services, doctor.Service{Key: "stats.listen", Addr: cfg.Stats.Listen})
	}
	if c := cfg.Lighthouse; c.AmLighthouse && c.ServeDNS {
		plan.Services = append(plan.Services, doctor.Service{Key: "lighthouse.dns", Addr: c.DNS.String()})
	}
	for _, h := range cfg.StaticHosts {
		for _, remote := range h.Remotes {
			if addr, ok := remote.AddrPort(); ok {
				plan.Remotes = append(plan.Remotes, addr.Addr())
			}
		}
	}
	return doctor.Preflight(plan)
}
