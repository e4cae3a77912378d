package nebulaapi

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// This file has the commands about tunnels and underlay addresses.

var errNoTunnel = errors.New("no tunnel")

func primary(ctx context.Context, host Host, addr netip.Addr) (Tunnel, error) {
	tunnels, err := host.Tunnels(ctx, addr)
	if err != nil {
		return Tunnel{}, err
	}
	i := slices.IndexFunc(tunnels, func(t Tunnel) bool { return t.Primary })
	if i < 0 {
		return Tunnel{}, fmt.Errorf("%w to %s", errNoTunnel, addr)
	}
	return tunnels[i], nil
}

// allTunnels asks for one host at a time, so that a long list does not hold up the daemon's handshakes.
func allTunnels(ctx context.Context, host Host) (all []Tunnel, err error) {
	addrs, err := host.KnownHosts(ctx)
	for _, addr := range addrs {
		tunnels, err := host.Tunnels(ctx, addr)
		if err != nil {
			return nil, err
		}
		all = append(all, slices.DeleteFunc(tunnels, func(t Tunnel) bool { return t.Addrs[0] != addr })...)
	}
	return all, err
}

func (t Tunnel) withoutNulls() Tunnel {
	t.Candidates, t.Via, t.Targets = nonNil(t.Candidates), nonNil(t.Via), nonNil(t.Targets)
	return t
}

func reportTunnels(tunnels []Tunnel, err error) (output, error) {
	if err != nil {
		return output{}, err
	}
	var text strings.Builder
	for i, t := range tunnels {
		tunnels[i] = t.withoutNulls()
		fmt.Fprintf(&text, "%v: %v\n", t.Addrs, t.Candidates)
	}
	return report(nonNil(tunnels), text.String())
}

func listTunnels(ctx context.Context, c *call) (output, error) {
	all, err := allTunnels(ctx, c.host)
	return reportTunnels(slices.DeleteFunc(all, func(t Tunnel) bool { return !t.Primary && !c.has("by-index") }), err)
}

func listPending(ctx context.Context, c *call) (output, error) {
	return reportTunnels(c.host.Handshakes(ctx))
}

func printTunnel(ctx context.Context, c *call) (output, error) {
	t, err := primary(ctx, c.host, c.addr)
	if err != nil {
		return output{}, err
	}
	return reportJSON(t.withoutNulls())
}

func printRelays(ctx context.Context, c *call) (output, error) {
	all, err := allTunnels(ctx, c.host)
	if err != nil {
		return output{}, err
	}
	via := map[netip.Addr][]netip.Addr{}
	for _, t := range all {
		for _, addr := range t.Addrs {
			if t.Primary {
				via[addr] = t.Via
			}
		}
	}
	type relay struct {
		NebulaAddr    netip.Addr
		RelayForAddrs []RelayEntry
	}
	var list struct{ Relays []relay }
	for _, t := range all {
		for i, e := range t.Entries {
			t.Entries[i].RelayedThrough = via[e.PeerAddr]
		}
		if len(t.Entries) > 0 {
			list.Relays = append(list.Relays, relay{t.Addrs[0], t.Entries})
		}
	}
	return reportJSON(list)
}

func listSources(ctx context.Context, c *call) (output, error) {
	addrs, err := c.host.KnownHosts(ctx)
	if err != nil {
		return output{}, err
	}
	type row struct {
		Addr    netip.Addr `json:"vpnAddr"`
		Sources Sources    `json:"addrs"`
	}
	rows := []row{}
	var text strings.Builder
	for _, addr := range addrs {
		sources, err := c.host.Sources(ctx, addr)
		if err != nil {
			return output{}, err
		}
		rows = append(rows, row{addr, sources})
		line, _ := reportJSON(sources) // addresses always encode
		fmt.Fprintf(&text, "%s: %s", addr, line.text)
	}
	return report(rows, text.String())
}

func queryLighthouse(ctx context.Context, c *call) (output, error) {
	sources, err := c.host.Sources(ctx, c.addr)
	if err := errors.Join(err, c.host.QueryLighthouses(ctx, c.addr)); err != nil {
		return output{}, err
	}
	if len(sources) == 0 {
		sources = nil
	}
	return reportJSON(sources)
}

func closeTunnel(ctx context.Context, c *call) (output, error) {
	return done("Closed", c.host.Disconnect(ctx, c.addr, !c.has("local-only")))
}

func (c *call) remote() (netip.AddrPort, error) {
	remote, err := netip.ParseAddrPort(c.value("address"))
	if err != nil {
		return remote, fmt.Errorf("-address must be an IP address and a port, not %q", c.value("address"))
	}
	return netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port()), nil
}

func createTunnel(ctx context.Context, c *call) (output, error) {
	remote, err := c.remote()
	if err != nil && c.value("address") != "" {
		return output{}, err
	}
	return done("Created", c.host.Connect(ctx, c.addr, remote))
}

func changeRemote(ctx context.Context, c *call) (output, error) {
	remote, err := c.remote()
	if err != nil {
		return output{}, err
	}
	return done("Changed", c.host.ChangeRemote(ctx, c.addr, remote))
}
