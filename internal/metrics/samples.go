// Package metrics publishes a daemon's status to Prometheus or Graphite.
//
// The number of series is bounded, whatever the size of the fleet. Our own
// always begin with laneway_, which lets one set of alert rules fit every host.
// Nebula's names appear beside them, under its configurable prefix.
package metrics

import (
	"maps"
	"slices"

	"laneway/internal/api"
)

// sample is one series at one moment.
type sample struct {
	name    string
	help    string
	labels  []label
	counter bool
	value   float64
}

type label struct{ name, value string }

// own lists Laneway's series, without their prefix.
func own(s *api.Status) []sample {
	var all []sample
	gauge := func(name, help string, value float64, labels ...label) {
		all = append(all, sample{name: name, help: help, labels: labels, value: value})
	}
	counter := func(name, help string, value uint64, labels ...label) {
		all = append(all, sample{name: name + "_total", help: help, labels: labels, counter: true, value: float64(value)})
	}
	tx, rx := label{"direction", "tx"}, label{"direction", "rx"}

	counter("packets", "Data packets carried.", s.Totals.TxPackets, tx)
	counter("packets", "Data packets carried.", s.Totals.RxPackets, rx)
	counter("bytes", "Data bytes carried.", s.Totals.TxBytes, tx)
	counter("bytes", "Data bytes carried.", s.Totals.RxBytes, rx)
	for _, c := range s.SiteCaps {
		from, to := label{"from", labelValue(c.From)}, label{"to", labelValue(c.To)}
		gauge("site_cap_bits_per_second", "A cap that this host shares with its group.", c.Rate, from, to)
		gauge("site_cap_allowed_bits_per_second", "This host's present part of it.", c.Allowed, from, to)
		gauge("site_cap_used_bits_per_second", "What this host has lately sent under it.", c.Used, from, to)
	}
	for _, c := range s.Classes {
		const help = "Inner bytes, by class. Those received are only of transfers."
		counter("class_bytes", help, c.TxBytes, label{"class", c.Name}, tx)
		counter("class_bytes", help, c.RxBytes, label{"class", c.Name}, rx)
	}
	for _, reason := range slices.Sorted(maps.Keys(s.Drops)) {
		counter("drops", "Packets discarded, by reason.", s.Drops[reason], label{"reason", reason})
	}
	for _, name := range slices.Sorted(maps.Keys(s.Counters)) {
		counter(name, "The counter "+name+" of laneway status --json.", s.Counters[name])
	}
	for _, table := range slices.Sorted(maps.Keys(s.Tables)) {
		gauge("table_entries", "Entries held, by table.", float64(s.Tables[table]), label{"table", table})
	}
	for _, o := range s.Overflows {
		counter("table_overflows", "Entries refused or evicted because a table was full.", o.Count, label{"table", o.Table})
	}

	sum := summarise(s.Peers)
	for _, software := range []api.Software{api.Laneway, api.Nebula} {
		for _, path := range []string{"direct", "relayed"} {
			gauge("peers", "Peers with a tunnel.", sum.peers[peerKind{software, path}], label{"software", string(software)}, label{"path", path})
		}
	}
	for _, state := range []api.LaneState{api.LaneUp, api.LaneOpening, api.LaneDown, api.LaneIdle} {
		gauge("lanes", "Lanes beside the base tunnels.", sum.lanes[state], label{"state", string(state)})
	}
	gauge("lane_loss_max_ratio", "The loss on the worst lane or base tunnel.", sum.worstLoss)
	gauge("window_bytes", "The windows of all lanes that carry transfers.", sum.windows)

	var called, connected float64
	for _, l := range s.Host.Lighthouses {
		called += one(!l.Uncalled)
		connected += one(l.Connected)
	}
	gauge("lighthouses", "Lighthouses that this host calls.", called)
	gauge("lighthouses_connected", "Lighthouses with a tunnel that answers.", connected)
	gauge("certificate_ttl_seconds", "Time until this host's certificate expires.", certificateTTL(s))
	gauge("host_info", "The daemon's version, and digests of whom it trusts.", 1, label{"host", labelValue(s.Host.Name)},
		label{"version", s.Host.Version}, label{"blocklist", s.Host.BlocklistDigest}, label{"authorities", s.Host.AuthoritiesDigest})
	gauge("blocklist_entries", "Fingerprints in pki.blocklist.", float64(s.Host.BlocklistEntries))
	gauge("authorities_issued_timestamp_seconds", "The mean of the trusted CAs' starts.", float64(s.Host.AuthoritiesIssued.Unix()))
	gauge("cpu_wait_ratio", "Seconds a second that the daemon's threads waited for a CPU.", s.Host.Load.CPUWait)
	gauge("link_full", "1 if a network interface is at its limit.", one(s.Host.Load.SendLinkFull), tx)
	gauge("link_full", "1 if a network interface is at its limit.", one(s.Host.Load.ReceiveLinkFull), rx)
	gauge("uptime_seconds", "Time since the daemon started.", s.Host.UptimeSeconds)
	gauge("reload_refused", "1 if the last reload was refused.", one(s.Host.ReloadError != ""))
	for _, o := range s.Host.Offloads {
		gauge("offload", "1 if the offload is in use.", one(o.On), label{"key", o.Key})
	}
	for _, f := range s.Health {
		gauge("problem", "1 for each problem that laneway status shows.", 1, label{"check", f.Check}, label{"severity", string(f.Severity)})
	}
	return all
}

type peerKind struct {
	software api.Software
	path     string
}

type summary struct {
	peers     map[peerKind]float64
	lanes     map[api.LaneState]float64
	worstLoss float64
	windows   float64
}

func summarise(peers []api.Peer) summary {
	sum := summary{peers: map[peerKind]float64{}, lanes: map[api.LaneState]float64{}}
	for _, p := range peers {
		kind := peerKind{p.Software, "direct"}
		if p.Relay.IsValid() {
			kind.path = "relayed"
		}
		sum.peers[kind]++
		sum.worstLoss = max(sum.worstLoss, p.Base.Loss)
		sum.windows += float64(p.Base.WindowBytes)
		for _, lane := range p.Lanes {
			sum.lanes[lane.State]++
			sum.worstLoss = max(sum.worstLoss, lane.Loss)
			sum.windows += float64(lane.WindowBytes)
		}
	}
	return sum
}

func certificateTTL(s *api.Status) float64 {
	return float64(s.Host.Certificate.NotAfter.Unix() - s.Host.Time.Unix())
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
