// Package drill runs a mixed fleet on real machines, breaks it under load, and
// checks what its clients saw against Laneway's promises.
//
// A Plan holds the whole drill: hosts, keys, load and faults. Each machine is
// given the plan and a start time, does its own part by its own clock, and writes
// a Record. Machines share nothing but the overlay, so the drill carries on while
// a site is cut off. Check judges the records together.
package drill

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/lab"
)

const (
	// A host owns portBlock UDP ports of its machine: listen.port, and then its pool for lanes.
	portBlock = 256
	poolPorts = 128
	maxHosts  = 10000
	maxShare  = 64 // hosts on one machine
)

// Machine is a computer that takes part.
type Machine struct {
	Addr netip.Addr `json:"addr"` // its own IPv4 address, at which the others reach it
	Site string     `json:"site"`
}

// Options is what an operator chooses.
type Options struct {
	Machines        []Machine `json:"machines"`
	HostsPerMachine int       `json:"hosts_per_machine"`
	NebulaShare     float64   `json:"stock_share"`
	Servers         int       `json:"servers"` // of files
	FirstPort       int       `json:"first_port"`
	Always          bool      `json:"always"` // lanes.open: always
	Seed            uint64    `json:"seed"`

	// Hosts have WarmUp to meet, carry load for Load, and have Settle to finish
	// their transfers and meet again. Faults count from the start of the load.
	WarmUp time.Duration `json:"warm_up_ns"`
	Load   time.Duration `json:"load_ns"`
	Settle time.Duration `json:"settle_ns"`
	Faults []Fault       `json:"faults"`

	Think   time.Duration `json:"think_ns"` // a host's mean pause between files
	MaxFile int64         `json:"max_file_bytes"`
	UDPRate float64       `json:"udp_per_s"` // from each host
}

// Role is what a host does.
type Role string

// The roles. Only workers carry load.
const (
	Worker  Role = "worker"
	Finder  Role = "lighthouse"
	Outcast Role = "outcast" // calls the servers, before and after it is revoked
)

// Host is one daemon.
type Host struct {
	Name    string         `json:"name"`
	Site    string         `json:"site"`
	Public  netip.AddrPort `json:"public"`
	Overlay netip.Addr     `json:"overlay"`
	Laneway bool           `json:"laneway"`
	Role    Role           `json:"role"`
	// Next is the index of the host that it sends numbered UDP to.
	Next        int    `json:"next"`
	Cert        string `json:"cert"`
	Key         string `json:"key"`
	Fingerprint string `json:"fingerprint"`
}

// Plan is a whole drill. It holds private keys, of an authority made for it alone.
type Plan struct {
	Options
	CA    string `json:"ca"`
	Hosts []Host `json:"hosts"`
	// Popular lists the file servers by index, the busiest first.
	Popular []int `json:"popular"`
}

func (o Options) sites() []string {
	var sites []string
	for _, m := range o.Machines {
		if !slices.Contains(sites, m.Site) {
			sites = append(sites, m.Site)
		}
	}
	return sites
}

func (o Options) validate() error {
	hosts := len(o.Machines) * o.HostsPerMachine
	switch {
	case o.HostsPerMachine < 1 || o.HostsPerMachine > maxShare || hosts > maxHosts:
		return fmt.Errorf("a machine takes 1 to %d hosts and a drill at most %d, not %d and %d", maxShare, maxHosts, o.HostsPerMachine, hosts)
	case o.Servers < 2 || o.Servers > o.count(Worker):
		return fmt.Errorf("a drill needs at least 2 file servers, and has %d hosts that carry load, so not %d", o.count(Worker), o.Servers)
	case !(o.NebulaShare >= 0 && o.NebulaShare <= 1):
		return fmt.Errorf("the Nebula share must be from 0 to 1, not %v", o.NebulaShare)
	case o.FirstPort < 1024 || o.FirstPort+o.HostsPerMachine*portBlock > 1<<16:
		return fmt.Errorf("%d hosts need %d ports between 1024 and 65535, and cannot start at %d", o.HostsPerMachine, o.HostsPerMachine*portBlock, o.FirstPort)
	case o.WarmUp <= 0 || o.Load <= 0 || o.Settle <= 0 || o.Think < 0 || o.MaxFile < 1 || !(o.UDPRate > 0):
		return errors.New("the times, the largest file and the UDP rate must be above 0")
	}
	seen := map[netip.Addr]bool{}
	for _, m := range o.Machines {
		if !m.Addr.Is4() || seen[m.Addr] || m.Site == "" {
			return fmt.Errorf("each machine needs an IPv4 address of its own and a site, unlike %q in %q", m.Addr, m.Site)
		}
		seen[m.Addr] = true
	}
	for _, f := range o.Faults {
		if err := f.validate(o); err != nil {
			return err
		}
	}
	return nil
}

