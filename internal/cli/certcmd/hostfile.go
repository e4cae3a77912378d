package certcmd

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/template"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/fleet/policy"
	"laneway/internal/logging"
	"laneway/internal/pki"
)

//go:embed host.yml.tmpl
var hostTemplate string

// hostFile is what init puts in one host's configuration.
type hostFile struct {
	Name          string
	Network       netip.Prefix
	CA, Cert, Key string
	Lighthouses   []lighthouse
	Inbound       []opening
	Stripe        bool
	// Version1 is set if the certificate has the format that old releases of Nebula can run with.
	Version1 bool
	// Shared is what the fleet of a host that joins says. Any other host takes only the cipher.
	Shared policy.Rules
}

type opening struct {
	Proto, Port string
}

// AsLighthouse returns where the others reach this host, or nil if it is no lighthouse.
func (h hostFile) AsLighthouse() *config.HostPort {
	if i := slices.IndexFunc(h.Lighthouses, func(l lighthouse) bool { return l.Overlay == h.Network.Addr() }); i >= 0 {
		return &h.Lighthouses[i].Underlay
	}
	return nil
}

// Others returns the lighthouses that are not this host.
func (h hostFile) Others() []lighthouse {
	return slices.DeleteFunc(slices.Clone(h.Lighthouses), func(l lighthouse) bool { return l.Overlay == h.Network.Addr() })
}

// NeedsIPv6 is false unless it has to be, because a host with IPv6 turned off cannot listen on "::".
func (h hostFile) NeedsIPv6() bool {
	is6 := func(a config.HostPort) bool { return strings.Contains(a.Host, ":") }
	return slices.ContainsFunc(h.Lighthouses, func(l lighthouse) bool { return is6(l.Underlay) }) ||
		slices.ContainsFunc(h.Shared.Lighthouses, func(l policy.Lighthouse) bool { return slices.ContainsFunc(l.Remotes, is6) })
}

func (h hostFile) Summary() string {
	if underlay := h.AsLighthouse(); underlay != nil {
		return fmt.Sprintf("%s, a lighthouse, on UDP %s", h.Network.Addr(), underlay)
	}
	return h.Network.Addr().String()
}

// IndentPEM makes PEM the value of a key in a section.
func IndentPEM(pem string) string { return strings.ReplaceAll(strings.TrimSpace(pem), "\n", "\n    ") }

// JoinedConfig returns the configuration of a host that has joined a fleet. It names no lighthouse, since the policy may change those.
func JoinedConfig(c cert.Certificate, key []byte, p *policy.Signed) ([]byte, error) {
	inbound, _ := parseAllow(nil)
	return hostFile{
		Name: logging.Escape(c.Name()), Network: c.Networks()[0], Inbound: inbound, Version1: c.Version() == cert.Version1, Shared: p.Rules,
		CA: p.CAs, Cert: pki.EncodeCerts(c), Key: string(cert.MarshalPrivateKeyToPEM(c.Curve(), key)),
	}.render()
}

// render writes the file, and loads it to be sure that the daemon will.
func (h hostFile) render() ([]byte, error) {
	var text bytes.Buffer
	if err := template.Must(template.New("").Funcs(template.FuncMap{"indent": IndentPEM}).Parse(hostTemplate)).Execute(&text, h); err != nil {
		return nil, err
	}
	if _, err := config.Parse(h.Name+".yml", text.Bytes()); err != nil {
		return nil, fmt.Errorf("these flags give a configuration that does not load: %w", err)
	}
	return text.Bytes(), nil
}

var protoAndPort = regexp.MustCompile(`^(tcp|udp)/(any|[1-9]\d{0,4}(?:-[1-9]\d{0,4})?)$`)

func parseAllow(items []string) ([]opening, error) {
	openings := []opening{{"icmp", "any"}}
	for _, item := range items {
		if item == "any" {
			openings = append(openings, opening{"any", "any"})
			continue
		}
		m := protoAndPort.FindStringSubmatch(item)
		if m == nil || !arePorts(m[2]) {
			return nil, fmt.Errorf("--allow: %q is not like tcp/22, udp/5000-5010 or any", item)
		}
		openings = append(openings, opening{m[1], m[2]})
	}
	return openings, nil
}

func arePorts(span string) bool {
	for port := range strings.SplitSeq(span, "-") {
		if _, err := strconv.ParseUint(port, 10, 16); errors.Is(err, strconv.ErrRange) {
			return false
		}
	}
	return true
}
