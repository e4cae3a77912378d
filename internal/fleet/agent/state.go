package agent

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/protocol"
	"laneway/internal/pki"
	"laneway/internal/statedir"
)

var stateFile = statedir.File{Name: "fleet", Version: 1}

// State is what a host has from its fleet. It is immutable.
type State struct {
	Policy *policy.Signed
	certs  []cert.Certificate // in use, lowest version first
	// configured is the PEM of the certificates in the host's own files. Renewed ones
	// stand in only for those, so that an operator can still install another by hand.
	configured string
}

// stored is a State on disk.
type stored struct {
	Policy      []byte `json:"policy"`
	Certificate string `json:"certificate"`
	Replaces    string `json:"replaces"`
}

// NewState returns the state in which a host joined, from its own files.
func NewState(c config.Fleet, certs []cert.Certificate) (*State, error) {
	pinned, err := policy.OpenPinned(c.Policy)
	if err != nil {
		return nil, fmt.Errorf("fleet.policy: %w", err)
	}
	certs = pki.ByVersion(certs)
	return &State{pinned, certs, pki.EncodeCerts(certs...)}, nil
}

// Recall adds what an agent has stored. With an error it returns s, and the host catches up as one with an empty disk does.
func (s *State) Recall(dir statedir.Dir) (*State, error) {
	data, err := dir.Read(stateFile)
	if errors.Is(err, fs.ErrNotExist) {
		return s, nil
	} else if err != nil {
		return s, err
	}
	var disk stored
	next := s
	if err = json.Unmarshal(data, &disk); err == nil {
		if disk.Replaces != s.configured {
			disk.Certificate = ""
		}
		next, err = s.updated(&protocol.Update{Policy: disk.Policy, Certificate: disk.Certificate})
	}
	if err != nil {
		return s, fmt.Errorf("%s: %w", dir.Path(stateFile), err)
	}
	return next, nil
}

// Keep adds what the running daemon has, which a full disk may lack. running may be nil, or of another fleet.
func (s *State) Keep(running *State) *State {
	if running == nil || running.Policy.Key != s.Policy.Key {
		return s
	}
	next := *s.withPolicy(running.Policy)
	if running.configured == s.configured {
		next.certs = running.certs
	}
	return &next
}

// store puts the state on disk, unless it is there.
func (s *State) store(dir statedir.Dir) error {
	data, err := json.Marshal(stored{s.Policy.Bytes, s.certificate(), s.configured})
	if err != nil {
		return err
	}
	if err := dir.Create(); err != nil {
		return err
	}
	if old, _ := dir.Read(stateFile); bytes.Equal(old, data) {
		return nil
	}
	return dir.Write(stateFile, data)
}

// Apply lays the state over a host's own configuration and credentials.
func (s *State) Apply(own *config.Config, m pki.Material) (*config.Config, pki.Material) {
	m.Certs = s.certs
	return s.Policy.Apply(own, m)
}

func (s *State) certificate() string { return pki.EncodeCerts(s.certs...) }

// withPolicy returns s itself unless p is newer.
func (s *State) withPolicy(p *policy.Signed) *State {
	if p.Serial <= s.Policy.Serial {
		return s
	}
	return &State{p, s.certs, s.configured}
}

// updated returns s itself if u brings nothing new.
func (s *State) updated(u *protocol.Update) (*State, error) {
	if u.Policy != nil {
		p, err := policy.Open(u.Policy, s.Policy.Key)
		if err != nil {
			return nil, err
		}
		s = s.withPolicy(p)
	}
	if u.Certificate == "" || u.Certificate == s.certificate() {
		return s, nil
	}
	certs, err := pki.ParseCerts([]byte(u.Certificate))
	if err != nil {
		return nil, fmt.Errorf("the new certificate: %w", err)
	}
	if slices.ContainsFunc(certs, func(c cert.Certificate) bool { return !bytes.Equal(c.PublicKey(), s.certs[0].PublicKey()) }) {
		return nil, errors.New("the new certificate is for another key")
	}
	return &State{s.Policy, certs, s.configured}, nil
}
