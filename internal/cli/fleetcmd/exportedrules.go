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
	// FromExport is always set. Laneway passes over such a rule once the host has joined.
	FromExport bool `yaml:"x-from-export"`
}

var (
	protoNames = map[config.Proto]string{config.ProtoAny: "any", config.ProtoICMP: "icmp", config.ProtoTCP: "tcp", config.ProtoUDP: "udp"}
	// everywhere stands for "local_cidr: any", which Nebula 1.9 refuses.
	everywhere = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}
	// refusedBy16 admits nothing, as TCP has no broadcast. Nebula 1.6 sees no condition in it, and so refuses the whole firewall, also at a reload.
	refusedBy16 = exportedRule{Proto: "tcp", Port: "1", LocalCIDR: "255.255.255.255/32", FromExport: true}
)

// ruleExporter writes firewall rules so that each Nebula which can run with a certificate reads them as Laneway does.
type ruleExporter struct {
	host                cert.Certificate
	defaultLocalCIDRAny bool
}

func (x ruleExporter) rules(rules []config.Rule) (all []exportedRule) {
	for _, r := range rules {
		e := exportedRule{Proto: protoNames[r.Proto], Port: "any", Host: r.Host, Groups: r.Groups, CAName: r.CAName, CASha: r.CASha, FromExport: true}
		if r.Fragment {
			e.Port = "fragment"
		} else if !r.Ports.Any() {
			e.Port = fmt.Sprintf("%d-%d", r.Ports.First, r.Ports.Last)
		}
		remotes := x.remoteCIDRs(r.CIDR)
		switch {
		case len(remotes) > 0:
		case r.Host != "" || len(r.Groups) > 0:
			remotes = []string{""}
		case !r.CIDR.IsValid():
			e.Host, remotes = "any", []string{""}
		}
		for _, e.LocalCIDR = range x.localCIDRs(r) {
			for _, e.CIDR = range remotes {
				all = append(all, e)
			}
		}
	}
	return all
}

// remoteCIDRs returns a value for each copy of a rule, or none if no peer can be in the network.
func (x ruleExporter) remoteCIDRs(network netip.Prefix) (values []string) {
	switch old := x.host.Version() == cert.Version1; {
	case !network.IsValid(), old && network.Addr().Is6(): // the host has no IPv6, and up to 1.9 Nebula takes ::/0 for everybody
		return nil
	case !old, network.Bits() == 0, !network.Contains(netip.IPv4Unspecified()):
		return []string{network.String()}
	}
	// Up to 1.8 it also takes any network with 0.0.0.0 for everybody, so these leave that one address out.
	for bit := network.Bits(); bit < 32; bit++ {
		var upperHalf [4]byte
		upperHalf[bit/8] = 0x80 >> (bit % 8)
		values = append(values, netip.PrefixFrom(netip.AddrFrom4(upperHalf), bit+1).String())
	}
	return values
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
