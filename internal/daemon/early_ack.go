package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/api"
	"laneway/internal/bound"
	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/nic"
	"laneway/internal/packet"
	"laneway/internal/pki"
	"laneway/internal/promise"
	"laneway/internal/pump"
	"laneway/internal/statedir"
	"laneway/internal/units"
)

const (
	// These are how long an upgrade, and a stop, wait for readers to take what has been acknowledged early.
	upgradeDrain, stopDrain = 10 * time.Second, 5 * time.Second
	drainPoll               = 5 * time.Millisecond
)

// earlyAck is the wiring of lanes.early_ack.
type earlyAck struct {
	table *promise.Table // nil unless the device is the kernel's
	// mapped says that the table has its ledger. It is for whoever holds the settings' lock.
	mapped    bool
	overflows bound.Counts
}

// attach returns p's device, with the table before it.
func (e *earlyAck) attach(p *parts, id *pki.Identity, sockets *nic.Sockets) pump.Device {
	device := p.device
	e.table = promise.New(promise.Options{
		Addrs:     id.Addrs(),
		NewDevice: func() promise.Device { return device.NewWriter() },
		Scales:    sockets.WindowScales,
		Limit:     func(own int) int { return p.plane.TableLimit(own) },
		Overflows: &e.overflows,
		Alarm:     p.edge.promiseAlarm.ringBy,
	})
	return promisingDevice{device, e.table}
}

type promisingDevice struct {
	pump.Device
	table *promise.Table
}

func (d promisingDevice) NewWriter() pump.DeviceWriter {
	return &promisingWriter{d.Device.NewWriter(), d.table}
}

type promisingWriter struct {
	pump.DeviceWriter
	table *promise.Table
}

func (w *promisingWriter) Deliver(parts [][]byte) error {
	if w.table.Active() {
		return w.table.Deliver(parts, w.DeviceWriter, mono.Now())
	}
	return w.DeviceWriter.Deliver(parts)
}

// ledgerPath returns where the ledger is, or "" if the host has no place for it. systemd empties the socket's directory after a crash.
func (d *process) ledgerPath() string {
	switch {
	case d.edge.state != statedir.None:
		return filepath.Join(string(d.edge.state), "early-ack")
	case d.socket != nil:
		return d.socket.path + ".early-ack"
	}
	return ""
}

// switchEarlyAck follows the configuration. A ledger is read even if the switch is now off.
func (p *parts) switchEarlyAck(cfg *config.Config) {
	e, on := &p.earlyAck, cfg.Lanes.EarlyAck
	if e.table == nil {
		return
	}
	if !e.mapped {
		memory, err := mapLedger(p.edge.ledger, on)
		if e.mapped = err == nil; e.mapped {
			runtime.AddCleanup(e.table, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
			if lost := e.table.OpenLedger(memory, mono.Now()); lost > 0 {
				p.log.Warn("Resetting connections whose bytes the last daemon had acknowledged early, and may not have delivered", "connections", lost)
			}
		} else if on {
			p.log.Warn("lanes.early_ack acknowledges nothing, as it cannot keep its list of connections. Set state.dir", "error", err)
		}
	}
	e.table.Switch(on)
}

func mapLedger(path string, create bool) ([]byte, error) {
	if path == "" {
		return nil, statedir.ErrNone
	}
	flags := os.O_RDWR | unix.O_NOFOLLOW
	if create {
		flags |= os.O_CREATE
	}
	f, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = f.Write(make([]byte, max(0, promise.LedgerLen-size))) // with a hole, a full disk would be a SIGBUS
	}
	if err != nil {
		return nil, err
	}
	return unix.Mmap(int(f.Fd()), 0, promise.LedgerLen, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// keepPromises serves the table's timers until ctx ends.
func (p *parts) keepPromises(ctx context.Context) error {
	table, alarm := p.earlyAck.table, p.edge.promiseAlarm
	if table == nil {
		return nil
	}
	out := p.plane.NewOutbound(p.plane.NewIO())
	send := func(flow *packet.Flow, from promise.Source) {
		for more := true; more; {
			now := mono.Now()
			_, more, _ = out.Take(p.plane.Ingress(p.edge.device.QueueOf(flow)), from, now) // a Source has no errors
			out.Flush(now)
		}
	}
	return alarm.run(ctx, func() { alarm.ringBy(table.Expire(mono.Now(), send)) })
}

// load is the gauge's, with the switch.
func (p *parts) load() api.Load {
	l := p.edge.gauge.Load()
	l.EarlyAck = p.earlyAck.table.On()
	return l
}

func (e *earlyAck) describe(s *api.Status) {
	var stats promise.Stats
	if e.table != nil {
		stats = e.table.Stats()
	}
	s.Tables["early_ack_connections"], s.Tables["early_ack_bytes"] = stats.Debtors, stats.Kept+stats.Held
	s.Counters["early_acked_bytes"], s.Counters["early_ack_resent_bytes"], s.Counters["early_ack_resets"] = stats.Promised, stats.Resent, stats.Abandoned
}

func (e *earlyAck) sweep(now mono.Time) {
	if e.table.Active() {
		e.table.Sweep(now)
	}
}

// drain stops the making of promises, and waits until those that were made are kept.
func (e *earlyAck) drain(ctx context.Context, within time.Duration) error {
	if e.table == nil {
		return nil
	}
	e.table.Pause()
	for deadline, tick := time.After(within), time.Tick(drainPoll); e.table.Stats().Debtors > 0; {
		select {
		case <-tick:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-deadline:
			return fmt.Errorf("after %v what lanes.early_ack acknowledged on %s has yet to be read: try again once it has", within, units.Count(e.table.Stats().Debtors, "connection"))
		}
	}
	return nil
}

func (e *earlyAck) resume() {
	if e.table != nil {
		e.table.Resume()
	}
}

// untilDrained returns a context that ends after ctx, once the promises are kept or have been given up. running is that of the data path.
func (p *parts) untilDrained(ctx, running context.Context) context.Context {
	drained, finish := context.WithCancelCause(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		if err := p.earlyAck.drain(running, stopDrain); err != nil && !errors.Is(err, context.Canceled) {
			p.log.Warn("Resetting connections whose readers have not taken what was acknowledged early", "connections", p.earlyAck.table.Stats().Debtors)
			p.earlyAck.table.ResetDebtors()
		}
		finish(context.Cause(ctx))
	})
	return drained
}
