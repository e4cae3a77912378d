package fleetcmd

import (
	"context"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

// host is a configuration's directory, and the real agent in a daemon that has no tunnels.
type host struct {
	rig  *rig
	dir  string
	stop func()
	// only takes the place of the policy's authorities, as a firewall would, unless it is nil.
	only []config.HostPort
	// timeless hosts report no time of day, as 0.2.0 does not.
	timeless bool

	loaded   *config.File
	own      *config.Config
	material pki.Material
	changing sync.Mutex
	current  atomic.Pointer[inForce]
}

type inForce struct {
	state *agent.State
	cfg   *config.Config
	id    *pki.Identity
	since time.Time
}

func (r *rig) newHost() *host { return &host{rig: r, dir: r.t.TempDir()} }

// fromInit returns a host that has its file from "laneway init".
func (r *rig) fromInit(name string) *host {
	h := r.newHost()
	write(r.t, h.file(configFile), read(r.t, r.file(name+".yml")))
	return h
}

// lighthouse joins and starts north, and returns once it keeps the ledger.
func (r *rig) lighthouse() *host {
	r.t.Helper()
	h := r.fromInit("north").join(r.token()).start()
	eventually(r.t, func() error {
		if problems := r.status().Problems; len(problems) > 0 {
			return fmt.Errorf("%+v", problems)
		}
		return nil
	})
	return h
}

// add joins a new host, and does not start it.
func (r *rig) add(name string, tokenFlags ...string) *host {
	r.t.Helper()
	return r.newHost().join(r.token(tokenFlags...), "--name", name)
}

func (h *host) file(name string) string { return filepath.Join(h.dir, name) }

func (h *host) tryJoin(args ...string) error {
	_, err := laneway(h.rig.t.Context(), append([]string{"join", "--dir", h.dir}, args...)...)
	return err
}

func (h *host) join(args ...string) *host {
	h.rig.t.Helper()
	check(h.rig.t, h.tryJoin(args...))
	check(h.rig.t, h.load())
	return h
}

func (h *host) load() error {
	f, err := config.Load(h.dir)
	if err != nil {
		return err
	}
	h.loaded, h.own = f, f.Config
	if h.material, err = pki.Read(h.own.PKI); err != nil {
		return err
	}
	state, err := agent.NewState(h.own.Fleet, h.material.Certs)
	if err == nil {
		state, err = state.Recall(statedir.Dir(h.file("state")))
	}
	if err != nil {
		return err
	}
	return h.enforce(state)
}

// launch runs the agent, and start also waits until the authority has heard from it.
func (h *host) launch() {
	h.stop = background(h.rig.t, agent.New(agent.Options{Daemon: h, Gate: new(agent.Gate), Dir: statedir.Dir(h.file("state")), Version: "test", Log: h.rig.log, Now: h.now}).Run)
}

func (h *host) now() time.Time {
	if h.timeless {
		return time.Time{}
	}
	return h.rig.now()
}

func (h *host) start() *host {
	h.rig.t.Helper()
	h.launch()
	h.await("online", func() bool { return h.rig.row(h.cert().Name()).Online })
	return h
}

// stopAndAwait also waits until the authority has noticed.
func (h *host) stopAndAwait() {
	h.stop()
	h.await("offline", func() bool { return !h.rig.row(h.cert().Name()).Online })
}

func (h *host) knows(authority *rig) bool {
	return slices.ContainsFunc(h.current.Load().state.Policy.Authorities, func(a config.HostPort) bool { return a.String() == authority.listen })
}

func (h *host) await(what string, good func() bool) {
	h.rig.t.Helper()
	eventually(h.rig.t, func() error {
		if !good() {
			return fmt.Errorf("%s is not %s", h.cert().Name(), what)
		}
		return nil
	})
}

func (h *host) cert() cert.Certificate { return h.current.Load().id.Newest() }

func (h *host) admits(c cert.Certificate) bool {
	_, err := h.current.Load().id.VerifyCert(c, h.rig.now())
	return err == nil
}

func (h *host) enforce(state *agent.State) error {
	if h.only != nil && !slices.Equal(state.Policy.Authorities, h.only) {
		state.Policy.Authorities = h.only
	}
	cfg, material := state.Apply(h.own, h.material)
	id, err := pki.New(material, h.rig.now())
	if err == nil {
		h.current.Store(&inForce{state, cfg, id, time.Now()})
	}
	return err
}

func (h *host) InForce() (*agent.State, *config.Config, *pki.Identity) {
	c := h.current.Load()
	return c.state, c.cfg, c.id
}

func (h *host) Own() *policy.Own {
	return h.current.Load().state.Policy.OwnOf(h.loaded, h.material.CAs)
}

// writers bounds the threads and files of the hosts that write their state at once.
var writers = make(chan struct{}, 64)

func (h *host) Change(_ context.Context, f func(func(*agent.State) error)) {
	writers <- struct{}{}
	defer func() { <-writers }()
	h.changing.Lock()
	defer h.changing.Unlock()
	f(h.enforce)
}

func (*host) Send(context.Context, []gossip.Message)        {}
func (*host) Peers() []netip.Addr                           { return nil }
func (*host) Problems(context.Context) []protocol.Problem   { return nil }
func (*host) AnyAnswers(context.Context, []netip.Addr) bool { return true }
func (h *host) Settings() protocol.Settings                 { return h.current.Load().state.DescribeSettings() }
