package certcmd

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"laneway/internal/config"
	"laneway/internal/safefile"
)

// lighthouse is one value of --lighthouse.
type lighthouse struct {
	name     string // empty if it goes by position: the first has the network's first address, and so on
	Underlay config.HostPort
	Overlay  netip.Addr
}

func parseLighthouse(text string) (lighthouse, error) {
	var l lighthouse
	address := strings.TrimSpace(text)
	if name, rest, named := strings.Cut(address, "="); named {
		l.name, address = name, rest
	}
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		host, portText = strings.Trim(address, "[]"), "4242"
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	l.Underlay = config.HostPort{Host: host, Port: uint16(port)}
	addr, isAddr := l.Underlay.AddrPort()
	switch {
	case err == nil && isAddr && addr.Addr().IsUnspecified():
		return l, fmt.Errorf("--lighthouse: other hosts cannot send to %s: give the lighthouse's real address", host)
	case err != nil || !l.Underlay.Reachable():
		return l, fmt.Errorf("--lighthouse: %q is not an address or DNS name with an optional port", text)
	}
	return l, nil
}

// lighthouses finds the overlay address of each --lighthouse among the hosts of the book, old and new. A fleet's other lighthouses follow.
func (o *initOptions) lighthouses(book *addressBook) ([]lighthouse, error) {
	var all []lighthouse
	position := book.network.Addr()
	for _, text := range o.lighthouse {
		l, err := parseLighthouse(text)
		if err != nil {
			return nil, err
		}
		if underlay, ok := l.Underlay.AddrPort(); ok && book.network.Contains(underlay.Addr()) {
			return nil, fmt.Errorf("--lighthouse %s lies in the overlay %s: give its real address, or choose another --network", underlay.Addr(), book.network)
		}
		position = position.Next()
		if l.Overlay = book.sharedLighthouse(l); !l.Overlay.IsValid() {
			if l.Overlay, err = o.ownLighthouse(book, text, l.name, position); err != nil {
				return nil, err
			}
		}
		if slices.ContainsFunc(all, func(other lighthouse) bool { return other.Overlay == l.Overlay || other.Underlay == l.Underlay }) {
			return nil, fmt.Errorf("--lighthouse %s: that host or address is given twice", text)
		}
		all = append(all, l)
	}
	for _, shared := range book.rules.Lighthouses {
		if !slices.ContainsFunc(all, func(l lighthouse) bool { return l.Overlay == shared.Addr }) {
			all = append(all, lighthouse{Underlay: shared.Remotes[0], Overlay: shared.Addr})
		}
	}
	return all, nil
}

// sharedLighthouse returns the address of the lighthouse in the fleet's rules that has l's name or else its real address, or the zero Addr.
func (b *addressBook) sharedLighthouse(l lighthouse) netip.Addr {
	for _, h := range b.fleet {
		if m := h.Machine(); m.Name == l.name && !h.ShutOut() && b.rules.IsLighthouse(m.Addr) {
			return m.Addr
		}
	}
	for _, shared := range b.rules.Lighthouses {
		if l.name == "" && slices.Contains(shared.Remotes, l.Underlay) {
			return shared.Addr
		}
	}
	return netip.Addr{}
}

// ownLighthouse returns the address of the directory's host that has a name, or with none, a position.
func (o *initOptions) ownLighthouse(book *addressBook, flag, name string, position netip.Addr) (netip.Addr, error) {
	i := slices.IndexFunc(book.hosts, func(h member) bool { return h.name == name || name == "" && h.network.Addr() == position })
	if i < 0 {
		return netip.Addr{}, fmt.Errorf("--lighthouse %s: no host is there to be it: name one host for each lighthouse, or write it as NAME=ADDRESS", flag)
	}
	host := book.hosts[i]
	if f, err := config.Load(o.path(host.name + ".yml")); err == nil && !f.Config.Lighthouse.AmLighthouse {
		return netip.Addr{}, fmt.Errorf("--lighthouse %s would be %s, which is no lighthouse: add a new host, and write it as NAME=ADDRESS", flag, host.name)
	}
	return host.network.Addr(), nil
}

// lighthousesFile tells a fleet where the lighthouses are, which their own configurations do not say.
const lighthousesFile = "lighthouses.json"

type rememberedLighthouses struct {
	Format      int                              `json:"format"`
	Lighthouses map[netip.Addr][]config.HostPort `json:"lighthouses"`
}

func writeLighthouses(path string, all []lighthouse) error {
	r := rememberedLighthouses{1, map[netip.Addr][]config.HostPort{}}
	for _, l := range all {
		r.Lighthouses[l.Overlay] = []config.HostPort{l.Underlay}
	}
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return safefile.Write(path, append(text, '\n'))
}

// readLighthouses returns their real addresses by their overlay ones. A directory need not have the file.
func readLighthouses(path string) (map[netip.Addr][]config.HostPort, error) {
	var r rememberedLighthouses
	text, err := config.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if json.Unmarshal(text, &r) != nil || r.Format != 1 {
		return nil, fmt.Errorf("%s is damaged, or from a later version: remove it", path)
	}
	return r.Lighthouses, nil
}
