package fleetcmd

import (
	"fmt"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/fleet/store"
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
		Long: `Print the trusted CAs and the blocklist, for a host that runs Nebula. With its NAME, also print its shared
firewall rules and its certificate, renewed if that is past half its life or the CA has changed.

Put the file in the directory that the host's -config names, under a name that sorts after the others, and reload.
It holds no private key.`,
		Example: "  laneway fleet export old-1 >fleet.yml && scp fleet.yml old-1:/etc/nebula/",
		Args:    arguments(0, 1, "one host's name or overlay address at most"),
		RunE:    onFleet(export),
	}
}

func export(f *fleet, args []string) error {
	var host *store.Host
	if err := f.importDirectory(); err != nil {
		return err
	}
	if len(args) == 1 {
		keys, _, err := f.keys()
		if err != nil {
			return err
		}
		if host, err = f.Current(f.ctx, keys, args[0]); err != nil {
			return err
		}
	}
	p, err := f.Newest(f.ctx)
	if err != nil {
		return err
	}
	text, err := yaml.Marshal(exportFor(p, host))
	if err == nil {
		_, err = fmt.Fprintf(f.Cmd.OutOrStdout(), "# Policy %d of the fleet, from 'laneway fleet export'.\n%s", p.Serial, text)
	}
	return err
}

// exportFor returns the file for one host, or for any if that is nil.
func exportFor(p *policy.Signed, host *store.Host) (e exported) {
	e.PKI.CA, e.PKI.Blocklist, e.PKI.DisconnectInvalid = p.CAs, p.Blocklist, true
	if host == nil {
		return e
	}
	rules := p.Rules.For(host.Current.Groups)
	e.PKI.Cert, e.Firewall.Inbound, e.Firewall.Outbound = host.Certificate, exportRules(p.FollowCAs(rules.Inbound)), exportRules(p.FollowCAs(rules.Outbound))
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
