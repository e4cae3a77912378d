package config

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Userspace configures a host that has no TUN device.
type Userspace struct {
	// Enabled needs no privilege. It is off because programs must then use a proxy or a mapped port, and each byte costs
	// more CPU. Turn it on where there is no /dev/net/tun. See journal/userspace.md.
	Enabled           bool
	SOCKS5, HTTPProxy netip.AddrPort // invalid when unset
	Password          string
	Forward, Expose   []PortMap
}

// PortMap passes what arrives at From on to To. In Forward, From is on loopback and To is in the overlay.
// In Expose, From has only a port, which is the overlay's.
type PortMap struct {
	From netip.AddrPort
	To   HostPort
	UDP  bool
}

const (
	passwordKey = "userspace.password"
	// maxPassword is what SOCKS5 can carry.
	maxPassword = 255
)

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// ParseHostPort reads a host and a port that is not 0.
func ParseHostPort(text string) (HostPort, error) {
	host, portText, err := net.SplitHostPort(text)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || host == "" || port == 0 {
		return HostPort{}, fmt.Errorf("%s is not a host and a port from 1 to 65535", quote(text))
	}
	return HostPort{Host: host, Port: uint16(port)}, nil
}

// parseListener takes a port alone for loopback's, and one behind a bare colon for every address's.
func parseListener(text string) (netip.AddrPort, bool) {
	switch {
	case !strings.Contains(text, ":"):
		text = "localhost:" + text
	case strings.HasPrefix(text, ":"):
		text = "0.0.0.0" + text
	}
	h, err := ParseHostPort(text)
	if strings.EqualFold(h.Host, "localhost") {
		h.Host = loopback.String()
	}
	addr, ok := h.AddrPort()
	return addr, ok && err == nil
}

func listener(v value) (netip.AddrPort, error) {
	addr, ok := parseListener(v.word())
	if none := v.tag == "!!str" && v.word() == ""; !ok && !none {
		return addr, v.expected(`a port on loopback, such as 1080, or an IP address and port, such as "0.0.0.0:1080"`)
	}
	return addr, nil
}

func password(v value) (string, error) {
	word, err := text(v)
	if word = strings.TrimSpace(word); len(word) > maxPassword {
		return "", v.errorf("is longer than the %d bytes that SOCKS5 can carry", maxPassword)
	}
	return word, err
}

const hostForm = `(?:[\w.-]+|\[[[:xdigit:]:.]+\])`

var (
	forwardForm = regexp.MustCompile(`^((?:` + hostForm + `?:)?\d+):(` + hostForm + `:\d+)(?i:/(tcp|udp))?$`)
	exposeForm  = regexp.MustCompile(`^(\d+)(?::(?:(` + hostForm + `):)?(\d+))?(?i:/(tcp|udp))?$`)
)

func forward(v value) (PortMap, error) {
	if m := forwardForm.FindStringSubmatch(v.word()); m != nil {
		from, ok := parseListener(m[1])
		to, err := ParseHostPort(m[2])
		switch {
		case ok && !from.Addr().IsLoopback():
			return PortMap{}, v.errorf("%s is not on loopback, and a forwarded port can have no password: use userspace.socks5 for other machines", from)
		case ok && err == nil:
			return PortMap{from, to, strings.EqualFold(m[3], "udp")}, nil
		}
	}
	return PortMap{}, v.expected(`a local port, a host and its port, such as "8445:files-a:445" or "5353:10.42.0.1:53/udp"`)
}

func expose(v value) (PortMap, error) {
	if m := exposeForm.FindStringSubmatch(v.word()); m != nil {
		from, ok := parseListener(m[1])
		to, err := ParseHostPort(cmp.Or(m[2], loopback.String()) + ":" + cmp.Or(m[3], m[1]))
		if ok && err == nil {
			return PortMap{netip.AddrPortFrom(netip.IPv6Unspecified(), from.Port()), to, strings.EqualFold(m[4], "udp")}, nil
		}
	}
	return PortMap{}, v.expected(`an overlay port, with its local one if that differs, such as "8080", "22:2222" or "53:127.0.0.53:53/udp"`)
}

func (f *File) validateUserspace(r *report) {
	u := f.Config.Userspace
	taken := map[PortMap]bool{}
	claim := func(key string, m PortMap) {
		if m.To = (HostPort{}); taken[m] {
			r.fail(f.Problem(key, "port %d is given twice", m.From.Port()))
		}
		taken[m] = true
		if !u.Enabled {
			r.warn(f.Problem(key, "has no effect without userspace.enabled"))
		}
	}
	proxy := func(key string, addr netip.AddrPort) {
		if !addr.IsValid() {
			return
		}
		claim(key, PortMap{From: addr})
		if !addr.Addr().IsLoopback() && u.Password == "" {
			r.fail(f.Problem(key, "%s would let other machines into the overlay: set %s, or give only the port, which is then on loopback", addr, passwordKey))
		}
	}
	proxy("userspace.socks5", u.SOCKS5)
	proxy("userspace.http_proxy", u.HTTPProxy)
	for _, m := range u.Forward {
		claim("userspace.forward", m)
	}
	clear(taken) // the overlay has ports of its own
	for _, m := range u.Expose {
		claim("userspace.expose", m)
	}
}

// CheckExposed warns of each exposed port that no rule opens.
func (f *File) CheckExposed() (warnings []Problem) {
	for _, m := range f.Config.Userspace.Expose {
		proto, name := ProtoTCP, "tcp"
		if m.UDP {
			proto, name = ProtoUDP, "udp"
		}
		if !f.Config.Firewall.opens(proto, m.From.Port()) {
			warnings = append(warnings, f.Problem("userspace.expose", "no peer can reach port %d: add a rule such as {proto: %s, port: %[1]d, host: any} to firewall.inbound", m.From.Port(), name))
		}
	}
	return warnings
}

// opens reports whether an inbound rule admits anyone to a port.
func (fw Firewall) opens(proto Proto, port uint16) bool {
	return slices.ContainsFunc(fw.Inbound, func(r Rule) bool {
		return (r.Proto == ProtoAny || r.Proto == proto) && !r.Fragment && (r.Ports.Any() || r.Ports.First <= port && port <= r.Ports.Last)
	})
}
