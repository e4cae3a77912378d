package daemon

import (
	"sync"
	"time"

	"laneway/internal/api"
	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/mesh"
	"laneway/internal/plane"
	"laneway/internal/qos"
)

// describeClasses returns nil for a host with no rule and no boost.
func describeClasses(cfg *config.Config, stats *plane.Stats) (all []api.Class) {
	if len(cfg.Traffic.Classes)+len(cfg.Traffic.Boosts) == 0 {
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

// classRules keeps the firewall's classes in step with the configuration, and with the clock that ends boosts.
type classRules struct {
	mu      sync.Mutex
	traffic config.Traffic
	name    string
	// boosted is how many rules stood for the boosts when they were last set.
	boosted int
}

func (r *classRules) follow(c *inForce, filter *firewall.Firewall) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.traffic, r.name = c.cfg.Traffic, c.id.Newest().Name()
	r.set(filter, r.traffic.Boosted(r.name, time.Now()))
}

// expire is called every second.
func (r *classRules) expire(filter *firewall.Firewall) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if boosted := r.traffic.Boosted(r.name, time.Now()); len(boosted) != r.boosted {
		r.set(filter, boosted)
	}
}

func (r *classRules) set(filter *firewall.Firewall, boosted []config.Rule) {
	r.boosted = len(boosted)
	filter.SetClasses(r.traffic.Classes, boosted...)
}

// followTraffic puts a configuration's classes and the fleet's caps in force.
func (p *parts) followTraffic(c *inForce) {
	p.classes.follow(c, p.firewall)
	p.leases.follow(c)
}
