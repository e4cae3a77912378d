package config

import (
	"math"
	"net/netip"
	"reflect"
	"time"
)

// setting ties a key to the field that it fills.
type setting struct {
	key     string
	restart bool          // a reload leaves it alone
	field   reflect.Value // addressable, for comparing and copying between two Configs
	read    func(value)
}

// live declares a key that a reload applies.
func live[T any](key string, field *T, parse parser[T]) setting {
	return setting{key: key, field: reflect.ValueOf(field).Elem(), read: func(v value) {
		if t, err := parse(v); v.record(err) {
			*field = t
		}
	}}
}

// fixed declares a key that is read only at start.
func fixed[T any](key string, field *T, parse parser[T]) setting {
	s := live(key, field, parse)
	s.restart = true
	return s
}

// settings is the one table of keys: loading, reloading, suggestions and the check of the manual all
// read it. A parser is soft where some Nebula starts in spite of a bad value, unless
// its key restricts: see guard.go.
func settings(c *Config) []setting {
	var (
		flag   = soft(boolean)
		period = soft(duration(time.Millisecond))
		wait   = soft(duration(0))
		action = soft(choice(map[string]Action{"drop": ActionDrop, "reject": ActionReject}))
	)
	return []setting{
		live("pki.ca", &c.PKI.CA, text),
		live("pki.cert", &c.PKI.Cert, text),
		live("pki.key", &c.PKI.Key, privateKey),
		live("pki.blocklist", &c.PKI.Blocklist, wordsOf(fingerprint)),
		live("pki.disconnect_invalid", &c.PKI.DisconnectInvalid, flag),
		live("pki.initiating_version", &c.PKI.InitiatingVersion, soft(integer(1, 2))),

		live("static_host_map", &c.StaticHosts, staticHosts),
		live("static_map.cadence", &c.StaticMap.Cadence, period),
		live("static_map.lookup_timeout", &c.StaticMap.LookupTimeout, period),
		live("static_map.network", &c.StaticMap.Network, soft(oneOf("ip4", "ip6", "ip"))),

		fixed("lighthouse.am_lighthouse", &c.Lighthouse.AmLighthouse, flag),
		live("lighthouse.hosts", &c.Lighthouse.Hosts, wordsOf(addr)),
		live("lighthouse.interval", &c.Lighthouse.Interval, soft(seconds(0))),
		live("lighthouse.serve_dns", &c.Lighthouse.ServeDNS, flag),
		live("lighthouse.dns.host", &c.Lighthouse.DNS.Host, bindHost),
		live("lighthouse.dns.port", &c.Lighthouse.DNS.Port, soft(port)),
		live("lighthouse.dns.suffix", &c.Lighthouse.DNSSuffix, domain),
		live("lighthouse.remote_allow_list", &c.Lighthouse.RemoteAllow.Global, allowList),
		live("lighthouse.remote_allow_ranges", &c.Lighthouse.RemoteAllow.Ranges, allowRanges),
		live("lighthouse.local_allow_list", &c.Lighthouse.LocalAllow, localAllowList),
		live("lighthouse.advertise_addrs", &c.Lighthouse.AdvertiseAddrs, wordsOf(hostPort)),
		live("lighthouse.calculated_remotes", &c.Lighthouse.CalculatedRemotes, calculatedRemotes),

		fixed("listen.host", &c.Listen.Host, bindHost),
		fixed("listen.port", &c.Listen.Port, soft(port)),
		live("listen.read_buffer", &c.Listen.ReadBuffer, soft(natural)),
		live("listen.write_buffer", &c.Listen.WriteBuffer, soft(natural)),
		live("listen.send_recv_error", &c.Listen.SendRecvError, recvErrorPolicy),
		live("listen.accept_recv_error", &c.Listen.AcceptRecvError, recvErrorPolicy),
		live("listen.so_mark", &c.Listen.SoMark, soft(integer[uint32](0, math.MaxUint32))),
		fixed("listen.gso", &c.Listen.GSO, boolean),
		fixed("listen.gro", &c.Listen.GRO, boolean),
		fixed("listen.ecn", &c.Listen.ECN, boolean),
		fixed("listen.dscp", &c.Listen.DSCP, dscp),
		live("listen.rate_caps", &c.Listen.RateCaps, rateCaps),

		fixed("routines", &c.Routines, routines),
		fixed("cipher", &c.Cipher, oneOf(CipherAES, CipherChaChaPoly)),
		live("preferred_ranges", &c.PreferredRanges, soft(wordsOf(prefix))),

		live("punchy.punch", &c.Punchy.Punch, flag),
		live("punchy.respond", &c.Punchy.Respond, flag),
		live("punchy.delay", &c.Punchy.Delay, wait),
		live("punchy.respond_delay", &c.Punchy.RespondDelay, wait),
		live("punchy.target_all_remotes", &c.Punchy.TargetAllRemotes, flag),

		live("relay.relays", &c.Relay.Relays, soft(wordsOf(addr))),
		live("relay.am_relay", &c.Relay.AmRelay, flag),
		live("relay.use_relays", &c.Relay.UseRelays, flag),
		live("relay.tcp_listen", &c.Relay.TCPListen, tcpListen),
		live("relay.tcp_remotes", &c.Relay.TCPRemotes, tcpRemotes),

		fixed("tun.disabled", &c.Tun.Disabled, flag), // before the routes, which it makes moot
		fixed("tun.dev", &c.Tun.Dev, soft(text)),
		live("tun.mtu", &c.Tun.MTU, soft(integer(68, math.MaxUint16))),
		fixed("tun.tx_queue", &c.Tun.TxQueue, soft(natural)),
		fixed("tun.drop_multicast", &c.Tun.DropMulticast, flag),
		live("tun.routes", &c.Tun.Routes, softIf(&c.Tun.Disabled, listOf(route))),
		live("tun.unsafe_routes", &c.Tun.UnsafeRoutes, softIf(&c.Tun.Disabled, listOf(unsafeRoute))),
		fixed("tun.use_system_route_table", &c.Tun.UseSystemRouteTable, flag),
		fixed("tun.use_system_route_table_buffer_size", &c.Tun.SystemRouteTableBufferSize, soft(natural)),
		fixed("tun.tso", &c.Tun.TSO, boolean),
		fixed("tun.uso", &c.Tun.USO, boolean),
		fixed("tun.tunnel_gso", &c.Tun.TunnelGSO, boolean),
		fixed("tun.steering", &c.Tun.Steering, boolean),

		fixed("userspace.enabled", &c.Userspace.Enabled, boolean),
		live("userspace.socks5", &c.Userspace.SOCKS5, listener),
		live("userspace.http_proxy", &c.Userspace.HTTPProxy, listener),
		live(passwordKey, &c.Userspace.Password, password),
		live("userspace.forward", &c.Userspace.Forward, oneOrMore(forward)),
		live("userspace.expose", &c.Userspace.Expose, oneOrMore(expose)),

		fixed("handshakes.try_interval", &c.Handshakes.TryInterval, period),
		fixed("handshakes.retries", &c.Handshakes.Retries, soft(positive)),
		fixed("timers.connection_alive_interval", &c.Timers.ConnectionAlive, soft(seconds(time.Second))),
		fixed("timers.pending_deletion_interval", &c.Timers.PendingDeletion, soft(seconds(time.Second))),
		live("timers.requery_wait_duration", &c.Timers.RequeryWait, wait),
		live("tunnels.drop_inactive", &c.Tunnels.DropInactive, flag),
		live("tunnels.inactivity_timeout", &c.Tunnels.InactivityTimeout, period),

		live("firewall.inbound", &c.Firewall.Inbound, listOf(rule)),
		live("firewall.outbound", &c.Firewall.Outbound, listOf(rule)),
		live("firewall.inbound_action", &c.Firewall.InboundAction, action),
		live("firewall.outbound_action", &c.Firewall.OutboundAction, action),
		live("firewall.default_local_cidr_any", &c.Firewall.DefaultLocalCIDRAny, flag),
		live("firewall.conntrack.tcp_timeout", &c.Firewall.Conntrack.TCPTimeout, period),
		live("firewall.conntrack.udp_timeout", &c.Firewall.Conntrack.UDPTimeout, period),
		live("firewall.conntrack.default_timeout", &c.Firewall.Conntrack.DefaultTimeout, period),

		live("logging.level", &c.Logging.Level, logLevel),
		live("logging.format", &c.Logging.JSON, choice(map[string]bool{"text": false, "json": true})),
		live("logging.disable_timestamp", &c.Logging.DisableTimestamp, flag),
		live("logging.timestamp_format", &c.Logging.TimestampFormat, soft(text)),

		live("stats.type", &c.Stats.Type, oneOf(StatsNone, StatsGraphite, StatsPrometheus)),
		live("stats.interval", &c.Stats.Interval, period),
		live("stats.host", &c.Stats.Host, soft(text)),
		live("stats.protocol", &c.Stats.Protocol, soft(text)),
		live("stats.prefix", &c.Stats.Prefix, soft(text)),
		live("stats.listen", &c.Stats.Listen, soft(text)),
		live("stats.path", &c.Stats.Path, soft(text)),
		live("stats.namespace", &c.Stats.Namespace, soft(text)),
		live("stats.subsystem", &c.Stats.Subsystem, soft(text)),
		live("stats.peers", &c.Stats.Peers, oneOrMore(peerPattern)),
		fixed("stats.message_metrics", &c.Stats.MessageMetrics, flag),
		fixed("stats.lighthouse_metrics", &c.Stats.LighthouseMetrics, flag),

		live("lanes.count", &c.Lanes.Count, integer(0, MaxLanes)),
		live("lanes.open", &c.Lanes.Open, oneOf(OpenOnDemand, OpenAlways)),
		live("lanes.windows", &c.Lanes.Windows, boolean),
		live("lanes.early_ack", &c.Lanes.EarlyAck, boolean),
		live("lanes.stripe", &c.Lanes.Stripe, boolean),
		live("lanes.give_way", &c.Lanes.GiveWay, boolean),
		live("lanes.links.use", &c.Lanes.Links.Use, oneOrMore(linkPattern)),
		live("lanes.links.backup", &c.Lanes.Links.Backup, oneOrMore(linkPattern)),
		live("lanes.links.never", &c.Lanes.Links.Never, oneOrMore(linkPattern)),
		live("lanes.nat.sessions", &c.Lanes.NAT.Sessions, integer(0, 65535)),
		live("lanes.nat.scan", &c.Lanes.NAT.Scan, integer(0, 64512)),
		fixed("lanes.ports", &c.Lanes.Ports, lanePorts),
		live("traffic.classes", &c.Traffic.Classes, listOf(classRule)),
		fixed("control.socket", &c.Control.Socket, text),
		fixed("state.dir", &c.State.Dir, text),

		live("local_api.control.enabled", &c.LocalAPI.Control.Enabled, flag),
		live("local_api.control.socket", &c.LocalAPI.Control.Path, soft(absolutePath)),
		live("local_api.control.group", &c.LocalAPI.Control.Group, soft(text)),
		live("local_api.info.enabled", &c.LocalAPI.Info.Enabled, flag),
		live("local_api.info.socket", &c.LocalAPI.Info.Path, soft(absolutePath)),
		live("local_api.info.group", &c.LocalAPI.Info.Group, soft(text)),
		live("local_api.info.socket_mode", &c.LocalAPI.Info.Mode, soft(fileMode)),

		live("fleet.policy", &c.Fleet.Policy, text),
		live("fleet.authorities", &c.Fleet.Authorities, oneOrMore(hostPort)),
		live("fleet.shared_rules", &c.Fleet.SharedRules, boolean),
		live("fleet.admit_unconfirmed", &c.Fleet.AdmitUnconfirmed, boolean),
	}
}

