// Package api is the daemon's local interface: JSON over HTTP on a Unix socket
// that only its owner can open. The types here are what --json prints, so
// fields are added but never renamed.
//
// Names and reasons can come from peers' certificates. They are passed on as
// they are, and whoever shows them escapes them.
package api

import (
	"net/netip"
	"path"
	"slices"
	"time"
)

// Status is one consistent view of a daemon. Its lists are never null.
type Status struct {
	Host   Host      `json:"host"`
	Health []Finding `json:"health"` // current problems only
	Peers  []Peer    `json:"peers"`  // by name, with numbers in their natural order
	// Pending lists the handshakes that this host began and nobody has answered, until a minute after they time out.
	Pending []Pending `json:"pending"`
	// Trunks lists those that have a crowd.
	Trunks []Trunk `json:"trunks"`
	// SiteCaps has those in force that this host shares.
	SiteCaps []SiteCap `json:"site_caps,omitempty"`
	// Classes is there if the host has traffic.classes.
	Classes []Class `json:"classes,omitempty"`
	Totals  Totals  `json:"totals"`
	// Drops counts discarded packets since the start, with every reason present.
	Drops map[string]uint64 `json:"drops"`
	// Counters holds the other running totals, such as handshakes and failovers.
	Counters map[string]uint64 `json:"counters"`
	// Tables holds the number of entries in every table.
	Tables map[string]int `json:"tables"`
	// Overflows has a row for every table that can be full.
	Overflows []Overflow `json:"overflows"`
	Process   Process    `json:"process"`
	// Sample is there if the query asked for one.
	Sample *Sample `json:"sample,omitempty"`
}

// Overflow counts the entries that a table has refused or evicted since the start.
type Overflow struct {
	Table string `json:"table"`
	Count uint64 `json:"count"`
	// Full says that it has happened in the last minute, and Effect what that costs.
	Full   bool   `json:"full"`
	Effect string `json:"effect"`
}

// Host describes the daemon's own end.
type Host struct {
	Name         string         `json:"name"`
	Version      string         `json:"version"`
	Networks     []netip.Prefix `json:"networks"`
	Device       string         `json:"device"` // empty under tun.disabled or userspace.enabled
	Userspace    bool           `json:"userspace,omitempty"`
	MTU          int            `json:"mtu"`
	Listen       netip.AddrPort `json:"listen"`
	LanePorts    int            `json:"lane_ports"`
	LaneCount    int            `json:"lane_count"`
	LaneOpen     string         `json:"lane_open"`
	Cipher       string         `json:"cipher"`
	Links        []Uplink       `json:"links"`
	Offloads     []Offload      `json:"offloads"`
	ReadBuffer   int            `json:"read_buffer"` // bytes that the kernel granted each socket
	WriteBuffer  int            `json:"write_buffer"`
	AmLighthouse bool           `json:"am_lighthouse"`
	AmRelay      bool           `json:"am_relay"`
	Punches      bool           `json:"punches"` // punchy.punch and punchy.respond are both set
	Lighthouses  []Lighthouse   `json:"lighthouses"`
	NAT          NAT            `json:"nat"`
	// Certificate is the one that starts handshakes. Of two, NotAfter is the earlier.
	Certificate   Certificate `json:"certificate"`
	NewestVersion int         `json:"newest_certificate_version"`
	RulesHash     uint32      `json:"firewall_rules_hash"` // equal on hosts with equal rules
	Time          time.Time   `json:"time"`
	UptimeSeconds float64     `json:"uptime_seconds"`
	// ReloadError says why the last reload was refused, until one succeeds.
	ReloadError string `json:"reload_error,omitempty"`
	// NeedRestart lists the changed keys that only a restart will apply.
	NeedRestart []string `json:"need_restart,omitempty"`
	// NotInForce lists what the kernel or a listener turned down at the start or the last reload.
	NotInForce []string `json:"not_in_force,omitempty"`
	// RouteMTU is the largest of MTU and those in tun.routes and tun.unsafe_routes.
	RouteMTU int `json:"route_mtu,omitempty"`
	// Distrusted says why a peer with this host's CAs and blocklist would refuse its certificate.
	Distrusted string `json:"distrusted,omitempty"`
	// AuthoritiesEnd is when the last of the CAs in pki.ca expires.
	AuthoritiesEnd time.Time `json:"authorities_end"`
	// AuthoritiesIssued is the mean of their starts, so it rises when a new CA is added, and again when the old one goes.
	AuthoritiesIssued time.Time `json:"authorities_issued"`
	// IssuerEnd is when the CA of this host's certificate expires, or zero if pki.ca lacks it.
	IssuerEnd time.Time `json:"issuer_end,omitzero"`
	// The digests are equal on hosts that have the same blocklist, and the same CAs. In a fleet, only its own count, here and in AuthoritiesIssued.
	BlocklistDigest   string `json:"blocklist_digest"`
	AuthoritiesDigest string `json:"authorities_digest"`
	BlocklistEntries  int    `json:"blocklist_entries"`
	Load              Load   `json:"load"`
	// Fleet is there if the host follows one.
	Fleet *Fleet `json:"fleet,omitempty"`
}

