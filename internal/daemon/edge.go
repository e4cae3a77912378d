package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/handover"
	"laneway/internal/hostload"
	"laneway/internal/netstack"
	"laneway/internal/nic"
	"laneway/internal/pki"
	"laneway/internal/pump"
	"laneway/internal/statedir"
	"laneway/internal/tcp"
	"laneway/internal/tun"
	"laneway/internal/udp"
	"laneway/internal/upgrade"
	"laneway/internal/uplink"
)

// edge is what a host holds open in the kernel.
type edge struct {
	state    statedir.Dir
	ledger   string // see ledgerPath
	history  *history
	ports    *udp.Ports
	carrier  *tcp.Carrier // which has ports behind it
	listen   netip.AddrPort
	router   nic.Router
	device   *tun.Device     // nil under tun.disabled or userspace.enabled
	stack    *netstack.Stack // nil but under userspace.enabled
	restorer *restorer       // nil unless the device is persistent
	// storeAgain is nil unless the state directory lacks the blocklists in force. It is for the goroutine that reloads.
	storeAgain <-chan time.Time
	// refused is the tuning that the kernel turned down at the start, and faults what is wrong with the device now.
	refused []error
	faults  atomic.Pointer[[]string]
	// shared says that another process holds the descriptors too, and stale that another has configured them.
	shared, stale bool
	// links and systemRoutes are the latest that the parts were given. While those run, they are for the control goroutine only.
	links        *uplink.Set
	systemRoutes []config.UnsafeRoute
	gauge        hostload.Gauge
	memory       hostload.Memory

	controlAlarm, planeAlarm, promiseAlarm, choreAlarm *alarm
	opened                                             []io.Closer
}

// openEdge takes the descriptors of old, unless that is nil. Its errors begin with the key to look at.
func openEdge(ctx context.Context, cfg *config.Config, id *pki.Identity, log *slog.Logger, old *handover.Setup) (_ *edge, err error) {
	e := &edge{shared: old != nil, stale: old != nil}
	defer func() {
		if err != nil {
			_ = e.Close() // the first error is the one to report
		}
	}()
	var inherited []int
	if old != nil {
		inherited = old.Descriptors.Sockets
	}
	host, err := listenHost(ctx, cfg.Listen.Host, inherited)
	if err != nil {
		return nil, fmt.Errorf("listen.host: %w", err)
	}
	queues, receivers := pump.Sizes(cfg.Routines)
	e.ports, err = udp.Listen(udp.Options{
		Host:        host,
		Port:        cfg.Listen.Port,
		Receivers:   receivers,
		Inherited:   inherited,
		Lighthouse:  cfg.Lighthouse.AmLighthouse,
		PoolRange:   udp.Range(cfg.Lanes.Ports),
		PoolSeed:    id.Addrs()[0].AsSlice(), // outlasts a change of key
		ReadBuffer:  cfg.Listen.ReadBuffer,
		WriteBuffer: cfg.Listen.WriteBuffer,
		GSO:         cfg.Listen.GSO,
		GRO:         cfg.Listen.GRO,
		Log:         log,
	})
	if err != nil {
		return nil, fmt.Errorf("listen.port: %w", err)
	}
	e.opened, e.listen = append(e.opened, e.ports), netip.AddrPortFrom(host, e.ports.Numbers()[0])
	e.refused = append(e.refused, e.ports.SetMark(cfg.Listen.SoMark))
	if e.carrier, err = tcp.New(pump.UDP(e.ports), log); err != nil {
		return nil, err
	}
	e.opened = append(e.opened, e.carrier)
	e.carrier.SetRemotes(cfg)

	if cfg.Userspace.Enabled {
		if e.stack, err = netstack.New(id.Networks(), cfg.Tun, queues); err != nil {
			return nil, fmt.Errorf("userspace.enabled: %w", err)
		}
		e.opened = append(e.opened, e.stack)
	}
	if !cfg.Tun.Disabled && !cfg.Userspace.Enabled {
		if err := e.openDevice(tun.OptionsFrom(cfg.Tun, id.Networks(), queues), old); err != nil {
			return nil, fmt.Errorf("tun.dev: %w", offerUserspace(err))
		}
		e.opened = append(e.opened, e.device)
	} else if fd, stored := upgrade.StoredQueue(); stored { // whose routes would swallow their traffic
		e.refused = append(e.refused, unix.Close(fd), upgrade.Notify(upgrade.DropQueue))
	}
	if e.router, err = nic.OpenRouter(); err != nil {
		return nil, err
	}
	e.opened = append(e.opened, e.router)
	for _, timer := range []**alarm{&e.controlAlarm, &e.planeAlarm, &e.promiseAlarm, &e.choreAlarm} {
		if *timer, err = newAlarm(); err != nil {
			return nil, err
		}
		e.opened = append(e.opened, *timer)
	}
	return e, nil
}

