// Package config reads a Nebula-compatible YAML configuration into one validated struct.
//
// Nothing outside this package looks a setting up by name. A Config is not changed after
// Load returns it: a reload makes a new one.
package config

import (
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"time"
)

// Config is the whole configuration, with defaults filled in and legacy keys folded into their successors.
type Config struct {
	PKI             PKI
	StaticHosts     []StaticHost // static_host_map, sorted by Addr
	StaticMap       StaticMap
	Lighthouse      Lighthouse
	Listen          Listen
	Routines        int // 0 when unset: the daemon then sizes itself to the machine
	Punchy          Punchy
	Cipher          Cipher
	PreferredRanges []netip.Prefix
	Relay           Relay
	Tun             Tun
	Userspace       Userspace
	Handshakes      Handshakes
	Timers          Timers
	Tunnels         Tunnels
	Firewall        Firewall
	Logging         Logging
	Stats           Stats
	Lanes           Lanes
	Traffic         Traffic
	Control         Control
	LocalAPI        LocalAPI
	State           State
	Fleet           Fleet

	UntilRestart UntilRestart // which no file sets
	SiteCaps     SiteCaps     // nor these
}

// PKI names this host's credentials. CA, Cert and Key each hold a path or inline PEM.
type PKI struct {
	CA, Cert, Key     string
	Blocklist         []string // lower-case hex fingerprints
	DisconnectInvalid bool
	InitiatingVersion int // 1 or 2; 0 means the lowest version held
}

// HostPort is an underlay address as written. Host is an IP address, without brackets, or a name.
type HostPort struct {
	Host string
	Port uint16
}

// AddrPort returns the address, or false if Host is a name that needs resolving.
func (h HostPort) AddrPort() (netip.AddrPort, bool) {
	addr, err := netip.ParseAddr(h.Host)
	return netip.AddrPortFrom(addr.Unmap(), h.Port), err == nil
}

func (h HostPort) String() string { return net.JoinHostPort(h.Host, strconv.Itoa(int(h.Port))) }

// StaticHost gives the fixed underlay addresses of one overlay address.
type StaticHost struct {
	Addr    netip.Addr
	Remotes []HostPort
}

// StaticMap governs how the names in StaticHosts are resolved.
type StaticMap struct {
	Cadence       time.Duration
	LookupTimeout time.Duration
	Network       string // "ip4", "ip6" or "ip", as net.Resolver takes it
}

// Lighthouse configures discovery, as a client and as a server.
type Lighthouse struct {
	AmLighthouse      bool
	Hosts             []netip.Addr
	Interval          time.Duration // 0 stops updates
	ServeDNS          bool
	DNS               HostPort // an empty Host means every address
	DNSSuffix         string   // a domain in which the names resolve too, or empty
	RemoteAllow       RemoteAllowList
	LocalAllow        LocalAllowList
	AdvertiseAddrs    []HostPort // port 0 means the listen port
	CalculatedRemotes []CalculatedRemote
	// AlsoClient has a lighthouse use its Hosts as any host does. No file sets it: a fleet does, for one that its rules do not name.
	AlsoClient bool
}

// IsClient reports whether the host queries its Hosts, and reports to them.
func (l *Lighthouse) IsClient() bool { return !l.AmLighthouse || l.AlsoClient }

// CalculatedRemote guesses an underlay address for the overlay addresses in Overlay: the prefix bits
// of Mask, then the remaining bits of the overlay address. Overlay and Mask are of one family.
type CalculatedRemote struct {
	Overlay netip.Prefix
	Mask    netip.Prefix
	Port    uint16
}

// Listen configures the underlay socket.
type Listen struct {
	Host            string // an IP address without brackets, or a name; "::" is dual stack
	Port            uint16 // 0 lets the kernel choose
	ReadBuffer      int    // bytes; 0 when unset
	WriteBuffer     int    // bytes; 0 when unset
	SendRecvError   RecvErrorPolicy
	AcceptRecvError RecvErrorPolicy
	SoMark          uint32
	GSO, GRO        bool // listen.udp_offloads is folded in
	ECN             bool
	DSCP            DSCP
	RateCaps        []RateCap
}

