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
	// kept has what other policies have blocked and this one does not, oldest first. A revocation is never undone, and
	// a host cannot tell an entry that has expired from one that a restored database has lost.
	kept []string
	// keptGrants are those that gossip's policies have lacked since the authority last confirmed one. The host cannot
	// tell those of machines that have been revoked from those that a restored database has lost.
	keptGrants policy.Grants
	// refused is a newer policy of which only the revocations are in force, or nil.
	refused *policy.Signed
	// listed is what the authority has told of the certificates that the host's own blocklist names.
	listed policy.Holders
	// directedGrants are those that lighthouses have given in their directions. They are not stored, as the host can ask again.
	directedGrants policy.Grants
	// blank says that the host has yet to catch up since it began with no stored state. It may have lost a policy that no other has.
	blank bool
	// tuning is nil only in a state that Decode has from an older program. Keep fills that in.
	tuning *tuning
}

// stored is a State on disk, or in an upgrade.
type stored struct {
	Policy      []byte         `json:"policy"`
	Certificate string         `json:"certificate"`
	Replaces    string         `json:"replaces"`
	Kept        []string       `json:"kept,omitempty"`
	KeptGrants  policy.Grants  `json:"kept_grants,omitempty"`
	Refused     []byte         `json:"refused,omitempty"`
	Blank       bool           `json:"blank,omitempty"`
	Listed      policy.Holders `json:"listed,omitempty"`
	Tuning      *tuning        `json:"settings,omitempty"`
}

// NewState returns the state in which a host joined, from its own files.
func NewState(c config.Fleet, certs []cert.Certificate) (*State, error) {
	pinned, err := policy.OpenPinned(c.Policy)
	if err != nil {
		return nil, fmt.Errorf("fleet.policy: %w", err)
	}
	certs = pki.ByVersion(certs)
	return (&State{Policy: pinned, certs: certs, configured: pki.EncodeCerts(certs...), blank: true}).startingWithWanted(), nil
}

// Encode returns what Decode reads.
func (s *State) Encode() []byte {
	to := stored{Policy: s.Policy.Bytes, Certificate: s.certificate(), Replaces: s.configured, Kept: s.kept, KeptGrants: s.keptGrants, Blank: s.blank, Listed: s.listed, Tuning: s.tuning}
	if p := s.newerRefused(); p != nil {
		to.Refused = p.Bytes
	}
	data, _ := json.Marshal(to) // it holds nothing that could fail
	return data
}

// Decode trusts the key that the policy itself names, so data must be the host's own.
func Decode(data []byte) (*State, error) {
	var from stored
	if err := json.Unmarshal(data, &from); err != nil {
		return nil, err
	}
	header, err := policy.ParseHeader(from.Policy)
	if err != nil {
		return nil, err
	}
	s := &State{configured: from.Replaces, blank: from.Blank, listed: from.Listed, keptGrants: from.KeptGrants, tuning: from.Tuning}
	if s.Policy, err = policy.Open(from.Policy, header.Key); err != nil {
		return nil, err
	}
	if from.Certificate != "" {
		if s.certs, err = pki.ParseCerts([]byte(from.Certificate)); err != nil {
			return nil, err
		}
	}
	if from.Refused != nil {
		if s.refused, err = policy.Open(from.Refused, header.Key); err != nil {
			return nil, err
		}
	}
	return s.revoking(from.Kept), nil
}

// Stored returns what an agent has stored, of whichever fleet, or nil.
func Stored(dir statedir.Dir) (*State, error) {
	data, err := dir.Read(stateFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	s, err := Decode(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", StoredAt(dir), err)
	}
	return s, nil
}

// NewestOf returns own, unless one of the others has a newer policy for the host that has certs.
// It passes over the states that are not of its fleet, since each fleet has serials of its own.
func NewestOf(own statedir.Dir, others []statedir.Dir, certs []cert.Certificate, ofItsFleet func(*State) bool) statedir.Dir {
	newest, serial := own, uint64(0)
	for i, dir := range append([]statedir.Dir{own}, others...) {
		if i > 0 && dir == own {
			continue
		}
		// Whoever goes on to read it tells of an error.
		if s, _ := Stored(dir); s != nil && ofItsFleet(s) && s.Policy.Serial > serial && (dir == own || slices.ContainsFunc(certs, s.hasKeyOf)) {
			newest, serial = dir, s.Policy.Serial
		}
	}
	return newest
}

func (s *State) hasKeyOf(c cert.Certificate) bool {
	return len(s.certs) > 0 && bytes.Equal(c.PublicKey(), s.certs[0].PublicKey())
}

// StoredAt returns the path of the file that Stored reads.
func StoredAt(dir statedir.Dir) string { return dir.Path(stateFile) }

// Recall adds what an agent has stored. With an error it returns s, and the host catches up as one with an empty disk does.
func (s *State) Recall(dir statedir.Dir) (*State, error) {
	disk, err := Stored(dir)
	if disk != nil && !s.SameFleet(disk) {
		err = fmt.Errorf("%s: the policy is another fleet's", StoredAt(dir))
	}
	return s.Keep(disk), err
}

// SameFleet is false if other is nil.
func (s *State) SameFleet(other *State) bool { return other != nil && other.Policy.Key == s.Policy.Key }

// HasHadOneOf reports whether one of some CAs is or was the fleet's own.
func (s *State) HasHadOneOf(cas []cert.Certificate) bool {
	return slices.ContainsFunc(cas, func(ca cert.Certificate) bool { return slices.Contains(s.Policy.Lineage, pki.Fingerprint(ca)) })
}

// Keep adds what the host had before, which may be nil, or of another fleet.
func (s *State) Keep(before *State) *State {
	if !s.SameFleet(before) {
		return s
	}
	if s = s.withPolicy(before.Policy).revoking(before.kept); before.newerRefused() != nil {
		s = s.withRevocationsOf(before.refused)
	}
	next := *s.withListed(before.listed)
	next.blank, next.keptGrants = s.blank && before.blank, next.Policy.Grants.Missing(s.keptGrants, before.keptGrants)
	if before.configured == s.configured {
		next.certs = before.certs
	}
	if before.tuning == nil {
		return next.startingWithWanted()
	}
	return next.tuned(before.tuning.reread())
}

// IsStored reports whether the disk has this very state.
func (s *State) IsStored(dir statedir.Dir) bool {
	data, _ := dir.Read(stateFile)
	return bytes.Equal(data, s.Encode())
}

// store puts the state on disk, unless it is there.
func (s *State) store(dir statedir.Dir) error {
	if err := dir.Create(); err != nil {
		return err
	}
	if s.IsStored(dir) {
		return nil
	}
	return dir.Write(stateFile, s.Encode())
}

// Apply lays the state over a host's own configuration and credentials.
func (s *State) Apply(own *config.Config, m pki.Material) (*config.Config, pki.Material) {
	m.Certs, m.Revoked = s.certs, s.kept
	cfg, m := s.Policy.Apply(own, m)
	m.Expelled = s.expelsOrRenews(own.PKI.Blocklist)
	cfg.PKI.DisconnectInvalid = true // no policy blocks a certificate that has ended, and its address may be leased again
	return cfg, m
}

func (s *State) certificate() string { return pki.EncodeCerts(s.certs...) }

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
	if slices.ContainsFunc(certs, func(c cert.Certificate) bool { return !s.hasKeyOf(c) }) {
		return nil, errors.New("the new certificate is for another key")
	}
	next := *s
	next.certs = certs
	return &next, nil
}
