package fleetsim

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"time"

	"laneway/internal/fleet/gossip"
	"laneway/internal/pki"
)

const (
	// meshGap is how often each host tries to reach every other, and the tunnels are checked.
	meshGap = 500 * time.Millisecond
	// tunnelSilence ends a tunnel that is cut.
	tunnelSilence = 15 * time.Second
)

// tunnel is a model: it is made at once if both ends admit each other, and carries only gossip. The world's lock guards it.
type tunnel struct {
	a, b  *daemon
	heard time.Time
}

func (t *tunnel) close() {
	delete(t.a.tunnels, t.b.addr())
	delete(t.b.tunnels, t.a.addr())
}

func (t *tunnel) other(d *daemon) *daemon {
	if t.a == d {
		return t.b
	}
	return t.a
}

func (d *daemon) admits(peer *daemon) bool {
	return d.gate.Admit(&pki.Peer{Addrs: []netip.Addr{peer.addr()}}) == nil && !d.refuses(peer.cert())
}

// finds reports whether a host knows where another is, from its policy or from a lighthouse that both have a tunnel to.
func (d *daemon) finds(peer *daemon) bool {
	for _, l := range d.current.Load().state.Policy.Rules.Lighthouses {
		if t := d.tunnels[l.Addr]; l.Addr == peer.addr() || t != nil && peer.tunnels[l.Addr] != nil && d.machine.reaches(t.other(d).machine) {
			return true
		}
	}
	return false
}

// connect is called with the world's lock.
func (d *daemon) connect(peer *daemon) {
	running := func(d *daemon) bool { return d != nil && d.daemon == d && d.agent.Load() != nil }
	if !running(d) || !running(peer) || d == peer || d.tunnels[peer.addr()] != nil {
		return
	}
	if !d.machine.reaches(peer.machine) || !d.finds(peer) || !peer.admits(d) || !d.admits(peer) {
		return
	}
	t := &tunnel{d, peer, time.Now()}
	d.tunnels[peer.addr()], peer.tunnels[d.addr()] = t, t
	d.agent.Load().Met(peer.addr())
	peer.agent.Load().Met(d.addr())
}

// tendTunnels is called with the world's lock.
func (d *daemon) tendTunnels() {
	for _, t := range d.tunnels {
		if t.a.machine.reaches(t.b.machine) {
			t.heard = time.Now()
		}
		if time.Since(t.heard) > tunnelSilence || d.refuses(t.other(d).cert()) {
			t.close()
		}
	}
	for _, h := range d.hosts {
		d.connect(h.daemon)
	}
}

func (d *daemon) Peers() []netip.Addr {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.SortedFunc(maps.Keys(d.tunnels), netip.Addr.Compare)
}

func (d *daemon) Send(_ context.Context, messages []gossip.Message) {
	for _, m := range messages {
		time.AfterFunc(d.machine.delay(), func() { d.deliver(m) })
	}
}

func (d *daemon) deliver(m gossip.Message) {
	d.mu.Lock()
	defer d.mu.Unlock()
	t := d.tunnels[m.Peer]
	if i := slices.IndexFunc(d.hosts, func(h *host) bool { return h.addr() == m.Peer }); t == nil && m.Call && i >= 0 {
		d.connect(d.hosts[i].daemon)
	}
	if t == nil || !t.a.machine.reaches(t.b.machine) {
		return
	}
	t.other(d).hears(d)
	t.other(d).agent.Load().Hear(d.addr(), m.Body)
	if m.Ping {
		d.agent.Load().Pinged(m.Peer)
	}
}