var routines = soft(integer(0, 256)) // a TUN device has at most 256 queues

func softIf[T any](condition *bool, parse parser[T]) parser[T] {
	return func(v value) (T, error) {
		if *condition {
			return soft(parse)(v)
		}
		return parse(v)
	}
}

// legacy holds the keys that have no field of their own in Config, until fold applies them.
type legacy struct {
	blacklist                   []string
	localRange                  netip.Prefix
	punch, punchBack            bool
	tunRoutines, listenRoutines int
	udpOffloads, tunOffloads    bool
	sshd                        bool
}

func (l *legacy) settings() []setting {
	return []setting{
		live("pki.blacklist", &l.blacklist, wordsOf(fingerprint)),
		live("local_range", &l.localRange, soft(localRange)),
		live("punchy", &l.punch, soft(boolean)),
		live("punch_back", &l.punchBack, soft(boolean)),
		live("tun.routines", &l.tunRoutines, routines),
		live("listen.routines", &l.listenRoutines, routines),
		live("listen.udp_offloads", &l.udpOffloads, soft(boolean)),
		live("tun.use_offloads", &l.tunOffloads, soft(boolean)),
		live("sshd.enabled", &l.sshd, soft(boolean)),
	}
}

// inertKeys are accepted in silence: they tune parts of Nebula that Laneway does not have, or other systems.
var inertKeys = []string{
	"handshakes.trigger_buffer", "handshakes.query_buffer", "firewall.conntrack.routine_cache_timeout",
	"firewall.conntrack.max_connections", // in older sample files, though no Nebula reads it
	"listen.batch", "counters.try_promote", "counters.requery_every_packets",
	"tun.drop_local_broadcast", // which Laneway always does
	"tun.pin_threads", "tun.pin_threads_key", "tun.cpu_affinity",
	"sshd.listen", "sshd.host_key", "sshd.authorized_users", "sshd.trusted_cas", "sshd.sandbox_dir",
	"handshakes.repair_delay", "handshakes.max_pending_responders", "handshakes.max_responders_per_peer",
	"dns.enabled", "dns.nameservers", "dns.match_domains", "dns.search_domains", "dns.identity",
	"listen.windows_bypass_wdf", "tun.windows_bypass_wdf", "tun.network_category", "listen.rebind_on_network_change",
}