// RecvErrorPolicy says with whom recv_error messages are exchanged.
type RecvErrorPolicy uint8

// The values of listen.send_recv_error and listen.accept_recv_error.
const (
	RecvErrorAlways RecvErrorPolicy = iota
	RecvErrorNever
	RecvErrorPrivate
)

// Allow reports whether the policy covers an underlay address.
func (p RecvErrorPolicy) Allow(remote netip.Addr) bool {
	return p == RecvErrorAlways || p == RecvErrorPrivate && remote.Unmap().IsPrivate()
}

// Punchy configures NAT hole punching.
type Punchy struct {
	Punch            bool
	Respond          bool
	Delay            time.Duration
	RespondDelay     time.Duration
	TargetAllRemotes bool
}

// Cipher names the AEAD, which every host of a network must share.
type Cipher string

// The values of cipher.
const (
	CipherAES        Cipher = "aes"
	CipherChaChaPoly Cipher = "chachapoly"
)

// Relay configures relaying. On a relay, Relays is empty and UseRelays is false.
type Relay struct {
	Relays    []netip.Addr
	AmRelay   bool
	UseRelays bool
	// TCPListen is where hosts with no UDP may connect, or empty. TCPRemotes is where this host may, by overlay address.
	TCPListen  string
	TCPRemotes map[netip.Addr][]HostPort
}

// Tun configures the overlay device.
type Tun struct {
	Disabled                   bool
	Dev                        string // empty lets the kernel choose
	MTU                        int
	TxQueue                    int // 0 when unset
	DropMulticast              bool
	Routes                     []Route
	UnsafeRoutes               []UnsafeRoute // in file order: of equal prefixes, the last wins
	UseSystemRouteTable        bool
	SystemRouteTableBufferSize int
	TSO, USO                   bool // tun.use_offloads is folded in
	// TunnelGSO takes a third or more off the CPU of what VXLAN or Geneve sends through the device. It is off because the device then
	// has a header that older builds cannot read, so they cannot take it over. Turn it on where containers send so. See journal/tunnel-gso.md.
	TunnelGSO bool
	Steering  bool // choose each packet's queue with an eBPF program
}

// Route gives part of the overlay its own MTU.
type Route struct {
	Prefix netip.Prefix
	MTU    int
}

// UnsafeRoute sends a network outside the overlay through gateways inside it.
type UnsafeRoute struct {
	Prefix  netip.Prefix // masked
	Via     []Gateway    // never empty
	MTU     int          // 0 means Tun.MTU
	Metric  int
	Install bool
}

// Gateway is one next hop of an UnsafeRoute.
type Gateway struct {
	Addr   netip.Addr
	Weight int // at least 1
}

// Handshakes paces the base handshake.
type Handshakes struct {
	TryInterval time.Duration
	Retries     int
}

// Timers paces the liveness checks.
type Timers struct {
	ConnectionAlive time.Duration
	PendingDeletion time.Duration
	RequeryWait     time.Duration
}

// Tunnels governs idle tunnels.
type Tunnels struct {
	DropInactive      bool
	InactivityTimeout time.Duration
}

// LevelTrace is the level below slog.LevelDebug.
const LevelTrace = slog.LevelDebug - 4

// Logging configures the log.
type Logging struct {
	Level            slog.Level
	JSON             bool
	DisableTimestamp bool
	TimestampFormat  string // a Go layout; empty means RFC 3339
}

// StatsType names a metrics exporter.
type StatsType string

// The values of stats.type.
const (
	StatsNone       StatsType = "none"
	StatsGraphite   StatsType = "graphite"
	StatsPrometheus StatsType = "prometheus"
)

// Stats configures the metrics exporter.
type Stats struct {
	Type     StatsType
	Interval time.Duration

	Host, Protocol, Prefix             string // Graphite
	Listen, Path, Namespace, Subsystem string // Prometheus

	MessageMetrics    bool
	LighthouseMetrics bool
	Peers             []string // those that get series of their own: name patterns, addresses or networks
}

