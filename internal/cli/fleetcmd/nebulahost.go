package fleetcmd

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/fleet/gossip"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

// checkSeconds is how often Nebula looks at each tunnel, which is when it closes a revoked host's. Its own default is 5.
const checkSeconds = 2

var errOtherHost = errors.New("the host's own files have another key, certificate or fleet, so the agent must start again")

// nebulaHost is the agent.Daemon of a host that runs Nebula. A state is in force once Nebula has been told to read it.
type nebulaHost struct {
	agent   *agent.Agent
	current atomic.Pointer[nebulaState]
	// halt ends the agent.
	halt context.CancelCauseFunc

	// leastSerial is that of the file that the agent has found. One that has lost its state leaves that alone until it has caught up.
	leastSerial uint64

	// changing guards the rest, and is held by whoever replaces current.
	changing sync.Mutex
	nebula   *nebula
	running  bool
	// rulesLeftOut says that this Nebula would misread the shared rules.
	rulesLeftOut bool
}

// nebulaState is immutable.
type nebulaState struct {
	ownFiles
	state *agent.State
	cfg   *config.Config
	id    *pki.Identity
}

// ownFiles is Nebula's directory without agentFile.
type ownFiles struct {
	file     *config.File
	material pki.Material
}

func readOwnFiles(n *nebula) (own ownFiles, err error) {
	files, err := config.ReadDraft(n.dir)
	if err != nil {
		return own, err
	}
	delete(files.Files, n.file())
	if own.file, err = files.LoadPart(); err != nil {
		return own, err
	}
	switch {
	case own.file.Config.Fleet.Policy == "":
		return own, fmt.Errorf("%s has not joined a fleet: run 'laneway agent join TOKEN'", n.dir)
	case own.file.LastCredentials > agentFile:
		return own, fmt.Errorf("%s would override the certificate and CAs in %s: give it a name that sorts before", own.file.LastCredentials, n.file())
	}
	own.material, err = pki.Read(own.file.Config.PKI)
	return own, err
}

func (o ownFiles) isHostOf(other ownFiles) bool {
	return o.file.Config.Fleet.Policy == other.file.Config.Fleet.Policy && bytes.Equal(o.material.Key, other.material.Key) &&
		pki.EncodeCerts(o.material.Certs...) == pki.EncodeCerts(other.material.Certs...)
}

// openNebulaHost gives Nebula the newest state that the host has, after renewing a certificate that has ended.
func openNebulaHost(ctx context.Context, n *nebula, o agent.Options) (*nebulaHost, error) {
	own, err := readOwnFiles(n)
	if err != nil {
		return nil, err
	}
	// Laneway's daemon looks there too, so the host can move to it. Nebula lists each folder in its directory, and may run as anyone.
	folder := filepath.Join(n.dir, config.StateFolder)
	if o.Dir = statedir.Dir(own.file.Config.State.Dir); o.Dir == statedir.None {
		o.Dir, err = statedir.Dir(folder), cmp.Or(os.MkdirAll(folder, 0o755), os.Chmod(folder, 0o755))
	}
	if err := cmp.Or(err, o.Dir.Create()); err != nil {
		return nil, err
	}
	state, err := agent.NewState(own.file.Config.Fleet, own.material.Certs)
	if err != nil {
		return nil, err
	}
	if state, err = state.Recall(o.Dir); err != nil {
		n.log.Warn("The fleet's last policy and certificate are forgotten", "error", err)
	}
	if state, err = state.RenewExpired(ctx, own.file.Config, own.material, o); err != nil {
		return nil, err
	}
	h := &nebulaHost{nebula: n, leastSerial: n.serialOnDisk(), halt: func(error) {}}
	o.Daemon = h
	h.agent = agent.New(o)
	return h, h.enforce(ctx, own, state)
}

// enforce leaves current as it was if it fails, so the host confirms nothing that Nebula may lack.
func (h *nebulaHost) enforce(ctx context.Context, own ownFiles, state *agent.State) (err error) {
	next, old := &nebulaState{ownFiles: own, state: state}, h.current.Load()
	cfg, material := state.Apply(own.file.Config, own.material)
	if old != nil && state.OnlyRevokesMore(old.state) { // which must not wait for an expired certificate
		next.id = old.id
	} else if next.id, err = pki.New(material, time.Now()); err != nil {
		return err
	}
	if old != nil {
		if err := old.id.CheckReload(next.id); err != nil {
			return err
		}
	}
	next.cfg = cfg
	if err := h.write(ctx, next, material); err != nil {
		return err
	}
	var address netip.Addr
	if !cfg.Tun.Disabled {
		address = next.id.Addrs()[0]
	}
	if h.running, err = h.nebula.catchUp(ctx, address); err == nil {
		h.current.Store(next)
	}
	return err
}

