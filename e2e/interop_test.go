package e2e

import (
	"context"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/slackhq/nebula/cert"

	"laneway/internal/lab"
	"laneway/internal/lab/binaries"
	"laneway/internal/lab/traffic"
)

// eagerLanes gives Laneway every reason to show a Nebula peer something new.
var eagerLanes = lab.Small().With(lab.Settings{"lanes.open": "always"})

// interopCase is one way to set up a pair, and the oldest release that has it.
type interopCase struct {
	name, since string
	lab         lab.Options
	cert        lab.CertOptions
	cipher      string
}

func interopCases() []interopCase {
	return []interopCase{
		{name: "aes", since: "1.6.1", cipher: "aes"},
		{name: "chachapoly-outer6", since: "1.6.1", cipher: "chachapoly", lab: lab.Options{IPv6: true}},
		{name: "p256", since: "1.9.5", cipher: "aes", lab: lab.Options{Curve: cert.Curve_P256}},
		{name: "v2-inner6", since: "1.10.3", cipher: "aes", cert: lab.CertOptions{IPv6: true}},
		{
			name: "v1v2-p256-chachapoly-all6", since: "1.10.3", cipher: "chachapoly",
			lab:  lab.Options{IPv6: true, Curve: cert.Curve_P256},
			cert: lab.CertOptions{IPv6: true, Versions: []cert.Version{cert.Version1, cert.Version2}},
		},
	}
}

func releasesSince(oldest string) []string {
	return binaries.Versions()[slices.Index(binaries.Versions(), oldest):]
}

func TestNebulaPeerGetsOnePlainTunnel(t *testing.T) {
	t.Parallel()
	for _, c := range interopCases() {
		for _, version := range releasesSince(c.since) {
			for us, role := range []string{"initiator", "responder"} {
				t.Run(fmt.Sprintf("%s/%s-with-%s", c.name, role, version), func(t *testing.T) {
					t.Parallel()
					versions := [2]string{version, version}
					versions[us] = ours
					c.run(t, versions, us)
				})
			}
		}
	}
}

// run lets host 0 begin, and watches the link of the host that runs Laneway.
func (c interopCase) run(t *testing.T, versions [2]string, us int) {
	c.lab.Hosts = 2
	l := lab.ForTest(t, c.lab)
	capture, err := l.Hosts[us].Capture()
	check(t, err)
	var ends [2]traffic.Endpoint
	for i, h := range l.Hosts {
		o := software(t, versions[i])
		o.Cert, o.Settings = c.cert, eagerLanes.With(lab.Settings{"cipher": c.cipher})
		startNode(t, h, o)
		if ends[i] = h.Tunnelled(); c.cert.IPv6 {
			ends[i] = h.At(h.Overlay6)
		}
	}
	pingAndTransfer(t, ends[0], ends[1])
	checkOnePlainTunnel(t, capture.Stop(), l.Hosts[us].Endpoint(), l.Hosts[1-us].Endpoint())
}

// pingAndTransfer starts from a, then moves checked TCP each way.
func pingAndTransfer(t *testing.T, a, b traffic.Endpoint) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ping, err := traffic.Ping(ctx, a, b.Addr, traffic.PingOptions{Count: 1000, UntilReply: true})
	check(t, err)
	if ping.Received == 0 || ping.Corrupt > 0 || ping.Duplicates > 0 {
		t.Fatalf("ping: %+v", ping)
	}
	const streams, size = 4, 1 << 20
	for _, reverse := range []bool{false, true} {
		bulk, err := traffic.Bulk(ctx, a, b, traffic.BulkOptions{Streams: streams, Bytes: size, Reverse: reverse})
		check(t, err)
		if err := bulk.Err(); err != nil || bulk.Bytes != streams*size {
			t.Fatalf("moved %d bytes (reverse: %v): %v", bulk.Bytes, reverse, err)
		}
	}
}

// checkOnePlainTunnel reads headers by their offsets, so that a mistake in package
// wire cannot hide itself.
func checkOnePlainTunnel(t *testing.T, seen []lab.Datagram, us, them netip.AddrPort) {
	t.Helper()
	const handshake, data, recvError, lighthouse, longestTest = 0x1000, 0x1100, 0x1200, 0x1300, 32 + 8
	probes := map[string]bool{}
	handshakes, indexes := map[string]bool{}, map[string]bool{}
	for _, d := range seen {
		from, to := them, us
		if d.Outgoing {
			from, to = us, them
		}
		if d.Src != from || d.Dst != to || len(d.Payload) < 16 {
			t.Fatalf("%d bytes went from %s to %s", len(d.Payload), d.Src, d.Dst)
		}
		kind, reserved := binary.BigEndian.Uint16(d.Payload), binary.BigEndian.Uint16(d.Payload[2:])
		isTest := kind == 0x1400 || kind == 0x1401
		switch {
		case reserved != 0:
			t.Fatalf("%s set the reserved field: %x", d.Src, d.Payload[:16])
		case kind == handshake:
			handshakes[string(d.Payload)] = true
		case kind == data, isTest && len(d.Payload) <= longestTest:
			indexes[fmt.Sprintf("%s %x", d.Src, d.Payload[4:8])] = true
		// After about a second of long datagrams, one with an index that the peer lacks checks that the path still passes them.
		case kind == lighthouse && d.Outgoing && d.Time.Sub(seen[0].Time) > time.Second/2 && !indexes[fmt.Sprintf("%s %x", d.Src, d.Payload[4:8])]:
			probes[string(d.Payload[4:8])] = true
		case kind == recvError && !d.Outgoing && probes[string(d.Payload[4:8])]:
		default:
			t.Fatalf("%s sent %d bytes that no healthy Nebula pair would: %x", d.Src, len(d.Payload), d.Payload[:16])
		}
	}
	if len(handshakes) != 2 || len(indexes) != 2 {
		t.Errorf("saw %d different handshake messages and the indexes %v, want one of each in each direction", len(handshakes), indexes)
	}
}