// MaxLanes is the largest lanes.count.
const MaxLanes = 64

// Lanes configures the extra sessions beside each base tunnel.
type Lanes struct {
	Count    int  // 0 turns lanes off; 8 when unset
	CountSet bool // the file sets lanes.count; otherwise lanes on demand may reach MaxLanes
	Open     LaneOpen
	Ports    PortRange // local ports; the zero value lets the kernel choose
	// Windows gives each lane a window and repairs its losses. At 0.1% loss, transfers then fill 90% of their paths in place of 20%.
	// Turned off at either end, it leaves each transfer to its own TCP's congestion control. See journal/repair.md.
	Windows bool
	// Stripe spreads each TCP transfer over all lanes while there are fewer transfers than paths, so one connection fills eight paths in place of one.
	// It is off because a flow then no longer keeps to one lane, and it costs CPU. Turn it on at the sender where single connections are the limit. See journal/striping.md.
	Stripe bool
	// EarlyAck acknowledges a TCP transfer as the daemon reads it. On a long path one connection is then several times as fast with Linux's default buffers, and short files take a third less time.
	// It is off because a crash of the daemon then resets such connections, and TCP's own figures mislead. Turn it on at both ends where round trips exceed 10 ms. See journal/early-ack.md.
	EarlyAck bool
	GiveWay  bool // has no effect, as Windows keep the queues short without it
	Links    Links
	NAT      NAT
}

// NAT bounds what this host asks of a NAT that it is behind.
type NAT struct {
	Sessions int // the most that it holds for speed, in a NAT that changes ports
	Scan     int // the most ports of others that it tries in 30 s, through one that keeps ports
}

// Links marks network interfaces, by patterns for their names. Never comes before Backup, and that before Use.
type Links struct{ Use, Backup, Never []string }

// LaneOpen says when a pair opens its lanes.
type LaneOpen string

// The values of lanes.open.
const (
	OpenOnDemand LaneOpen = "on-demand"
	OpenAlways   LaneOpen = "always"
)

// Control configures the local API.
type Control struct {
	Socket string // empty when unset: the daemon then picks a path
}

// State says where the daemon keeps what outlasts a restart.
type State struct {
	Dir string // empty when unset: the daemon then picks one, or has none
}

// Default returns the configuration of an empty file.
func Default() *Config {
	return &Config{
		PKI:        PKI{DisconnectInvalid: true},
		StaticMap:  StaticMap{Cadence: 30 * time.Second, LookupTimeout: 5 * time.Second, Network: "ip4"},
		Lighthouse: Lighthouse{Interval: 10 * time.Second, DNS: HostPort{Port: 53}},
		Listen:     Listen{Host: "0.0.0.0", GSO: true, GRO: true, ECN: true},
		Punchy:     Punchy{Delay: time.Second, RespondDelay: 5 * time.Second},
		Cipher:     CipherAES,
		Relay:      Relay{UseRelays: true},
		Tun:        Tun{MTU: 1300, TSO: true, USO: true, Steering: true},
		Handshakes: Handshakes{TryInterval: 100 * time.Millisecond, Retries: 10},
		Timers:     Timers{ConnectionAlive: 5 * time.Second, PendingDeletion: 10 * time.Second, RequeryWait: time.Minute},
		LocalAPI:   LocalAPI{Control: LocalSocket{Enabled: true}},
		Tunnels:    Tunnels{InactivityTimeout: 10 * time.Minute},
		Firewall: Firewall{Conntrack: Conntrack{
			TCPTimeout: 12 * time.Minute, UDPTimeout: 3 * time.Minute, DefaultTimeout: 10 * time.Minute,
		}},
		Logging: Logging{Level: slog.LevelInfo},
		Stats:   Stats{Type: StatsNone, Protocol: "tcp", Prefix: "nebula"},
		Fleet:   Fleet{SharedRules: true},
		Lanes:   Lanes{Count: 8, Open: OpenOnDemand, Windows: true, NAT: NAT{Sessions: 48, Scan: 2048}},
	}
}
