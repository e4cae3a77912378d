package policy

import (
	"slices"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/pki"
)

// Own is the part of a host's own files on which Apply depends. The authority needs it
// to write a file that means the same to a Nebula. The zero value has the defaults.
type Own struct {
	Port                uint16 `json:"port,omitempty"`
	NoRelays            bool   `json:"no_relays,omitempty"`
	NoSharedRules       bool   `json:"no_shared_rules,omitempty"`
	DefaultLocalCIDRAny bool   `json:"default_local_cidr_any,omitempty"`
	// CAs has, as PEM, those that the policy lacks.
	CAs string `json:"cas,omitempty"`
	// OnlyOtherCAs says that the host has no more than those.
	OnlyOtherCAs bool `json:"only_other_cas,omitempty"`
	// Inbound and Outbound have only the rules that name one of the fleet's CAs.
	Inbound  []Rule `json:"inbound,omitempty"`
	Outbound []Rule `json:"outbound,omitempty"`
	// Barred has the entries of the host's own blocklist whose renewals it refuses too.
	Barred Holders `json:"barred,omitempty"`
	// BarsMore says that Barred is empty for lack of room.
	BarsMore bool `json:"bars_more,omitempty"`
	// LastCredentials is config.File.LastCredentials.
	LastCredentials string `json:"last_credentials,omitempty"`
}

// OwnOf describes a host's own configuration and CAs.
func (s *Signed) OwnOf(f *config.File, cas []cert.Certificate) *Own {
	cfg := f.Config
	byCA := func(rules []config.Rule) (found []Rule) {
		for _, r := range rules {
			if slices.Contains(s.Lineage, r.CASha) {
				found = append(found, Rule(r))
			}
		}
		return found
	}
	others := s.otherCAs(cas)
	return &Own{
		Port: cfg.Listen.Port, NoRelays: !cfg.Relay.UseRelays, NoSharedRules: !cfg.Fleet.SharedRules, DefaultLocalCIDRAny: cfg.Firewall.DefaultLocalCIDRAny,
		CAs: pki.EncodeCerts(others...), OnlyOtherCAs: len(others) > 0 && len(others) == len(cas),
		Inbound: byCA(cfg.Firewall.Inbound), Outbound: byCA(cfg.Firewall.Outbound), LastCredentials: f.LastCredentials,
	}
}

// Additions is Apply for the host that has certs, but leaves out the rules that are in its own files.
func (s *Signed) Additions(own Own, certs []cert.Certificate) (_ *config.Config, m pki.Material, err error) {
	cfg := config.Default()
	cfg.Listen.Port, cfg.Relay.UseRelays, cfg.Fleet.SharedRules = own.Port, !own.NoRelays, !own.NoSharedRules
	cfg.Firewall.DefaultLocalCIDRAny, cfg.Firewall.Inbound, cfg.Firewall.Outbound = own.DefaultLocalCIDRAny, configRules(own.Inbound), configRules(own.Outbound)
	if m.Certs = certs; own.CAs != "" {
		if m.CAs, err = pki.ParseCerts([]byte(own.CAs)); err != nil {
			return nil, m, err
		}
	}
	cfg, m = s.Apply(cfg, m)
	cfg.Firewall.Inbound, cfg.Firewall.Outbound = cfg.Firewall.Inbound[len(own.Inbound):], cfg.Firewall.Outbound[len(own.Outbound):]
	return cfg, m, nil
}
