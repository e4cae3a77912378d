package metrics

import (
	"laneway/internal/api"
	"laneway/internal/bound"
	"laneway/internal/config"
)

// nebula lists the series that mean here what they mean in Nebula, under its dotted names.
func nebula(s *api.Status, c config.Stats) []sample {
	var all []sample
	add := func(name string, counter bool, value float64, labels ...label) {
		all = append(all, sample{name: name, help: "As Nebula's " + name + ".", counter: counter, value: value, labels: labels})
	}
	gauge := func(name string, value float64) { add(name, false, value) }
	table := func(name, key string) { gauge(name, float64(s.Tables[key])) }
	count := func(name, key string) { add(name, true, float64(s.Counters[key])) }
	drops := func(name, reason string) { add(name, true, float64(s.Drops[reason])) }

	completed, spent := float64(s.Counters["handshakes_completed"]), float64(s.Counters["handshake_nanoseconds"])
	add("handshakes", false, completed, label{"type", "count"})
	add("handshakes", false, spent, label{"type", "sum"})
	add("handshakes", false, spent/max(completed, 1), label{"type", "mean"})
	count("handshake_manager.initiated", "handshakes_initiated")
	count("handshake_manager.timed_out", "handshakes_timed_out")
	count("handshake_manager.rejected.blocklisted", "handshakes_blocklisted")
	drops("udp.tx.dropped", "send_failed")
	for _, o := range s.Overflows {
		if o.Table == bound.WaitingMessages.String() { // the only queue that a query waits in
			add("lighthouse.query.dropped", true, float64(o.Count))
		}
	}
	drops("hostinfo.cached_packets.dropped", "no_tunnel")

	table("hostmap.main.hosts", "peers")
	table("hostmap.main.indexes", "tunnels")
	table("hostmap.main.remoteIndexes", "tunnels")
	table("hostmap.main.relayIndexes", "relays")
	table("hostmap.pending.hosts", "pending_handshakes")
	table("hostmap.pending.indexes", "pending_handshakes")
	drops("network.packets.duplicate", "replay")
	drops("network.packets.out_of_window", "too_old")

	for _, reason := range []string{"local_addr", "remote_addr", "no_rule"} {
		drops("firewall.incoming.dropped."+reason, "in_"+reason)
		drops("firewall.outgoing.dropped."+reason, "out_"+reason)
	}
	for _, end := range []string{"local", "remote"} { // their names up to Nebula 1.9
		drops("firewall.incoming.dropped."+end+"_ip", "in_"+end+"_addr")
		drops("firewall.outgoing.dropped."+end+"_ip", "out_"+end+"_addr")
	}
	table("firewall.conntrack.count", "conntrack")
	gauge("firewall.rules.version", float64(s.Counters["firewall_reloads"]))
	gauge("firewall.rules.hash", float64(s.Host.RulesHash))

	gauge("certificate.ttl_seconds", certificateTTL(s))
	gauge("certificate.initiating_version", float64(s.Host.Certificate.Version))
	gauge("certificate.max_version", float64(s.Host.NewestVersion))
	gauge("udp.0.drops", float64(s.Drops["socket_full"])) // all sockets together
	gauge("runtime.NumGoroutine", float64(s.Process.Goroutines))
	gauge("runtime.MemStats.Alloc", float64(s.Process.HeapBytes))
	gauge("runtime.MemStats.HeapAlloc", float64(s.Process.HeapBytes))

	count("messages.tx.punchy", "punches")
	if c.MessageMetrics {
		drops("messages.tx.exhausted", "key_exhausted")
		drops("messages.rx.invalid", "bad_header")
	}
	if c.LighthouseMetrics {
		count("messages.tx.holepunch", "hole_punches")
	}
	for _, way := range []string{"rx", "tx"} {
		count("messages."+way+".recv_error", way+"_recv_error")
		if c.MessageMetrics {
			count("messages."+way+".handshake_ixpsk0", way+"_handshake")
			count("messages."+way+".lighthouse", way+"_lighthouse")
			count("messages."+way+".test_request", way+"_test_request")
			count("messages."+way+".test_response", way+"_test_response")
			count("messages."+way+".close_tunnel", way+"_close")
			count("messages."+way+".other", way+"_relay_control")
		}
		if c.LighthouseMetrics {
			count("lighthouse."+way+".HostQuery", way+"_lighthouse_query")
			count("lighthouse."+way+".HostQueryReply", way+"_lighthouse_reply")
			count("lighthouse."+way+".HostUpdateNotification", way+"_lighthouse_update")
			count("lighthouse."+way+".HostPunchNotification", way+"_lighthouse_punch")
			count("lighthouse."+way+".HostUpdateNotificationAck", way+"_lighthouse_update_ack")
			count("lighthouse."+way+".other", way+"_lighthouse_other")
		}
	}
	return all
}
