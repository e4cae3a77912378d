package sim

import (
	"fmt"
	"net/netip"
	"time"

	"laneway/internal/config"
	"laneway/internal/lanes"
	"laneway/internal/lighthouse"
	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
	"laneway/internal/plane"
)

const (
	// ListenPort is every host's listen.port.
	ListenPort = 4242
	// The pool is the same on each start, as the daemon's is.
	firstPoolPort = 61000
	poolSize      = 128
)

// Host is a machine, on which a daemon may be running. Its exported fields take
// effect at the next Start or Reload.
type Host struct {
	Name string
	// Addr is the overlay address, and Public where the network reaches the host.
	Addr, Public netip.Addr
	Config       *config.Config
	Material     pki.Material
	// Nebula makes the host play Nebula: one port, no mark and no lanes.
	Nebula bool
	// RekeyPackets, if set, is how many packets a lane sends under one key.
	RekeyPackets uint64
	// NoLaneFrames is as in lanes.Options.
	NoLaneFrames bool
	// Skew is how far the host's wall clock is from the truth. It acts at once.
	Skew time.Duration
	// Workers handshake jobs run side by side, and each takes JobTime.
	Workers int
	JobTime time.Duration
	// Fan steps the shards of its lanes, which a host with over a thousand tunnels has.
	Fan lanes.Fan
	// Machine, if set, is what its datagrams queue in. It acts at once.
	Machine *Machine
	// Site has the queues in which its datagrams wait for the links. Hosts may share one.
	Site *Site
	// Coalesce is how long a datagram waits for others, to be read in one batch. It acts at once.
	Coalesce time.Duration
	// ControlTime is how long its daemon takes to send each lane control message, so that a train leaves over some time.
	ControlTime time.Duration
	// Clock is what its daemon reads.
	Clock Clock
	// Sends counts the GSO batches that its daemons have sent.
	Sends int

	world *World
	nat   nat
	proc  *process
	// closes is the record that the last daemon left on disk.
	closes []byte
	// thaw is when the latest Freeze ends.
	thaw mono.Time
}

// AddHost adds a host that is not yet running, with an open firewall.
func (w *World) AddHost(name string) *Host {
	n := len(w.hosts) + 1
	h := &Host{
		Name: name, Addr: numbered(10, 1, n), Public: numbered(198, 18, n), Config: config.Default(),
		Workers: 2, JobTime: 200 * time.Microsecond, Fan: lanes.InOrder, Site: &Site{}, world: w,
	}
	h.Reissue(func(*pkitest.Host) {})
	open := []config.Rule{{AnyLocal: true}}
	h.Config.Firewall.Inbound, h.Config.Firewall.Outbound = open, open
	w.hosts = append(w.hosts, h)
	w.Net.byAddr[h.Public] = h
	return h
}

// Reissue gives the host a new key and certificate.
func (h *Host) Reissue(edit func(*pkitest.Host)) {
	spec := pkitest.Host{Name: h.Name, Networks: []string{h.Addr.String() + "/16"}, Versions: h.world.Versions}
	edit(&spec)
	h.Material = h.world.CA.Issue(spec)
}

// Listen is the host's listen port as the network sees it.
func (h *Host) Listen() netip.AddrPort { return h.Port(ListenPort) }

// Port is a port at the host's public address.
func (h *Host) Port(port uint16) netip.AddrPort { return netip.AddrPortFrom(h.Public, port) }

// Knows puts other in the host's static_host_map.
func (h *Host) Knows(other *Host) {
	h.Config.StaticHosts = append(h.Config.StaticHosts, config.StaticHost{
		Addr: other.Addr, Remotes: []config.HostPort{{Host: other.Public.String(), Port: ListenPort}},
	})
}

// UseLighthouse makes l a lighthouse, and one of this host's.
func (h *Host) UseLighthouse(l *Host) {
	l.Config.Lighthouse.AmLighthouse = true
	h.Knows(l)
	h.Config.Lighthouse.Hosts = append(h.Config.Lighthouse.Hosts, l.Addr)
}

// UseRelay makes r a relay, and one that this host can be reached through.
func (h *Host) UseRelay(r *Host) {
	r.Config.Relay = config.Relay{AmRelay: true}
	h.Config.Relay.Relays = append(h.Config.Relay.Relays, r.Addr)
}