// Offload is one of the data path's uses of the kernel.
type Offload struct {
	Key     string `json:"key"`     // its switch in the configuration
	Allowed bool   `json:"allowed"` // the switch is on
	On      bool   `json:"on"`
	Why     string `json:"why,omitempty"` // why it is allowed but not on
}

// Pending is an unanswered handshake.
type Pending struct {
	Addr       netip.Addr       `json:"addr"`
	AgeSeconds float64          `json:"age_seconds"`
	Attempts   int              `json:"attempts"`
	Remotes    []netip.AddrPort `json:"remotes,omitempty"`
	Relays     []netip.Addr     `json:"relays,omitempty"`
	Failed     bool             `json:"failed"`               // one has timed out in the last minute
	LastError  string           `json:"last_error,omitempty"` // why the latest reply was refused
	// Forbidden says why this host sends nothing to the first of Remotes, if it sends to none.
	Forbidden string `json:"forbidden,omitempty"`
	// PeerNAT is the kind that the host has named through a lighthouse, if it has answered there. Refused says that it does not accept our certificate.
	PeerNAT string `json:"peer_nat,omitempty"`
	Refused bool   `json:"refused,omitempty"`
}

// Lighthouse is one entry of lighthouse.hosts, on a host that is not a lighthouse itself.
type Lighthouse struct {
	Addr      netip.Addr `json:"addr"`
	Connected bool       `json:"connected"`
	// Uncalled is set while a host that sends no updates has no tunnel to it, and has not lately tried for one.
	Uncalled bool `json:"uncalled,omitempty"`
}

// Certificate summarises a host certificate.
type Certificate struct {
	Version     int       `json:"version"`
	Fingerprint string    `json:"fingerprint"`
	Groups      []string  `json:"groups,omitempty"`
	NotBefore   time.Time `json:"not_before"`
	NotAfter    time.Time `json:"not_after"`
}

// Software says what a peer runs.
type Software string

// A peer counts as Nebula unless it took up lanes in the handshake.
const (
	Laneway Software = "laneway"
	Nebula  Software = "stock"
)

