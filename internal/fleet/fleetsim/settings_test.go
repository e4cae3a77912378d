package fleetsim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/fleet/admin"
	"laneway/internal/fleet/protocol"
	"laneway/internal/fleet/store"
)

// The model knows three settings. One takes a host's tunnels away, and one its way to the authority.
// The third stands for an authority that is too busy for a new connection.
const (
	noLinks  = "{lanes: {links: {never: '*'}}}"
	noRoute  = "{tun: {unsafe_routes: [{route: 0.0.0.0/0, via: 10.7.9.9}]}}"
	crowded  = "{lanes: {give_way: true}}"
	harmless = "{tun: {mtu: 1400}}"
)

func (d *daemon) has(key string) bool {
	now := d.current.Load()
	return now != nil && now.state.Settings()[key] != ""
}

func (d *daemon) dial(ctx context.Context, kind, address string) (net.Conn, error) {
	if d.has("tun.unsafe_routes") || d.has("lanes.give_way") {
		return nil, errNoRoute
	}
	conn, err := d.process.dial(ctx, kind, address)
	if err != nil {
		return nil, err
	}
	return routed{conn, d}, nil
}

var errNoRoute = errors.New("no route to host")

type routed struct {
	net.Conn
	from *daemon
}

func (r routed) Write(b []byte) (int, error) {
	if r.from.has("tun.unsafe_routes") {
		return 0, errNoRoute
	}
	return r.Conn.Write(b)
}

func (d *daemon) AnyAnswers(_ context.Context, peers []netip.Addr) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(peers, func(peer netip.Addr) bool {
		t := d.tunnels[peer]
		return t != nil && t.a.machine.reaches(t.b.machine) && !t.a.has("lanes.links.never") && !t.b.has("lanes.links.never")
	})
}

func (d *daemon) Settings() protocol.Settings { return d.current.Load().state.DescribeSettings() }

// setSettings returns as soon as the rules are in the database.
func (w *world) setSettings(settings string) {
	text := "settings: " + settings + "\nlighthouses:\n"
	for _, h := range w.named {
		text += fmt.Sprintf("  %s: [\"%s:4242\"]\n", h.name, h.machine.addr)
	}
	if err := w.command(func(ctx context.Context, a admin.Admin) error {
		_, err := a.SetRules(ctx, admin.RulesFile{Name: "rules.yml", Text: []byte(text)})
		return err
	}); w.report(err, "settings %s", settings) != nil {
		w.fail("%v", err)
	}
}

// mustReport waits until the authority has one state from all the hosts, and they run with a set of keys.
func (w *world) mustReport(limit time.Duration, state protocol.SettingsState, keys ...string) {
	w.eventually(fmt.Sprint("reaching ", state, keys), limit, func() error {
		return w.command(func(ctx context.Context, a admin.Admin) error {
			reports, err := store.Read(ctx, a.Store, func(tx *store.Tx) (map[string]*store.Report, error) { return tx.Reports(time.Now()) })
			for _, r := range reports {
				if r.Settings.State != state {
					return fmt.Errorf("the host at %s says %+v", r.From, r.Settings)
				}
			}
			for _, h := range w.hosts {
				if has := h.daemon.current.Load().state.Settings().Keys(); !slices.Equal(has, keys) {
					return fmt.Errorf("%s has %q", h.name, has)
				}
			}
			return err
		})
	})
}

func (w *world) awaitTrial(h *host, key string) {
	w.eventually("the trial's start", 10*time.Second, func() error {
		if !h.daemon.has(key) {
			return errors.New("it lacks " + key)
		}
		return nil
	})
}

// mustNotTry watches a host for five minutes.
func (w *world) mustNotTry(h *host, key string) {
	for range 300 {
		if time.Sleep(time.Second); h.daemon.has(key) {
			w.fail("%s tries %s again", h.name, key)
			return
		}
	}
}

func TestSettingsAreTried(t *testing.T) {
	threeSites(t, map[string]func(w *world, a, b, c *host){
		"those that cut the tunnels are undone, for good, and the next are taken": func(w *world, a, _, _ *host) {
			w.setSettings(harmless)
			w.mustReport(5*time.Second, protocol.SettingsApplied, "tun.mtu")
			w.setSettings(noLinks)
			w.mustReport(15*time.Second, protocol.SettingsUndone, "tun.mtu")
			reboot(a)
			w.mustNotTry(a, "lanes.links.never")
			w.setSettings("{lanes: {count: 4}}")
			w.mustReport(5*time.Second, protocol.SettingsApplied, "lanes.count")
		},
		"a revocation does not wait for a trial": func(w *world, a, _, _ *host) {
			w.setSettings(noLinks)
			w.awaitTrial(a, "lanes.links.never")
			victim := w.servers[0]
			victim.revoked = true
			err := w.revoke(victim.daemon.cert())
			time.Sleep(1500 * time.Millisecond) // a host on trial asks once a second
			if err != nil || !a.daemon.has("lanes.links.never") || !a.daemon.refuses(victim.daemon.cert()) {
				w.fail("the revocation has not come during the trial: %v", err)
			}
		},
		"those that cut the authority off are undone": func(w *world, a, _, _ *host) {
			w.setSettings(noRoute)
			w.awaitTrial(a, "tun.unsafe_routes")
			time.Sleep(12 * time.Second)
			if s := a.daemon.Settings(); s.State != protocol.SettingsUndone || s.Why != "it could not reach the authority" {
				w.fail("the host says %+v", s)
			}
		},
		"a host that gets them while its peers have cut themselves off waits for those": func(w *world, _, _, _ *host) {
			w.servers[0].stall(3 * time.Second)
			w.setSettings(noLinks)
			w.mustReport(30*time.Second, protocol.SettingsUndone)
		},
		"an authority that is too busy for a new connection still counts": func(w *world, _, _, _ *host) {
			w.setSettings(crowded)
			w.mustReport(20*time.Second, protocol.SettingsApplied, "lanes.give_way")
		},
		"a restart does not end a trial": func(w *world, a, _, _ *host) {
			w.setSettings(noRoute)
			w.awaitTrial(a, "tun.unsafe_routes")
			time.Sleep(time.Second)
			reboot(a)
			w.mustReport(40*time.Second, protocol.SettingsUndone)
		},
		"an authority that dies during the trial is not taken for their doing": func(w *world, a, _, _ *host) {
			w.setSettings(harmless)
			w.awaitTrial(a, "tun.mtu")
			w.office.stop(false)
			time.Sleep(90 * time.Second)
			if s := a.daemon.Settings(); s.State != protocol.SettingsApplied {
				w.fail("the host says %+v", s)
			}
			w.office.start(false)
		},
		"a host that was off takes them from its peers": func(w *world, a, _, _ *host) {
			late := w.servers[0]
			stop(late)
			w.setSettings(harmless)
			w.awaitTrial(a, "tun.mtu")
			time.Sleep(5 * time.Second)
			w.office.stop(false)
			late.start()
			w.awaitTrial(late, "tun.mtu")
			w.office.start(false)
			w.mustReport(recoveryTime, protocol.SettingsApplied, "tun.mtu")
		},
	})
}