// SetNAT puts the host behind a NAT that has no mappings.
func (h *Host) SetNAT(kind NATKind) {
	h.nat.kind, h.nat.random = kind, h.world.Rand
	h.nat.forget()
}

// SetNATTimeout makes the host's NAT forget a session that nothing has left by for d.
func (h *Host) SetNATTimeout(d time.Duration) { h.nat.timeout = d }

// Move gives the host another public address.
func (h *Host) Move(to netip.Addr) {
	delete(h.world.Net.byAddr, h.Public)
	h.Public, h.world.Net.byAddr[to] = to, h
	h.nat.forget()
	h.observe()
}

func (h *Host) observe() {
	local := h.Public
	if h.nat.kind >= PreservingNAT {
		local = netip.AddrFrom4([4]byte{192, 168, 0, 2})
	}
	h.Do(func(m *mesh.Mesh, now mono.Time) { m.Observe(lighthouse.Surroundings{Local: []netip.Addr{local}}, now) })
}

// Start starts the daemon, after killing the one that runs. It panics on settings that the daemon refuses.
func (h *Host) Start() {
	h.Kill()
	proc, err := startProcess(h)
	if err != nil {
		panic(fmt.Sprintf("starting %s: %v", h.Name, err))
	}
	h.proc = proc
	h.observe()
}

// Reload applies Config and Material to the running daemon.
func (h *Host) Reload() {
	cfg := *h.Config
	h.Do(func(m *mesh.Mesh, now mono.Time) {
		h.proc.plane.SetCaps(cfg.Listen.RateCaps)
		h.proc.filter.SetClasses(cfg.Traffic.Classes)
		h.proc.leases.reload(h.proc, &cfg, pkitest.Identity(h.Material))
		if err := m.Reload(&cfg, pkitest.Identity(h.Material), now); err != nil {
			panic(fmt.Sprintf("reloading %s: %v", h.Name, err))
		}
	})
}

// Kill ends the daemon without a word to its peers.
func (h *Host) Kill() {
	if h.proc != nil {
		h.closes = h.proc.mesh.SealedCloses().Encode()
		h.proc.kill()
		h.proc = nil
	}
}

// Stop ends the daemon in good order.
func (h *Host) Stop() {
	h.Do(func(m *mesh.Mesh, now mono.Time) { m.Close(now) })
	h.Kill()
}

// Pause freezes the daemon for d, while its socket fills.
func (h *Host) Pause(d time.Duration) {
	if h.proc != nil {
		h.proc.pause(d)
	}
}

// Freeze stops the whole machine for d, its TCP and its receive stamps too, as a busy hypervisor does.
func (h *Host) Freeze(d time.Duration) {
	h.thaw = h.world.now.Add(d)
	h.Pause(d)
}

// Running reports whether a daemon has started, and is neither killed nor paused.
func (h *Host) Running() bool { return h.proc != nil && !h.proc.paused }

// Do makes a call on the daemon's control goroutine, if there is a daemon.
func (h *Host) Do(call func(*mesh.Mesh, mono.Time)) {
	if p := h.proc; p != nil {
		p.run(func(now mono.Time) { call(p.mesh, now) })
	}
}

// Peer returns the host's view of another. Its Peer field is nil if they have no tunnel.
func (h *Host) Peer(other *Host) mesh.PeerStatus {
	if h.proc == nil {
		return mesh.PeerStatus{}
	}
	status, _ := h.proc.mesh.Peer(other.Addr, h.proc.Now())
	return status
}

// Stats returns the running daemon's figures.
func (h *Host) Stats() mesh.Stats { return h.proc.mesh.Stats() }

// PlaneStats returns the figures of the running daemon's data path.
func (h *Host) PlaneStats() plane.Stats { return h.proc.plane.Stats() }

func (h *Host) send(port uint16, to netip.AddrPort, dscp uint8, data []byte) {
	d := Datagram{From: netip.AddrPortFrom(h.Public, h.nat.out(port, to, h.world.now)), To: to, Data: data, DSCP: dscp}
	if d.From.Port() != 0 {
		h.pass(d, (*Host).transmit)
	}
}

func (h *Host) transmit(d Datagram) { h.world.Net.Send(d) }

func (h *Host) arrive(d Datagram) { h.pass(d, (*Host).receive) }

func (h *Host) receive(d Datagram) {
	if h.proc != nil {
		h.proc.receive(h.nat.in(d.To.Port(), d.From, h.world.now), d)
	}
}
