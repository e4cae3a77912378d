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

	"laneway/internal/config"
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
	// Version1 is set if the certificate has the format that old releases of Nebula can run with.
	Version1 bool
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
	return slices.ContainsFunc(h.Lighthouses, func(l lighthouse) bool { return strings.Contains(l.Underlay.Host, ":") })
}

func (h hostFile) Summary() string {
	if underlay := h.AsLighthouse(); underlay != nil {
		return fmt.Sprintf("%s, a lighthouse, on UDP %s", h.Network.Addr(), underlay)
	}
	return h.Network.Addr().String()
}

// render writes the file, and loads it to be sure that the daemon will.
func (h hostFile) render() ([]byte, error) {
	indent := func(pem string) string { return strings.ReplaceAll(strings.TrimSpace(pem), "\n", "\n    ") }
	var text bytes.Buffer
	if err := template.Must(template.New("").Funcs(template.FuncMap{"indent": indent}).Parse(hostTemplate)).Execute(&text, h); err != nil {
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