// listenHost looks a name up only if no sockets are inherited. Those stay where they are bound, as they do at a reload.
func listenHost(ctx context.Context, host string, inherited []int) (netip.Addr, error) {
	if addr, err := netip.ParseAddr(host); err == nil {
		return addr.Unmap(), nil
	}
	if len(inherited) > 0 {
		bound, err := udp.BoundTo(inherited[0])
		return bound.Addr(), err
	}
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.Addr{}, err
	}
	return addrs[0].Unmap(), nil
}

// Close must follow the end of every goroutine that uses the edge.
func (e *edge) Close() error {
	var errs []error
	if e.device != nil && !e.shared {
		errs = append(errs, e.device.Restore())
	}
	if e.restorer != nil && !e.shared {
		e.restorer.finish()
	}
	for _, c := range slices.Backward(e.opened) {
		errs = append(errs, c.Close())
	}
	return errors.Join(errs...)
}

// reconfigure applies what the kernel can change in place. One failure does not hold back the rest.
func (e *edge) reconfigure(cfg *config.Config, id *pki.Identity) []error {
	errs := e.tuneSockets(cfg)
	if e.device != nil {
		errs = append(errs, e.device.Reconfigure(tun.OptionsFrom(cfg.Tun, id.Networks(), len(e.device.Queues()))))
	}
	if e.stack != nil {
		e.stack.Reconfigure(cfg.Tun)
	}
	return errs
}

func (e *edge) tuneSockets(cfg *config.Config) []error {
	return []error{e.ports.SetBuffers(cfg.Listen.ReadBuffer, cfg.Listen.WriteBuffer), e.ports.SetMark(cfg.Listen.SoMark)}
}

func (e *edge) deviceName() string {
	if e.device == nil {
		return ""
	}
	return e.device.Name()
}

// describe fills in what the kernel granted.
func (e *edge) describe(h *api.Host, cfg *config.Config) {
	sockets := e.ports.Features()
	h.Listen, h.LanePorts = e.listen, len(e.ports.Numbers())-1
	h.ReadBuffer, h.WriteBuffer = sockets.ReadBuffer, sockets.WriteBuffer
	h.Offloads = []api.Offload{
		{Key: "listen.gso", Allowed: cfg.Listen.GSO, On: sockets.GSO, Why: sockets.WhyNoGSO},
		{Key: "listen.gro", Allowed: cfg.Listen.GRO, On: sockets.GRO, Why: sockets.WhyNoGRO},
	}
	if e.stack != nil {
		h.Userspace, h.MTU, h.RouteMTU = true, cfg.Tun.MTU, routeMTU(cfg.Tun)
	}
	if e.device == nil {
		return
	}
	device := e.device.Features()
	if faults := e.faults.Load(); faults != nil {
		h.NotInForce = slices.Concat(h.NotInForce, *faults)
	}
	h.Device, h.MTU, h.RouteMTU = e.device.Name(), cfg.Tun.MTU, routeMTU(cfg.Tun)
	h.Offloads = append(h.Offloads,
		api.Offload{Key: "tun.tso", Allowed: cfg.Tun.TSO, On: device.TSO, Why: device.WhyNoTSO},
		api.Offload{Key: "tun.uso", Allowed: cfg.Tun.USO, On: device.USO, Why: device.WhyNoUSO},
		api.Offload{Key: "tun.steering", Allowed: cfg.Tun.Steering, On: device.Steering, Why: device.WhyNoSteering},
	)
	if cfg.Tun.TunnelGSO { // few hosts have a use for it
		h.Offloads = append(h.Offloads, api.Offload{Key: "tun.tunnel_gso", Allowed: true, On: device.TunnelGSO, Why: device.WhyNoTunnelGSO})
	}
}

// addDrops counts what the kernel discarded because the data path did not read it in time.
func (e *edge) addDrops(drops map[string]uint64, self procfs.Proc) {
	var device uint64
	// Unlike netlink, this file takes no lock that the rest of the machine contends for.
	if links, err := self.NetDev(); err == nil {
		device = links[e.deviceName()].TxDropped
	}
	if e.stack != nil {
		device = e.stack.Dropped()
	}
	drops["socket_full"], drops["tun_full"] = e.socketDrops(), device
}

func (e *edge) socketDrops() (drops uint64) {
	for _, s := range e.ports.Sockets() {
		drops += uint64(s.Drops())
	}
	return drops
}

func routeMTU(cfg config.Tun) int {
	mtu, _ := tun.OptionsFrom(cfg, nil, 1).DeviceMTU() // only a network can make it fail
	return mtu
}
