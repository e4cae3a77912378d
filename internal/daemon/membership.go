package daemon

import (
	"context"
	"os"
	"path/filepath"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

// membership is what a host that follows a fleet has from it, and from its own files. It is immutable.
type membership struct {
	state    *agent.State
	own      *config.Config
	material pki.Material
	dir      statedir.Dir
	gate     *agent.Gate // the same for as long as the host follows a fleet
}

// readMembership returns nil for a host that follows no fleet. running is that of a daemon which reloads, or nil.
func (l *loaded) readMembership(path string, m pki.Material, running *membership) (*membership, error) {
	cfg := l.file.Config
	if cfg.Fleet.Policy == "" {
		return nil, nil
	}
	state, err := agent.NewState(cfg.Fleet, m.Certs)
	if err != nil {
		return nil, err
	}
	member := &membership{own: cfg, material: m, dir: l.state, gate: new(agent.Gate)}
	if info, err := os.Stat(path); member.dir == statedir.None && err == nil && info.IsDir() {
		member.dir = statedir.Dir(filepath.Join(path, "state")) // a member needs one, and its directory is its own
	}
	if member.state, err = state.Recall(member.dir); err != nil {
		l.warnings = append(l.warnings, "the fleet's last policy and certificate are forgotten: "+err.Error())
	}
	if running != nil {
		member.state, member.gate = member.state.Keep(running.state), running.gate
	}
	return member, nil
}

// apply lays what the fleet says over a host's own configuration and credentials. m may be nil.
func (m *membership) apply(cfg *config.Config, material pki.Material) (*config.Config, pki.Material) {
	if m == nil {
		return cfg, material
	}
	material.Admit = m.gate.Admit
	return m.state.Apply(cfg, material)
}

// loadToStart is load for a new process. A member first renews a certificate that has ended, and unless
// it takes over from a running daemon, it admits only lighthouses until it knows the newest policy.
func loadToStart(ctx context.Context, opts Options, blocklists config.FolderBlocklists) (*loaded, error) {
	l, err := load(opts.ConfigPath, nil, blocklists)
	if err != nil {
		if l, err = loadRenewed(ctx, opts, blocklists, err); err != nil {
			return nil, err
		}
	}
	if m := l.member; m != nil && !opts.Handover {
		m.gate.Close(m.state.Lighthouses(m.own, l.id))
	}
	return l, nil
}

// loadRenewed returns failure, unless the host is a member whose certificate has ended.
func loadRenewed(ctx context.Context, opts Options, blocklists config.FolderBlocklists, failure error) (*loaded, error) {
	l, _, err := read(opts.ConfigPath, nil)
	if err != nil || l.member == nil {
		return nil, failure
	}
	m := l.member
	renewed, err := m.state.RenewExpired(ctx, m.own, m.material, opts.Version)
	if err != nil {
		return nil, l.file.Locate(err)
	}
	if renewed == m.state {
		return nil, failure
	}
	m.state = renewed
	return load(opts.ConfigPath, m, blocklists)
}
