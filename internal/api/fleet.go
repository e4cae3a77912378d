package api

import "net/netip"

// Fleet says how well a host follows its fleet's authority.
type Fleet struct {
	Serial    uint64    `json:"serial"` // of the policy in force
	Freshness Freshness `json:"freshness"`
	// LighthousesOnly says that the host admits no other new peer, and WaitsFor lists those that it has yet to compare policies with.
	LighthousesOnly bool         `json:"lighthouses_only,omitempty"`
	WaitsFor        []netip.Addr `json:"waits_for,omitempty"`
	// WaitsForAny is how many of those would do. It is absent if the host needs them all.
	WaitsForAny int `json:"waits_for_any,omitempty"`
	// AuthorityError says why the last request to the authority failed, and ShutOut that the authority refuses this host.
	AuthorityError string `json:"authority_error,omitempty"`
	ShutOut        bool   `json:"shut_out,omitempty"`
	// AuthorityWaits says that the authority answers, but cannot vouch for its database or use it.
	AuthorityWaits bool `json:"authority_waits,omitempty"`
	// UpdateError says why a newer policy or certificate is not in force, and StateError why those in force are not on disk.
	UpdateError string `json:"update_error,omitempty"`
	StateError  string `json:"state_error,omitempty"`
	// LedgerError says why a lighthouse cannot keep its copy of the authority's records.
	LedgerError string `json:"ledger_error,omitempty"`
	// Settings is absent if the shared rules have none for this host.
	Settings *FleetSettings `json:"settings,omitempty"`
}

// FleetSettings says what has become of the settings in a fleet's shared rules.
type FleetSettings struct {
	// State is trying, applied, refused or undone. Why is for the last two, under which Keys has the earlier settings.
	State string            `json:"state"`
	Why   string            `json:"why,omitempty"`
	Keys  map[string]string `json:"keys,omitempty"` // each value as YAML
	// Own and Unknown have the keys that are passed over: the host's own files have another value, or this program does not take them.
	Own     []string `json:"own,omitempty"`
	Unknown []string `json:"unknown,omitempty"`
	// StartError says why the daemon has started without those that are read only at a start.
	StartError string `json:"start_error,omitempty"`
}

// Freshness says what a host knows of its policy's age.
type Freshness string

// A host is starting until the authority or a lighthouse confirms its policy, or for 10 s.
const (
	Starting    Freshness = "starting"
	Unconfirmed Freshness = "unconfirmed"
	Confirmed   Freshness = "confirmed"
)
