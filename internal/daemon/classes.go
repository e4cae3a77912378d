package daemon

import (
	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/mesh"
	"laneway/internal/plane"
	"laneway/internal/qos"
)

// describeClasses returns nil for a host with no rule.
func describeClasses(cfg *config.Config, stats *plane.Stats) (all []api.Class) {
	if len(cfg.Traffic.Classes) == 0 {
		return nil
	}
	for _, c := range qos.Named() {
		all = append(all, api.Class{Name: c.String(), TxBytes: stats.Sent[c], RxBytes: stats.Received[c]})
	}
	return all
}

// className is empty where no rule matches.
func className(c qos.Class) string {
	if c == qos.Unmatched {
		return ""
	}
	return c.String()
}

// addPeerClasses gives the last of the described peers, which are those that were read, their classes.
func addPeerClasses(described []api.Peer, read []mesh.PeerStatus, rules *firewall.Firewall) {
	for i, p := range read {
		described[len(described)-len(read)+i].Class = className(rules.ClassOfPeer(p.Peer))
	}
}