// role is that of a site's nth host.
func (o Options) role(site string, n int) Role {
	switch {
	case n == 0:
		return Finder
	case n == 1 && o.revokes(site):
		return Outcast
	}
	return Worker
}

// count returns how many hosts have a role.
func (o Options) count(role Role) (n int) {
	inSite := map[string]int{}
	for _, m := range o.Machines {
		for range o.HostsPerMachine {
			if o.role(m.Site, inSite[m.Site]) == role {
				n++
			}
			inSite[m.Site]++
		}
	}
	return n
}

// NewPlan deals out the roles, and makes the certificates.
func NewPlan(o Options) (*Plan, error) {
	if err := o.validate(); err != nil {
		return nil, err
	}
	ca, err := lab.NewCA("drill", cert.Curve_CURVE25519)
	if err != nil {
		return nil, err
	}
	p := &Plan{Options: o, CA: string(ca.PEM)}
	overlay, inSite := lab.OverlayNet.Addr(), map[string]int{}
	for _, m := range o.Machines {
		for slot := range o.HostsPerMachine {
			overlay = overlay.Next()
			h := Host{
				Name: fmt.Sprintf("%s-%d", m.Site, inSite[m.Site]), Site: m.Site, Overlay: overlay, Role: o.role(m.Site, inSite[m.Site]),
				Public: netip.AddrPortFrom(m.Addr, uint16(o.FirstPort+slot*portBlock)),
			}
			id, err := ca.Issue(lab.CertOptions{Name: h.Name, Networks: []netip.Prefix{netip.PrefixFrom(overlay, lab.OverlayNet.Bits())}})
			if err != nil {
				return nil, err
			}
			h.Cert, h.Key, h.Fingerprint = string(id.CertPEM), string(id.KeyPEM), id.Fingerprints[0]
			p.Hosts = append(p.Hosts, h)
			inSite[m.Site]++
		}
	}
	p.deal()
	return p, p.Validate()
}

// deal chooses software, servers and UDP partners. Lighthouses, servers and the
// rest each get their share of Nebula, and servers get machines of their own while
// there are enough.
func (p *Plan) deal() {
	rng := rand.New(rand.NewPCG(p.Seed, 0))
	var loaded, others []int
	machines := rng.Perm(len(p.Machines))
	for slot := p.HostsPerMachine - 1; slot >= 0; slot-- { // lighthouses have the first
		for _, m := range machines {
			if i := m*p.HostsPerMachine + slot; p.Hosts[i].Role == Worker {
				loaded = append(loaded, i)
			} else {
				others = append(others, i)
			}
		}
	}
	p.Popular = slices.Clone(loaded[:p.Servers])
	shuffle := func(s []int) { rng.Shuffle(len(s), func(a, b int) { s[a], s[b] = s[b], s[a] }) }
	shuffle(loaded[p.Servers:])
	for n, i := range slices.Concat(loaded, others) {
		p.Hosts[i].Laneway = int(float64(n+1)*p.NebulaShare) == int(float64(n)*p.NebulaShare)
	}
	shuffle(loaded)
	for n, i := range loaded {
		p.Hosts[i].Next = loaded[(n+1)%len(loaded)]
	}
}

// Validate checks a plan, which may have been read from a file.
func (p *Plan) Validate() error {
	if err := p.validate(); err != nil {
		return err
	}
	isHost := func(i int) bool { return i >= 0 && i < len(p.Hosts) }
	if len(p.Hosts) != len(p.Machines)*p.HostsPerMachine || len(p.Popular) != p.Servers ||
		slices.ContainsFunc(p.Popular, func(i int) bool { return !isHost(i) }) ||
		slices.ContainsFunc(p.Hosts, func(h Host) bool { return !isHost(h.Next) }) {
		return errors.New("its hosts do not match its machines and servers")
	}
	for _, site := range p.sites() {
		if p.revokes(site) && p.outcast(site) < 0 {
			return fmt.Errorf("site %s has no host to revoke", site)
		}
	}
	return nil
}

// serversOf lists the hosts that h pulls from, the busiest first.
func (p *Plan) serversOf(h *Host) []*Host {
	var servers []*Host
	for _, i := range p.Popular {
		if p.Hosts[i].Name != h.Name {
			servers = append(servers, &p.Hosts[i])
		}
	}
	return servers
}

// previous returns the host that sends numbered UDP to h.
func (p *Plan) previous(h *Host) *Host {
	return &p.Hosts[slices.IndexFunc(p.Hosts, func(from Host) bool { return from.Role == Worker && p.Hosts[from.Next].Name == h.Name })]
}
