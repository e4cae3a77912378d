package fleetcmd

import (
	"fmt"
	"net/netip"

	"github.com/slackhq/nebula/cert"
	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/pki"
)

// exported is the part of a Nebula host's configuration that the fleet decides.
type exported struct {
	PKI struct {
		CA        string   `yaml:"ca"`
		Cert      string   `yaml:"cert,omitempty"`
		Blocklist []string `yaml:"blocklist"`
		// Without DisconnectInvalid, Nebula 1.6 keeps its tunnel to a revoked host.
		DisconnectInvalid bool `yaml:"disconnect_invalid"`
	} `yaml:"pki"`
	StaticHosts map[netip.Addr][]config.HostPort `yaml:"static_host_map,omitempty"`
	Lighthouse  struct {
		Hosts []netip.Addr `yaml:"hosts,omitempty"`
	} `yaml:"lighthouse,omitempty"`
	Relay struct {
		Relays  []netip.Addr `yaml:"relays,omitempty"`
		AmRelay bool         `yaml:"am_relay,omitempty"`
	} `yaml:"relay,omitempty"`
	Firewall struct {
		Inbound  []exportedRule `yaml:"inbound,omitempty"`
		Outbound []exportedRule `yaml:"outbound,omitempty"`
	} `yaml:"firewall,omitempty"`
}

type exportedRule struct {
	Proto     string   `yaml:"proto"`
	Port      string   `yaml:"port"`
	Host      string   `yaml:"host,omitempty"`
	Groups    []string `yaml:"groups,omitempty,flow"`
	CIDR      string   `yaml:"cidr,omitempty"`
	LocalCIDR string   `yaml:"local_cidr,omitempty"`
	CAName    string   `yaml:"ca_name,omitempty"`
	CASha     string   `yaml:"ca_sha,omitempty"`
}

func exportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "export [NAME]",
		Short: "Print the policy as a file, for a host that cannot join",
		Long: `Print the trusted CAs and the blocklist, for a host that runs Nebula. With its NAME, also print its lighthouses,
its shared rules and its certificate, renewed if that is past half its life or the CA has changed.

Put the file in the directory that the host's -config names, under a name that sorts after the others, and reload.
It holds no private key.`,
		Example: "  laneway fleet export old-1 >fleet.yml && scp fleet.yml old-1:/etc/nebula/",
		Args:    arguments(0, 1, "one host's name or overlay address at most"),
		RunE:    onFleet(export),
	}
}

func export(f *fleet, args []string) error {
	var certs []cert.Certificate
	if err := f.importDirectory(); err != nil {
		return err
	}
	if len(args) == 1 {
		keys, _, err := f.keys()
		if err != nil {
			return err
		}
		host, err := f.Current(f.ctx, keys, args[0])
		if err != nil {
			return err
		}
		if certs, err = host.Certs(); err != nil {
			return err
		}
	}
	p, err := f.Newest(f.ctx)
	if err != nil {
		return err
	}
	text, err := yaml.Marshal(exportFor(p, certs))
	if err == nil {
		_, err = fmt.Fprintf(f.Cmd.OutOrStdout(), "# Policy %d of the fleet, from 'laneway fleet export'.\n%s", p.Serial, text)
	}
	return err
}

// exportFor returns what the policy would add to an empty configuration of the host that has certs, or of any host if there are none.
func exportFor(p *policy.Signed, certs []cert.Certificate) (e exported) {
	cfg, trust := p.Apply(config.Default(), pki.Material{Certs: certs})
	e.PKI.CA, e.PKI.Cert, e.PKI.Blocklist, e.PKI.DisconnectInvalid = p.CAs, pki.EncodeCerts(certs...), trust.Blocklist, true
	if len(certs) > 0 {
		e.StaticHosts = map[netip.Addr][]config.HostPort{}
		for _, h := range cfg.StaticHosts {
			e.StaticHosts[h.Addr] = h.Remotes
		}
		e.Lighthouse.Hosts, e.Relay.Relays, e.Relay.AmRelay = cfg.Lighthouse.Hosts, cfg.Relay.Relays, cfg.Relay.AmRelay
		e.Firewall.Inbound, e.Firewall.Outbound = exportRules(cfg.Firewall.Inbound), exportRules(cfg.Firewall.Outbound)
	}
	return e
}

func exportRules(rules []config.Rule) (all []exportedRule) {
	protos := map[config.Proto]string{config.ProtoAny: "any", config.ProtoICMP: "icmp", config.ProtoTCP: "tcp", config.ProtoUDP: "udp"}
	for _, r := range rules {
		e := exportedRule{Proto: protos[r.Proto], Port: "any", Host: r.Host, Groups: r.Groups, CAName: r.CAName, CASha: r.CASha}
		if r.Fragment {
			e.Port = "fragment"
		} else if !r.Ports.Any() {
			e.Port = fmt.Sprintf("%d-%d", r.Ports.First, r.Ports.Last)
		}
		if r.CIDR.IsValid() {
			e.CIDR = r.CIDR.String()
		} else if r.Host == "" && len(r.Groups) == 0 {
			e.Host = "any"
		}
		if r.AnyLocal {
			e.LocalCIDR = "any"
		} else if r.LocalCIDR.IsValid() {
			e.LocalCIDR = r.LocalCIDR.String()
		}
		all = append(all, e)
	}
	return all
}
