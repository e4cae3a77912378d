package api

import "net/netip"

// Uplink is one of the host's network interfaces.
type Uplink struct {
	Name  string       `json:"name"`
	Addrs []netip.Addr `json:"addrs"`
	Mbit  int          `json:"speed_mbit,omitempty"` // of its port, if the driver says
	Role  LinkRole     `json:"role"`
	Why   string       `json:"why,omitempty"` // why the role is not LinkUsed
	// Peers counts those that are sent to from it. SilentPeers counts those that answer only on other links.
	Peers       int `json:"peers"`
	SilentPeers int `json:"silent_peers"`
}

// LinkRole is how a link is used. Beside those below, it may be "backup", "unused" or "never".
type LinkRole string

// Some of the roles.
const (
	LinkUsed   LinkRole = "used"
	LinkBackup LinkRole = "backup"
	LinkDown   LinkRole = "down"
)

// Pair is one of the host's addresses and one of a peer's.
type Pair struct {
	Local  netip.Addr `json:"local"`
	Remote netip.Addr `json:"remote"`
	State  PairState  `json:"state"`
}

// PairState says whether a pair carries traffic, or why not.
type PairState string

// The states of a Pair.
const (
	PairUsed PairState = "in use"
	// PairSpare may be used at any time, and PairBackup only while no cheaper pair works.
	PairSpare  PairState = "spare"
	PairBackup PairState = "backup"
	PairSilent PairState = "no answer"
)

// Idle reports whether no peer uses l, or has tried to.
func (l Uplink) Idle() bool { return l.Peers == 0 && l.SilentPeers == 0 }