// Peer is a host with which there is a tunnel.
type Peer struct {
	Name        string       `json:"name"`
	Addrs       []netip.Addr `json:"addrs"`
	Software    Software     `json:"software"`
	Version     string       `json:"version,omitempty"` // as a Laneway peer states it
	Lighthouse  bool         `json:"lighthouse"`
	Class       string       `json:"class,omitempty"` // by the first rule that covers all its traffic
	Relay       netip.Addr   `json:"relay,omitzero"`  // the relay's overlay address; absent when direct
	TCP         TCP          `json:"tcp,omitempty"`
	Certificate Certificate  `json:"certificate"`
	Tunnels     int          `json:"tunnels"` // above 1 only while one replaces another
	LocalIndex  uint32       `json:"local_index"`
	RemoteIndex uint32       `json:"remote_index"`
	AgeSeconds  float64      `json:"age_seconds"`   // since the base handshake
	HeardAgo    float64      `json:"heard_seconds"` // since the last authentic packet
	Silent      bool         `json:"silent"`        // a liveness test is overdue
	// Dropping is the reason, a key of Status.Drops, for which this host has lately dropped all the peer's data.
	Dropping string `json:"dropping,omitempty"`
	Traffic
	RTTMillis   float64 `json:"rtt_ms"`             // 0 until measured
	PathMTU     int     `json:"path_mtu,omitempty"` // only if narrower than the device's
	FullCap     float64 `json:"full_cap,omitempty"` // bit/s of a rate cap that is holding up what we send
	LanesWanted int     `json:"lanes_wanted"`       // the number that both hosts agree on, open or not
	WhyNoLanes  string  `json:"why_no_lanes,omitempty"`
	Base        Lane    `json:"base"`
	Lanes       []Lane  `json:"lanes"` // beside the base
	Pairs       []Pair  `json:"pairs"`
	Moves       []Move  `json:"moves"` // oldest first

	TxPackets uint64 `json:"tx_packets"`
	RxPackets uint64 `json:"rx_packets"`
	// TxLost and RxLost count the datagrams lost on all the paths that the tunnel has used. Nebula does not report TxLost.
	TxLost uint64 `json:"tx_lost"`
	RxLost uint64 `json:"rx_lost"`
	// TxUnconfirmed counts those that a Laneway peer could not report, as in an outage. They may or may not have arrived.
	TxUnconfirmed uint64 `json:"tx_unconfirmed"`
	// TxLoss and RxLoss are the shares, from 0 to 1, that were lost in a typical second of the last few.
	TxLoss float64 `json:"tx_loss"`
	RxLoss float64 `json:"rx_loss"`
	// These say that the share is of traffic so light that seconds can pass between its losses. It then covers a longer time.
	TxLossLight bool `json:"tx_loss_light,omitempty"`
	RxLossLight bool `json:"rx_loss_light,omitempty"`
	// These say that the last second to be measured had losses.
	TxLosing bool `json:"tx_losing,omitempty"`
	RxLosing bool `json:"rx_losing,omitempty"`
	// These say when a Laneway peer's shares were measured, unless they are 0.
	TxLossAge Age `json:"tx_loss_age,omitzero"`
	RxLossAge Age `json:"rx_loss_age,omitzero"`
	// TxShare and RxShare are what a trunk's budget allows each way, while it has a crowd.
	TxShare float64 `json:"tx_share_bits_per_second,omitempty"`
	RxShare float64 `json:"rx_share_bits_per_second,omitempty"`
	// Bottlenecks counts the separate ones that the full lanes meet, and RxBottlenecks those of the peer's. Several that come and go count as 0.
	Bottlenecks   int `json:"bottlenecks"`
	RxBottlenecks int `json:"rx_bottlenecks"`
	// Equal, full paths look like one. So the true counts are known only to lie between those and these.
	MaxBottlenecks   int `json:"bottlenecks_max"`
	RxMaxBottlenecks int `json:"rx_bottlenecks_max"`
	// Condition is what a busy Laneway peer has lately said of itself.
	Condition Condition `json:"condition,omitzero"`
	// Forbidden says why this host sends nothing to the peer's address, if it does not.
	Forbidden string `json:"forbidden,omitempty"`
	// Duplicate is there if several machines have used the peer's overlay address in the last five minutes.
	Duplicate *Duplicate `json:"duplicate,omitempty"`
	// Problem is the check of the finding in Status.Health that covers this peer, if any.
	Problem string `json:"problem,omitempty"`
	// Verdict says what limits the traffic with this peer. It needs a query for one peer, with a sample.
	Verdict []Finding `json:"verdict,omitempty"`
}

// Age says how many seconds ago a measurement began and ended.
type Age struct {
	From float64 `json:"from_seconds"`
	To   float64 `json:"to_seconds"`
}

// Duplicate describes machines that take one tunnel from each other in turn.
type Duplicate struct {
	Remotes    []string `json:"remotes"`     // underlay addresses, or "a relay"
	AgoSeconds float64  `json:"ago_seconds"` // since the last turn
}

