package lab

import (
	"cmp"
	"maps"
	"net/netip"
	"os"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// TUN is the name of every daemon's device, unless its settings say otherwise.
const TUN = "nebula1"

// Settings are config values by dotted key, such as {"lanes.count": 0}. A value
// is anything that marshals to YAML. It replaces what was at its key, and nil
// removes the key.
type Settings map[string]any

// Small keeps a daemon light, for labs with more daemons than cores.
func Small() Settings { return Settings{"routines": 2} }

// Tuned is what an expert would give a Nebula that has the given CPUs to itself.
// Builds that pin their threads would otherwise put both ends on the same cores.
func Tuned(cpus []int) Settings {
	return Settings{
		"routines": len(cpus), "tun.tx_queue": 5000, "tun.cpu_affinity": cpus,
		"listen.read_buffer": 16 << 20, "listen.write_buffer": 16 << 20,
	}
}

// With returns a copy of s with more laid over it.
func (s Settings) With(more Settings) Settings {
	merged := Settings{}
	maps.Copy(merged, s)
	maps.Copy(merged, more)
	return merged
}

// applyTo writes s into a YAML tree, parents before their children.
func (s Settings) applyTo(root map[string]any) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		parts, node := strings.Split(key, "."), root
		for _, part := range parts[:len(parts)-1] {
			child := map[string]any{}
			if old, ok := node[part].(map[string]any); ok {
				maps.Copy(child, old) // it may be the caller's
			}
			node[part], node = child, child
		}
		if last := parts[len(parts)-1]; s[key] == nil {
			delete(node, last)
		} else {
			node[last] = s[key]
		}
	}
}

// defaults is an untuned config that admits everything.
func (d *Daemon) defaults() Settings {
	o, lab := d.options, d.Host.lab
	allowAll := []map[string]string{{"port": "any", "proto": "any", "host": "any"}}
	s := Settings{
		"pki.ca": d.File("ca.crt"), "pki.cert": d.File("host.crt"), "pki.key": d.File("host.key"),
		"listen.host": "0.0.0.0", "listen.port": Port,
		"tun.dev": TUN, "tun.mtu": lab.Options.MTU - 60,
		"firewall.inbound": allowAll, "firewall.outbound": allowAll,
		"control.socket":  d.Socket(),
		"static_host_map": d.staticHosts(),
	}
	if lab.Options.IPv6 {
		s["listen.host"], s["tun.mtu"], s["static_map.network"] = "[::]", lab.Options.MTU-80, "ip"
	}
	if slices.Contains(o.Lighthouses, d.Host) {
		s["lighthouse.am_lighthouse"] = true
	} else if len(o.Lighthouses) > 0 {
		s["lighthouse.hosts"], s["punchy.punch"], s["punchy.respond"] = overlays(o.Lighthouses), true, true
	}
	if slices.Contains(o.Relays, d.Host) {
		s["relay.am_relay"] = true
	} else if len(o.Relays) > 0 {
		s["relay.relays"] = overlays(o.Relays)
	}
	return s
}

func (d *Daemon) staticHosts() map[string][]string {
	known := slices.Concat(d.options.Peers, d.options.Lighthouses)
	if len(known) == 0 && d.options.Peers == nil {
		known = slices.DeleteFunc(slices.Clone(d.Host.lab.Hosts), func(h *Host) bool { return h.options.NAT != NoNAT })
	}
	hosts := map[string][]string{}
	for _, h := range known {
		if h == d.Host {
			continue
		}
		hosts[h.Overlay.String()] = []string{h.Endpoint().String()}
		if d.options.Cert.IPv6 {
			hosts[h.Overlay6.String()] = []string{h.Endpoint().String()}
		}
	}
	return hosts
}

func overlays(hosts []*Host) []string {
	list := make([]string, len(hosts))
	for i, h := range hosts {
		list[i] = h.Overlay.String()
	}
	return list
}

// Configure lays more settings over the config file. The daemon sees them after
// Reload or Restart.
func (d *Daemon) Configure(more Settings) error {
	d.options.Settings = d.options.Settings.With(more)
	root := map[string]any{}
	d.defaults().applyTo(root)
	d.options.Settings.applyTo(root)
	text, err := yaml.Marshal(root)
	if err != nil {
		return err
	}
	return os.WriteFile(d.ConfigPath(), text, 0o600)
}

// Recertify writes a fresh key and certificate, as Configure writes settings.
func (d *Daemon) Recertify(o CertOptions) (err error) {
	h := d.Host
	o.Name = cmp.Or(o.Name, h.Name)
	if len(o.Networks) == 0 {
		o.Networks = []netip.Prefix{netip.PrefixFrom(h.Overlay, OverlayNet.Bits())}
	}
	if o.IPv6 {
		o.Networks = append(slices.Clone(o.Networks), netip.PrefixFrom(h.Overlay6, OverlayNet6.Bits()))
	}
	if d.Identity, err = cmp.Or(o.CA, h.lab.CA).Issue(o); err != nil {
		return err
	}
	return cmp.Or(os.WriteFile(d.File("host.crt"), d.Identity.CertPEM, 0o600), os.WriteFile(d.File("host.key"), d.Identity.KeyPEM, 0o600))
}

// Trust replaces the authorities that the daemon accepts, as Configure writes settings.
func (d *Daemon) Trust(cas ...*CA) error {
	var text []byte
	for _, ca := range cas {
		text = append(text, ca.PEM...)
	}
	return os.WriteFile(d.File("ca.crt"), text, 0o600)
}
