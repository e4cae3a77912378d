package daemon

import (
	"cmp"
	"context"
	"net/netip"

	"laneway/internal/mesh"
	"laneway/internal/mono"
	"laneway/internal/nebulaapi"
	"laneway/internal/pki"
)

// nebulaHost adds to the backend what Nebula's local sockets need.
type nebulaHost struct{ *backend }

func (d *process) newNebulaAPI(b *backend) *nebulaapi.Server {
	var defaultSocket string
	if d.socket != nil {
		defaultSocket = nebulaapi.DefaultFor(d.socket.path)
	}
	return nebulaapi.NewServer(nebulaHost{b}, d.log, defaultSocket)
}

func (h nebulaHost) Identity() *pki.Identity { return h.settings.current.Load().id }

func (h nebulaHost) KnownHosts(ctx context.Context) (hosts []netip.Addr, err error) {
	err = h.parts.control.call(ctx, func(mono.Time) { hosts = h.parts.mesh.KnownHosts() })
	return hosts, err
}

func (h nebulaHost) Tunnels(ctx context.Context, addr netip.Addr) (all []nebulaapi.Tunnel, err error) {
	err = h.parts.control.call(ctx, func(now mono.Time) {
		for _, t := range h.parts.mesh.Tunnels(addr, now) {
			all = append(all, describeTunnel(t))
		}
	})
	return all, err
}

func describeTunnel(t mesh.TunnelStatus) nebulaapi.Tunnel {
	tunnel := nebulaapi.Tunnel{
		Addrs: t.Peer.Addrs, LocalIndex: uint32(t.LocalIndex), RemoteIndex: uint32(t.RemoteIndex),
		Candidates: t.Candidates, Cert: t.Peer.Cert, Sent: t.Activity.TxPackets, Remote: t.Remote, Primary: t.Primary,
	}
	if t.Relay.IsValid() {
		tunnel.Via = []netip.Addr{t.Relay}
	}
	for _, e := range t.Entries {
		entry := nebulaapi.RelayEntry{
			Type: nebulaapi.Terminal, State: nebulaapi.Requested,
			PeerAddr: e.Target, LocalIndex: uint32(e.LocalIndex), RemoteIndex: uint32(e.RemoteIndex),
		}
		if e.Forwards {
			entry.Type = nebulaapi.Forwarding
		}
		if e.Usable {
			entry.State = nebulaapi.Established
		}
		tunnel.Targets, tunnel.Entries = append(tunnel.Targets, e.Target), append(tunnel.Entries, entry)
	}
	return tunnel
}

func (h nebulaHost) Handshakes(ctx context.Context) (all []nebulaapi.Tunnel, err error) {
	err = h.parts.control.call(ctx, func(mono.Time) {
		for _, p := range h.parts.mesh.Handshakes() {
			all = append(all, nebulaapi.Tunnel{Addrs: []netip.Addr{p.Addr}, Candidates: p.Remotes})
		}
	})
	return all, err
}

func (h nebulaHost) Sources(ctx context.Context, addr netip.Addr) (nebulaapi.Sources, error) {
	sources := nebulaapi.Sources{}
	return sources, h.parts.control.call(ctx, func(mono.Time) {
		for source, a := range h.parts.mesh.Sources(addr) {
			sources[source] = nebulaapi.Addresses{Learned: a.Learned, Reported: a.Reported, Relays: append([]netip.Addr{}, a.Relays...)}
		}
	})
}

func (h nebulaHost) QueryLighthouses(ctx context.Context, addr netip.Addr) error {
	return h.parts.control.call(ctx, func(now mono.Time) { h.parts.mesh.QueryLighthouses(addr, now) })
}

func (h nebulaHost) Connect(ctx context.Context, addr netip.Addr, remote netip.AddrPort) error {
	return h.change(ctx, func(now mono.Time) error { return h.parts.mesh.CreateTunnel(addr, remote, now) })
}

func (h nebulaHost) ChangeRemote(ctx context.Context, addr netip.Addr, remote netip.AddrPort) error {
	return h.change(ctx, func(now mono.Time) error { return h.parts.mesh.ChangeRemote(addr, remote, now) })
}

func (h nebulaHost) Disconnect(ctx context.Context, addr netip.Addr, tellPeer bool) error {
	end := h.parts.mesh.ForgetPeer
	if tellPeer {
		end = h.parts.mesh.ClosePeer
	}
	return h.change(ctx, func(now mono.Time) error { return end(addr, now) })
}

// change runs f on the control goroutine.
func (h nebulaHost) change(ctx context.Context, f func(mono.Time) error) error {
	var refusal error
	err := h.parts.control.call(ctx, func(now mono.Time) { refusal = f(now) })
	return cmp.Or(err, refusal)
}