// write leaves out a gateway's shared rules for a Nebula that would misread them, and so refuses them. It still gets the revocations.
func (h *nebulaHost) write(ctx context.Context, s *nebulaState, material pki.Material) error {
	if s.state.Policy.Serial < h.leastSerial {
		return nil
	}
	own := s.describeOwn()
	own.NoSharedRules = own.NoSharedRules || h.rulesLeftOut
	e, err := exportFor(s.state.Policy, material.Certs, own)
	if err != nil {
		return err
	}
	e.PKI.Blocklist = append(e.PKI.Blocklist, material.Revoked...)
	if !s.file.Sets("timers.connection_alive_interval") {
		e.Timers.ConnectionAlive = checkSeconds
	}
	var text bytes.Buffer
	if err := e.write(&text); err != nil {
		return err
	}
	if err = h.nebula.write(ctx, text.Bytes()); err == nil || e.LocalRange == "" || h.rulesLeftOut {
		return err
	}
	h.rulesLeftOut = true
	err = h.write(ctx, s, material)
	h.rulesLeftOut = err == nil // or they were not the cause
	return err
}

func (s *nebulaState) describeOwn() *policy.Own { return s.state.Policy.OwnOf(s.file, s.material.CAs) }

func (h *nebulaHost) InForce() (*agent.State, *config.Config, *pki.Identity) {
	s := h.current.Load()
	return s.state, s.cfg, s.id
}

func (h *nebulaHost) Own() *policy.Own { return h.current.Load().describeOwn() }

func (h *nebulaHost) Change(ctx context.Context, f func(enforce func(*agent.State) error)) {
	h.changing.Lock()
	defer h.changing.Unlock()
	f(func(state *agent.State) error { return h.enforce(ctx, h.current.Load().ownFiles, state) })
}

// Problems also takes up changes to the host's own files, and puts back an agentFile that somebody has changed.
func (h *nebulaHost) Problems(ctx context.Context) (found []protocol.Problem) {
	h.changing.Lock()
	defer h.changing.Unlock()
	add := func(check, severity, fix, message string) {
		found = append(found, protocol.Problem{Check: check, Severity: severity, Message: fmt.Sprintf("%.400s", message), Fix: fix})
	}
	const seeLog = "see the log of 'laneway agent' there"
	if refused := h.agent.Status().Refused; refused != nil { // whose file stays, with its revocations
		add("fleet_policy", "failure", seeLog, "Its Nebula lacks what the fleet has sent: "+refused.Error()+".")
	} else if err := h.refresh(ctx); err != nil {
		h.nebula.log.Warn("Cannot keep Nebula up to date", "error", err)
		add("nebula", "failure", seeLog, "Its Nebula may miss the next change: "+err.Error()+".")
	} else if !h.running {
		add("nebula", "warning", "start it, or give the agent the right --service", "Its Nebula is not running.")
	}
	if h.nebula.unrestarted != 0 {
		add("nebula_role", "warning", "restart it", "Its Nebula has yet to take up or give up the role of a lighthouse.")
	}
	if h.rulesLeftOut {
		add("nebula_rules", "warning", "upgrade Nebula to 1.9 or later, and restart the agent", "Its Nebula would misread a gateway's shared rules, so it has none.")
	}
	if unstored := h.agent.Status().Unstored; unstored != nil {
		add("fleet_state", "warning", seeLog, "A restart of its agent would lose the policy and its certificate: "+unstored.Error()+".")
	}
	return found
}

func (h *nebulaHost) refresh(ctx context.Context) error {
	s := h.current.Load()
	own, err := readOwnFiles(h.nebula)
	if err != nil {
		return err
	}
	if !own.isHostOf(s.ownFiles) {
		h.halt(errOtherHost)
		return errOtherHost
	}
	return h.enforce(ctx, own, s.state)
}

// Nebula's tunnels carry nothing for the agent, and it takes no settings.

func (*nebulaHost) Send(context.Context, []gossip.Message)        {}
func (*nebulaHost) Peers() []netip.Addr                           { return nil }
func (*nebulaHost) AnyAnswers(context.Context, []netip.Addr) bool { return false }
func (*nebulaHost) Settings() protocol.Settings                   { return protocol.Settings{} }
