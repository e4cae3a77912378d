// Package policy is the document that a fleet's authority signs and its hosts obey: whom they trust,
// where the lighthouses are, and which firewall rules they share. Since the signature is what counts,
// a host may take it from anyone.
package policy

import (
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/pki"
)

// Policy is the document. It travels as JSON, so fields are added but never renamed,
// and one that an older host must not overlook takes a new format number.
type Policy struct {
	Authorities []config.HostPort `json:"authorities"`
	CAs         string            `json:"cas"` // the trusted ones, as PEM
	// Lineage has the fingerprint of each CA that the fleet has had for its own. Those that CAs lacks are retired.
	Lineage   []string `json:"lineage"`
	Blocklist []string `json:"blocklist"` // sorted
	Rules     Rules    `json:"rules"`

	Revocations Revocations `json:"revocations,omitzero"`
	Expelled    []Expulsion `json:"expelled,omitempty"`
	// Successors has the keys, in hex, of the sound hosts that have an expelled one's name or address.
	Successors []string `json:"successors,omitempty"`
	// RevokedLighthouses are those in the rules for which no host waits.
	RevokedLighthouses []netip.Addr `json:"revoked_lighthouses,omitempty"`
	Quorum             Quorum       `json:"quorum,omitempty"`
	Dropped            Drops        `json:"dropped,omitempty"`
	// Added says when each CA of somebody else's came to be trusted, if that was after the fleet began.
	Added  map[string]time.Time `json:"added,omitempty"`
	Grants Grants               `json:"grants,omitempty"`
	// EphemeralGrants are by key, in hex, since such a host's name and address go to others. Only an authority reads them, to tell a
	// change of groups that it has lost from a revocation. Hosts need none, as all such a host's certificates are on record.
	EphemeralGrants map[string]Grant `json:"ephemeral_grants,omitempty"`
	Sharing         Sharing          `json:"sharing,omitzero"`
	Boosts          []config.Boost   `json:"boosts,omitempty"`
	// Directions is what OpenDirections reads. A policy from 0.2.0 has none.
	Directions []byte `json:"directions,omitempty"`
	// LighthouseDirections take their place at each lighthouse that has a grant.
	LighthouseDirections map[netip.Addr][]byte `json:"lighthouse_directions,omitempty"`
}

// Drops says, by fingerprint, when the fleet stopped trusting each of some CAs of somebody else's.
type Drops map[string]time.Time

// Blocks reports whether the blocklist has a certificate. A P-256 signature has a twin, and so two fingerprints.
func (p *Policy) Blocks(c cert.Certificate) bool {
	twin, _ := cert.CalculateAlternateFingerprint(c) // none for another curve
	_, listed := slices.BinarySearch(p.Blocklist, pki.Fingerprint(c))
	_, twinListed := slices.BinarySearch(p.Blocklist, twin)
	return listed || twinListed
}

// Rules is the part that the operator writes.
type Rules struct {
	Text        string        `json:"text"` // as it was written. Hosts read the other fields
	Changed     time.Time     `json:"changed"`
	Cipher      config.Cipher `json:"cipher"` // for the configuration of a host that joins
	Lighthouses []Lighthouse  `json:"lighthouses"`
	Relays      []netip.Addr  `json:"relays"`
	// TCP says where hosts with no UDP connect to some of those.
	TCP      []Lighthouse `json:"tcp,omitempty"`
	Firewall []GroupRules `json:"firewall"`
	// Identities are for the authorities alone.
	Identities []config.Identity `json:"identities,omitempty"`
	// Settings has those for all hosts first.
	Settings []GroupSettings  `json:"settings,omitempty"`
	Trunks   []config.SiteCap `json:"trunks,omitempty"`
}

// IsLighthouse reports whether the rules make a lighthouse of the host at an overlay address.
func (r *Rules) IsLighthouse(addr netip.Addr) bool {
	return slices.ContainsFunc(r.Lighthouses, func(l Lighthouse) bool { return l.Addr == addr })
}

// Lighthouse says where one is.
type Lighthouse struct {
	Addr    netip.Addr        `json:"addr"`
	Remotes []config.HostPort `json:"remotes"` // never empty
}

// GroupRules are the firewall rules of the hosts in a group, or of all hosts if Group is empty.
type GroupRules struct {
	Group    string `json:"group,omitempty"`
	Inbound  []Rule `json:"inbound,omitempty"`
	Outbound []Rule `json:"outbound,omitempty"`
}

// Rule is config.Rule with its names on the wire. Each converts to the other, so the compiler keeps them alike.
type Rule struct {
	Proto     config.Proto     `json:"proto"`
	Ports     config.PortRange `json:"ports,omitzero"`
	Fragment  bool             `json:"fragment,omitempty"`
	Host      string           `json:"host,omitempty"`
	Groups    []string         `json:"groups,omitempty"`
	CIDR      netip.Prefix     `json:"cidr,omitzero"`
	LocalCIDR netip.Prefix     `json:"local_cidr,omitzero"`
	AnyLocal  bool             `json:"any_local,omitempty"`
	CAName    string           `json:"ca_name,omitempty"`
	CASha     string           `json:"ca_sha,omitempty"`
}
