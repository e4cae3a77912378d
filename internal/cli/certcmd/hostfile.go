package certcmd

import (
	"bytes"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"text/template"

	"laneway/internal/config"
)

//go:embed host.yml.tmpl
var hostTemplate string

// hostFile is what init puts in one host's configuration.
type hostFile struct {
	Name           string
	Network        netip.Prefix
	CA, Cert, Key  string
	Lighthouse     config.HostPort
	LighthouseAddr netip.Addr // in the overlay
	Inbound        []opening
}

type opening struct {
	Proto, Port string
}

func (h hostFile) IsLighthouse() bool { return h.Network.Addr() == h.LighthouseAddr }

// NeedsIPv6 is false unless it has to be, because a host with IPv6 turned off cannot listen on "::".
func (h hostFile) NeedsIPv6() bool { return strings.Contains(h.Lighthouse.Host, ":") }

func (h hostFile) Summary() string {
	if h.IsLighthouse() {
		return fmt.Sprintf("%s, the lighthouse, on UDP %s", h.Network.Addr(), h.Lighthouse)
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

func parseLighthouse(text string) (config.HostPort, error) {
	host, portText, err := net.SplitHostPort(text)
	if err != nil {
		host, portText = strings.Trim(text, "[]"), "4242"
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	lighthouse := config.HostPort{Host: host, Port: uint16(port)}
	addr, isAddr := lighthouse.AddrPort()
	isName := hostName.MatchString(host) && strings.Trim(host, "0123456789.") != "" // digits alone are a mistyped address
	switch {
	case err != nil || port == 0 || !isAddr && !isName:
		return lighthouse, fmt.Errorf("--lighthouse: %q is not an address or DNS name with an optional port", text)
	case addr.Addr().IsUnspecified():
		return lighthouse, fmt.Errorf("--lighthouse: other hosts cannot send to %s: give the first host's real address", host)
	}
	return lighthouse, nil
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
