// Package hostmaptest runs one machine of package mesh alone, over a real plane, and writes down what it sends.
package hostmaptest

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/handshake"
	"laneway/internal/mesh/hostmap"
	"laneway/internal/mono"
	"laneway/internal/path"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
	"laneway/internal/plane"
	"laneway/internal/route"
	"laneway/internal/timer"
	"laneway/internal/uplink"
	"laneway/internal/wire"
)

// hosts are the names that a transcript may use. The machine under test is self's.
var hosts = []string{"self", "relay", "a", "b"}

func number(host string) byte { return byte(slices.Index(hosts, host) + 1) }

// Addr returns a host's overlay address.
func Addr(host string) netip.Addr { return netip.AddrFrom4([4]byte{10, 0, 0, number(host)}) }

// Underlay returns where a host listens.
func Underlay(host string) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, number(host)}), 4242)
}

// Name returns the host that has an address of either kind.
func Name(addr netip.Addr) string { return hosts[addr.As4()[3]-1] }

// Must is for what cannot fail in a sound test.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Rig is an Env on a virtual clock, with a transcript.
type Rig struct {
	hostmap.Env
	Now mono.Time
	// PeerVersions are those of the certificates of later tunnels' peers. None means version 2.
	PeerVersions []cert.Version

	ca      *pkitest.CA
	text    strings.Builder
	tunnels []*hostmap.Tunnel
	names   []string
}

// New returns a Rig with the default configuration and no tunnels.
func New() *Rig {
	r, cfg := &Rig{Now: mono.Start, ca: pkitest.NewCA("ca")}, config.Default()
	id := r.Identity("self")
	r.Plane = plane.New(plane.Config{
		Cipher: cfg.Cipher, Firewall: Must(firewall.New(cfg.Firewall, id.Initiating().Cert, id.CAs())), Routes: route.New(id.Networks(), cfg.Tun, nil),
		Receivers: 1, Epoch: 1, NewIO: func() plane.IO { return wireTap{r} }, Notify: func(plane.Event) bool { return true }, Alarm: r.alarm,
	})
	r.Self = &hostmap.Self{
		Config: cfg, Identity: id, Handshakes: Must(handshake.NewHost(id, cfg.Cipher)), Ports: []uint16{4242}, Links: new(uplink.Set),
		Wall: func() time.Time { return pkitest.NotBefore.Add(time.Duration(r.Now)) }, Entropy: rand.NewChaCha8([32]byte{}),
	}
	r.Table, r.Out = hostmap.NewTable(false), hostmap.NewMessenger(r.Plane, slog.New(slog.DiscardHandler))
	r.Timers, r.Rand, r.Budget = new(timer.Queue), rand.New(rand.NewPCG(1, 1)), new(path.Budget)
	return r
}

func (r *Rig) alarm(at mono.Time) {
	r.Timers.New(func(now mono.Time) { r.alarm(r.Plane.Expire(now)) }).Set(max(at, r.Now+1))
}

func certOf(host string) pkitest.Host {
	return pkitest.Host{Name: host, Networks: []string{Addr(host).String() + "/24"}}
}

// Identity issues one for a host.
func (r *Rig) Identity(host string) *pki.Identity { return r.ca.Identity(certOf(host)) }

// HostOf returns the peer of a tunnel, whose name is the peer's, or that, a dot and a number.
func HostOf(tunnel string) string {
	host, _, _ := strings.Cut(tunnel, ".")
	return host
}

// AddPrimary makes a tunnel that is its peer's primary.
func (r *Rig) AddPrimary(name string, laneway bool, path plane.Path) *hostmap.Tunnel {
	host := certOf(HostOf(name))
	host.Versions = r.PeerVersions
	peer, index := r.ca.Peer(host), wire.Index(len(r.tunnels)+1)
	spec := plane.TunnelSpec{LocalIndex: index, RemoteIndex: index, Initiator: true, Addrs: peer.Addrs, Peer: firewall.PeerOf(peer), Path: path}
	if laneway {
		spec.Offer = &wire.Offer{Epoch: 1}
	}
	t := &hostmap.Tunnel{Tunnel: Must(r.Plane.AddTunnel(spec, r.Now)), Cert: peer, Own: r.Self.Identity.Initiating(), Created: r.Now}
	r.Table.Insert(t)
	t.Accept(hostmap.Unwatched{})
	r.Table.SetPrimary(t.Peer, t)
	r.Plane.SetPrimary(t.Tunnel, r.Now)
	r.tunnels, r.names = append(r.tunnels, t), append(r.names, name)
	return t
}

// Tunnel returns one that AddPrimary has made.
func (r *Rig) Tunnel(name string) *hostmap.Tunnel { return r.tunnels[slices.Index(r.names, name)] }

// NameOf is the reverse of Tunnel.
func (r *Rig) NameOf(t *hostmap.Tunnel) string { return r.names[t.LocalIndex()-1] }

// Wait lets time pass, and calls after whenever timers have fired.
func (r *Rig) Wait(d time.Duration, after func()) {
	end := r.Now.Add(d)
	for r.Timers.Deadline() <= end {
		r.Now = max(r.Now, r.Timers.Deadline())
		r.Timers.Run(r.Now)
		after()
	}
	r.Now = end
}

// Say adds a line to the transcript.
func (r *Rig) Say(format string, args ...any) {
	fmt.Fprintf(&r.text, "%5d ms  %s\n", r.Now.Sub(mono.Start).Milliseconds(), fmt.Sprintf(format, args...))
}

// Transcript returns the lines since the last call.
func (r *Rig) Transcript() string {
	defer r.text.Reset()
	return r.text.String()
}

// marker is the only lane data that is sent. It is the plane's own doing, and is left out.
const marker = "marker"

// wireTap is the plane's way out.
type wireTap struct{ rig *Rig }

func (w wireTap) Now() mono.Time { return w.rig.Now }

func (wireTap) Deliver([][]byte) error { return nil }

func (w wireTap) Send(to plane.Path, batches []plane.GSOBatch) (dropped int) {
	for _, batch := range batches {
		for datagram := range slices.Chunk(batch.Data, batch.Segment) {
			if text := w.describe(datagram); !strings.HasSuffix(text, marker) {
				w.rig.Say("to %s: %s", Name(to.Addr.Addr()), text)
			}
		}
	}
	return 0
}

func (w wireTap) describe(datagram []byte) string {
	h, body := Must(wire.ParseHeader(datagram)), datagram[wire.HeaderLen:]
	switch h.Type {
	case wire.TypeHandshake:
		return fmt.Sprintf("message %d", h.Counter)
	case wire.TypeData: // no data is sent, so this is a relay frame
		return "frame with " + w.describe(body)
	case wire.TypeTest:
		return "test on " + w.rig.names[h.Index-1]
	case wire.TypeRelayControl:
		aead := Must(cipher.NewGCM(Must(aes.NewCipher(make([]byte, 32))))) // AddPrimary leaves the keys zero
		nonce := binary.BigEndian.AppendUint64(make([]byte, 4), h.Counter)
		msg := Must(wire.ParseRelayControl(Must(aead.Open(nil, nonce, body, datagram[:wire.HeaderLen]))))
		kind := map[wire.RelayControlType]string{wire.RelayRequest: "request", wire.RelayResponse: "response"}[msg.Type]
		return fmt.Sprintf("%s from %s to %s, on %s", kind, Name(msg.From), Name(msg.To), w.rig.names[h.Index-1])
	case wire.TypeLaneData:
		return marker
	default:
		return fmt.Sprintf("type %d", h.Type)
	}
}
