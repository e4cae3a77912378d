package fleetcmd

import (
	"cmp"
	"fmt"
	"io"
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"
	"go.yaml.in/yaml/v3"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
)

// exported is the part of a Nebula host's configuration that the fleet decides. It leans on no default that differs between releases.
type exported struct {
	// OnlyCA is under a key that nothing reads. A host has the CA that signed it, and pki.ca would replace any others of its own.
	OnlyCA string `yaml:"x-ca,omitempty"`
	PKI    struct {
		CA        string   `yaml:"ca,omitempty"`
		Cert      string   `yaml:"cert,omitempty"`
		Blocklist []string `yaml:"blocklist"`
		// Without DisconnectInvalid, Nebula 1.6 keeps its tunnel to a revoked host.
		DisconnectInvalid bool `yaml:"disconnect_invalid"`
	} `yaml:"pki"`
	StaticHosts map[netip.Addr][]config.HostPort `yaml:"static_host_map,omitempty"`
	Lighthouse  struct {
		AmLighthouse bool         `yaml:"am_lighthouse,omitempty"`
		Hosts        []netip.Addr `yaml:"hosts,omitempty"`
	} `yaml:"lighthouse,omitempty"`
	Listen struct {
		Port uint16 `yaml:"port,omitempty"`
	} `yaml:"listen,omitempty"`
	Relay struct {
		Relays  []netip.Addr `yaml:"relays,omitempty"`
		AmRelay bool         `yaml:"am_relay,omitempty"`
	} `yaml:"relay,omitempty"`
	Firewall struct {
		Inbound  []exportedRule `yaml:"inbound,omitempty"`
		Outbound []exportedRule `yaml:"outbound,omitempty"`
	} `yaml:"firewall,omitempty"`
	// Timers is for the agent.
	Timers struct {
		ConnectionAlive int `yaml:"connection_alive_interval,omitempty"`
	} `yaml:"timers,omitempty"`
	// LocalRange stops the releases that would misread Firewall.
	LocalRange string `yaml:"local_range,omitempty"`
	// Fleet is for a later join, since this file may replace the one that had the setting.
	Fleet struct {
		SharedRules *bool `yaml:"shared_rules,omitempty"`
	} `yaml:"fleet,omitempty"`

	// oldCAs takes the place of PKI.CA for a Nebula before 1.10, if both are set.
	oldCAs  string
	serial  uint64
	caveats []string
}

// exportFor returns the file of the host that has certs, or of any host if there are none. own is nil if it is not known.
func exportFor(p *policy.Signed, certs []cert.Certificate, own *policy.Own) (*exported, error) {
	assumed := *cmp.Or(own, &policy.Own{})
	cfg, trust, err := p.Additions(assumed, certs)
	if err != nil {
		return nil, fmt.Errorf("the host's own CAs: %w", err)
	}
	e := &exported{serial: p.Serial}
	e.PKI.Cert, e.PKI.Blocklist, e.PKI.DisconnectInvalid = pki.EncodeCerts(certs...), trust.Blocklist, true
	if len(p.Trusted) == 1 && len(p.Lineage) == 1 && len(p.Dropped) == 0 && !assumed.OnlyOtherCAs {
		e.OnlyCA = p.CAs
	} else {
		e.PKI.CA = pki.EncodeCerts(trust.CAs...)
	}
	e.oldCAs = readableByOldNebulas(p, trust.CAs)
	if len(certs) == 0 {
		return e, nil
	}
	host := certs[len(certs)-1]
	e.addRoles(cfg, host, own)
	e.addFirewall(cfg, host)
	return e, nil
}

// readableByOldNebulas returns, as PEM, those of some CAs that are of use to a Nebula before 1.10, or nothing if that is all or none.
// Most such releases refuse the whole of pki.ca for one in a newer format.
func readableByOldNebulas(p *policy.Signed, cas []cert.Certificate) string {
	i := slices.IndexFunc(cas, func(ca cert.Certificate) bool { return slices.Contains(p.Lineage, pki.Fingerprint(ca)) })
	if i < 0 || cas[i].Version() != cert.Version1 {
		return ""
	}
	old := slices.DeleteFunc(slices.Clone(cas), func(ca cert.Certificate) bool { return ca.Version() != cert.Version1 || ca.Curve() != cas[i].Curve() })
	if len(old) == len(cas) {
		return ""
	}
	return pki.EncodeCerts(old...)
}

func (e *exported) addRoles(cfg *config.Config, host cert.Certificate, own *policy.Own) {
	// Up to 1.9, Nebula does not start with a lighthouse outside its network.
	outside := func(addr netip.Addr) bool {
		return host.Version() == cert.Version1 && !host.Networks()[0].Contains(addr)
	}
	e.StaticHosts = map[netip.Addr][]config.HostPort{}
	for _, h := range cfg.StaticHosts {
		if !outside(h.Addr) {
			e.StaticHosts[h.Addr] = h.Remotes
		}
	}
	e.Lighthouse.AmLighthouse, e.Lighthouse.Hosts = cfg.Lighthouse.AmLighthouse, slices.DeleteFunc(cfg.Lighthouse.Hosts, outside)
	e.Relay.AmRelay, e.Relay.Relays = cfg.Relay.AmRelay, slices.DeleteFunc(cfg.Relay.Relays, outside)
	switch {
	case own != nil && own.Port == 0:
		e.Listen.Port = cfg.Listen.Port
	case own == nil && cfg.Lighthouse.AmLighthouse: // behind a port forward, its own is not the one in the rules
		e.caveats = append(e.caveats, "the host is a lighthouse, so its own files must set listen.port: to have that checked, give them with --config")
	}
}

func (e *exported) addFirewall(cfg *config.Config, host cert.Certificate) {
	x := ruleExporter{host, cfg.Firewall.DefaultLocalCIDRAny}
	e.Firewall.Inbound, e.Firewall.Outbound = x.rules(cfg.Firewall.Inbound), x.rules(cfg.Firewall.Outbound)
	hasLocal := func(r exportedRule) bool { return r.LocalCIDR != "" }
	if host.Version() == cert.Version1 && slices.ContainsFunc(slices.Concat(e.Firewall.Inbound, e.Firewall.Outbound), hasLocal) {
		e.LocalRange, e.Firewall.Inbound = config.NeedsNebula19, append(e.Firewall.Inbound, refusedBy16)
		e.caveats = append(e.caveats, "a Nebula before 1.9 would misread a gateway's rules, and so does not start with this file: run nebula -test before you reload. "+
			"Upgrade such a one, or give fleet.shared_rules: false with --config")
	}
	if !cfg.Fleet.SharedRules {
		e.Fleet.SharedRules = new(false)
	}
}

func (e *exported) write(w io.Writer) error {
	text, err := yaml.Marshal(e)
	if err != nil {
		return err
	}
	text, err = editYAML(text, func(top section) {
		if e.PKI.CA != "" && e.oldCAs != "" {
			top.find("pki").overrideForOldNebulas("ca", e.oldCAs)
		}
		top.markAsExport()
	})
	if err == nil {
		_, err = fmt.Fprintf(w, "# Policy %d of the fleet, from 'laneway fleet export'.\n\n%s", e.serial, text)
	}
	return err
}
