package daemon

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/agent"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

// membership is what a host that follows a fleet has from it, and from its own files. It is immutable.
type membership struct {
	state    *agent.State
	file     *config.File
	own      *config.Config // that file's, with the fleet's settings
	shared   sharedSettings
	material pki.Material
	dir      statedir.Dir
	gate     *agent.Gate // the same for as long as the host follows one fleet
	seen     *lastCerts
}

// leftFleet is what a host keeps of a fleet that its configuration no longer names. It is immutable.
type leftFleet struct {
	state *agent.State
	dir   statedir.Dir
}

func (f *leftFleet) warning() string {
	return "fleet.policy is missing, so this host no longer follows its fleet, whose last blocklist stays in force: " +
		"put fleet.yml back or run 'laneway join', or to leave the fleet, delete " + agent.StoredAt(f.dir) + " and restart"
}

// stillTrusted takes away the CAs that the fleet has retired or dropped. A host that had no others gets the fleet's last.
func (f *leftFleet) stillTrusted(own []cert.Certificate) []cert.Certificate {
	_, member := f.state.Policy.Apply(config.Default(), pki.Material{CAs: own})
	if kept := slices.DeleteFunc(slices.Clone(own), func(ca cert.Certificate) bool { return !pki.Among(member.CAs, ca) }); len(kept) > 0 {
		return kept
	}
	return member.CAs
}

// readFleet sets member or left, or neither.
func (l *loaded) readFleet(path string, m pki.Material, before memory) error {
	cfg, dir := l.file.Config, l.state
	if info, err := os.Stat(path); dir == statedir.None && err == nil && info.IsDir() {
		dir = statedir.Dir(filepath.Join(path, config.StateFolder)) // a member needs one, and its directory is its own
	}
	var others []statedir.Dir
	if cfg.State.Dir == "" {
		others = defaultStateDirs(path)
	}
	if cfg.Fleet.Policy == "" {
		l.readLeftFleet(agent.NewestOf(dir, others, m.Certs, func(s *agent.State) bool { return s.HasHadOneOf(m.CAs) }), m, before.fleet)
		return nil
	}
	state, err := agent.NewState(cfg.Fleet, m.Certs)
	if err != nil {
		return err
	}
	if state, err = state.Recall(agent.NewestOf(dir, others, m.Certs, state.SameFleet)); err != nil {
		l.warnings = append(l.warnings, "the fleet's last policy and certificate are forgotten: "+err.Error())
	}
	l.member = &membership{state: state.Keep(before.fleet), own: cfg, file: l.file, material: m, dir: dir, seen: &cmp.Or(before.history, new(history)).Certs}
	l.member.gate = before.gateFor(l.member.state)
	return nil
}

// defaultStateDirs lists those that this host may have had: under another -config, or before the machine had a place for them.
func defaultStateDirs(path string) []statedir.Dir {
	return append(statedir.Defaults(), statedir.Dir(filepath.Join(path, config.StateFolder)), statedir.Dir(filepath.Join(filepath.Dir(path), config.StateFolder)))
}

func (l *loaded) readLeftFleet(dir statedir.Dir, m pki.Material, state *agent.State) {
	if state == nil {
		var err error
		// Any user may test a configuration, and a daemon that cannot use its state directory says so elsewhere.
		if state, err = agent.Stored(dir); err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ENOTDIR) {
			l.warnings = append(l.warnings, "a fleet's last blocklist is forgotten: "+err.Error())
		}
	}
	// A host that has moved to another network has no use for it.
	if state != nil && state.HasHadOneOf(m.CAs) {
		l.left = &leftFleet{state, dir}
	}
}

// apply lays what the fleet says over a host's own configuration and credentials. m may be nil.
func (m *membership) apply(cfg *config.Config, material pki.Material) (*config.Config, pki.Material) {
	if m == nil {
		return cfg, material
	}
	guard := newRenewalGuard(cfg.PKI.Blocklist, m.state, m.seen)
	material.Admit, material.Blocked = func(p *pki.Peer) error { return cmp.Or(guard.admit(p), m.gate.Admit(p)) }, guard.blocked
	return m.state.Apply(cfg, material)
}

// comparedCAs is for comparing hosts. A member's own CAs are left out, since no push would make those like the others'. m may be nil.
func (m *membership) comparedCAs(id *pki.Identity) []cert.Certificate {
	return slices.DeleteFunc(id.CAs(), func(ca cert.Certificate) bool { return m != nil && !pki.Among(m.state.Policy.Trusted, ca) })
}

// trust likewise leaves out a member's own CAs and blocklist.
func (m *membership) trust(id *pki.Identity) pki.Trust {
	t := id.Trust()
	if m != nil {
		t.BlocklistDigest, t.BlocklistEntries = m.state.Policy.BlocklistDigest, len(m.state.Policy.Blocklist)
		t.AuthoritiesDigest = pki.DigestCAs(m.comparedCAs(id))
	}
	return t
}

// loadToStart is load for a new process. A member first renews a certificate that has ended.
func loadToStart(ctx context.Context, opts Options, before memory) (*loaded, error) {
	l, err := load(opts.ConfigPath, before)
	if err != nil {
		return loadRenewed(ctx, opts, before, err)
	}
	return l, nil
}

// loadRenewed returns failure, unless the host is a member whose certificate has ended.
func loadRenewed(ctx context.Context, opts Options, before memory, failure error) (*loaded, error) {
	l, _, err := read(opts.ConfigPath, before)
	if err != nil || l.member == nil {
		return nil, failure
	}
	m := l.member
	renewed, err := m.state.RenewExpired(ctx, m.own, m.material, agent.Options{Dir: m.dir, Version: opts.Version})
	if err != nil {
		return nil, l.file.Locate(err)
	}
	if renewed == m.state {
		return nil, failure
	}
	before.fleet = renewed
	return load(opts.ConfigPath, before)
}