// Matches reports whether the peer's name fits a shell pattern, or it has that address, or one in that network.
func (p Peer) Matches(pattern string) bool {
	named, _ := path.Match(pattern, p.Name)
	network, _ := netip.ParsePrefix(pattern)
	addr, _ := netip.ParseAddr(pattern)
	return named || slices.ContainsFunc(p.Addrs, func(a netip.Addr) bool { return a == addr || network.Contains(a) })
}

// LanesUp counts the lanes beside the base that can carry flows.
func (p Peer) LanesUp() int {
	up := 0
	for _, lane := range p.Lanes {
		if lane.State == LaneUp {
			up++
		}
	}
	return up
}

// Traffic is what was sent to a peer (Tx) and received from it (Rx).
type Traffic struct {
	TxBytes uint64  `json:"tx_bytes"`
	RxBytes uint64  `json:"rx_bytes"`
	TxRate  float64 `json:"tx_bits_per_second"`
	RxRate  float64 `json:"rx_bits_per_second"`
}

// LaneState says whether a lane can carry flows.
type LaneState string

// The states of a lane.
const (
	LaneUp      LaneState = "up"
	LaneOpening LaneState = "opening"
	LaneDown    LaneState = "down"
	// LaneIdle has been unused for so long that a NAT may have forgotten it. It is probed before a flow takes it.
	LaneIdle LaneState = "idle"
)

// Lane is one session with a peer. The base is number 0.
type Lane struct {
	Number    int            `json:"number"`
	State     LaneState      `json:"state"`
	Local     netip.Addr     `json:"local,omitzero"`
	LocalPort uint16         `json:"local_port"`
	Remote    netip.AddrPort `json:"remote"`
	Traffic
	RTTMillis   float64 `json:"rtt_ms"`
	QueueMillis float64 `json:"queue_ms"`           // delay above the path's least
	Loss        float64 `json:"loss"`               // of what we sent, from 0 to 1
	Flows       int     `json:"flows"`              // heavy ones that we send
	Full        bool    `json:"full"`               // the path that we send on is at its limit
	RxFlows     int     `json:"rx_flows,omitempty"` // heavy ones that the peer sends
	RxFull      bool    `json:"rx_full"`
	RxLoss      float64 `json:"rx_loss"` // of what the peer sent
	TxLost      uint64  `json:"tx_lost"` // datagrams, since the lane opened
	RxLost      uint64  `json:"rx_lost"`
	// These say that a transfer or its path is too new to tell whether the path is full.
	FullUnknown   bool `json:"full_unknown,omitempty"`
	RxFullUnknown bool `json:"rx_full_unknown,omitempty"`
	// ECNFault is why ECN is off on the path that we send on: marked, bleached, remarked or unconfirmed.
	ECNFault string `json:"ecn_fault,omitempty"`
	// WindowBytes is how much of our transfers may be in flight, and WindowRate the bits a second that the peer has lately acknowledged.
	WindowBytes int     `json:"window_bytes,omitempty"`
	WindowRate  float64 `json:"window_bits_per_second,omitempty"`
	// TxRepaired counts the datagrams sent in place of lost ones.
	TxRepaired uint64 `json:"tx_repaired,omitempty"`
}

// Move records a lane's change of port pair, or flows' change of lane.
type Move struct {
	Time   time.Time `json:"time"`
	Lane   int       `json:"lane"`
	From   string    `json:"from"`
	To     string    `json:"to"`
	Reason string    `json:"reason"`
}

// Totals is the data carried for all peers since the start.
type Totals struct {
	TxPackets uint64 `json:"tx_packets"`
	RxPackets uint64 `json:"rx_packets"`
	TxBytes   uint64 `json:"tx_bytes"`
	RxBytes   uint64 `json:"rx_bytes"`
}

// Process is what the daemon holds of the machine.
type Process struct {
	PID         int    `json:"pid"`
	Goroutines  int    `json:"goroutines"`
	Descriptors int    `json:"descriptors"`
	HeapBytes   uint64 `json:"heap_bytes"` // includes garbage unless Query.Collect was set
}
