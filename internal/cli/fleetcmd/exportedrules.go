package fleetcmd

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
)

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

var (
	protoNames = map[config.Proto]string{config.ProtoAny: "any", config.ProtoICMP: "icmp", config.ProtoTCP: "tcp", config.ProtoUDP: "udp"}
	// everywhere stands for "local_cidr: any", which Nebula 1.9 refuses.
	everywhere = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}
)

// ruleExporter writes firewall rules so that each Nebula which can run with a certificate reads them as Laneway does.
type ruleExporter struct {
	host                cert.Certificate
	defaultLocalCIDRAny bool
}

func (x ruleExporter) rules(rules []config.Rule) (all []exportedRule) {
	for _, r := range rules {
		e := exportedRule{Proto: protoNames[r.Proto], Port: "any", Host: r.Host, Groups: r.Groups, CAName: r.CAName, CASha: r.CASha}
		if r.Fragment {
			e.Port = "fragment"
		} else if !r.Ports.Any() {
			e.Port = fmt.Sprintf("%d-%d", r.Ports.First, r.Ports.Last)
		}
		switch {
		case r.CIDR.Addr().Is4(), r.CIDR.IsValid() && x.host.Version() != cert.Version1:
			e.CIDR = r.CIDR.String()
		case r.Host != "" || len(r.Groups) > 0:
		case r.CIDR.IsValid(): // the host has no IPv6, and up to 1.9 Nebula takes ::/0 for everybody
			continue
		default:
			e.Host = "any"
		}
		for _, e.LocalCIDR = range x.localCIDRs(r) {
			all = append(all, e)
		}
	}
	return all
}

// localCIDRs returns a value for each copy of a rule. One is empty only where the key could change nothing:
// Nebula 1.6 ignores it, 1.7 and 1.8 admit every peer by it, and 1.9 takes its absence for any address.
func (x ruleExporter) localCIDRs(r config.Rule) (values []string) {
	scope, local := x.host.Networks(), slices.Clone(x.host.UnsafeNetworks())
	if r.LocalCIDR.IsValid() {
		scope = []netip.Prefix{r.LocalCIDR}
	} else if r.AnyLocal || x.defaultLocalCIDRAny {
		scope = everywhere
	}
	narrows := len(local) > 0
	for _, n := range x.host.Networks() {
		addr := netip.PrefixFrom(n.Addr(), n.Addr().BitLen())
		local, narrows = append(local, addr), narrows || !slices.ContainsFunc(scope, addr.Overlaps)
	}
	if !narrows {
		return []string{""}
	}
	for _, network := range scope {
		if slices.ContainsFunc(local, network.Overlaps) {
			values = append(values, network.Masked().String())
		}
	}
	return values
}
