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
	"laneway/internal/lab/stock"
	"laneway/internal/lab/traffic"
)

// eagerLanes gives Laneway every reason to show a stock peer something new.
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
	return stock.Versions()[slices.Index(stock.Versions(), oldest):]
}

func TestStockPeerGetsOneStockTunnel(t *testing.T) {
	for _, c := range interopCases() {
		for _, version := range releasesSince(c.since) {
			for ours, role := range []string{"responder", "initiator"} {
				t.Run(fmt.Sprintf("%s/%s-as-%s", c.name, version, role), func(t *testing.T) {
					t.Parallel()
					binaries := [2]string{interopStock(t, version), interopStock(t, version)}
					binaries[ours] = interopLaneway(t)
					c.run(t, binaries, ours)
				})
			}
		}
	}
}

// run lets host 0 begin, and watches the link of the host that runs Laneway.
func (c interopCase) run(t *testing.T, binaries [2]string, ours int) {
	c.lab.Hosts = 2
	l := lab.ForTest(t, c.lab)
	capture, err := l.Hosts[ours].Capture()
	interopCheck(t, err)
	var ends [2]traffic.Endpoint
	for i, h := range l.Hosts {
		_, err := h.Start(lab.DaemonOptions{Binary: binaries[i], Cert: c.cert, Settings: eagerLanes.With(lab.Settings{"cipher": c.cipher})})
		interopCheck(t, err)
		if ends[i] = h.Tunnelled(); c.cert.IPv6 {
			ends[i] = h.At(h.Overlay6)
		}
	}
	pingAndTransfer(t, ends[0], ends[1])
	checkOneStockTunnel(t, capture.Stop(), l.Hosts[ours].Endpoint(), l.Hosts[1-ours].Endpoint())
}

// pingAndTransfer starts from a, then moves checked TCP each way.
func pingAndTransfer(t *testing.T, a, b traffic.Endpoint) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ping, err := traffic.Ping(ctx, a, b.Addr, traffic.PingOptions{Count: 1000, UntilReply: true})
	interopCheck(t, err)
	if ping.Received == 0 || ping.Corrupt > 0 || ping.Duplicates > 0 {
		t.Fatalf("ping: %+v", ping)
	}
	const streams, size = 4, 1 << 20
	for _, reverse := range []bool{false, true} {
		bulk, err := traffic.Bulk(ctx, a, b, traffic.BulkOptions{Streams: streams, Bytes: size, Reverse: reverse})
		interopCheck(t, err)
		if err := bulk.Err(); err != nil || bulk.Bytes != streams*size {
			t.Fatalf("moved %d bytes (reverse: %v): %v", bulk.Bytes, reverse, err)
		}
	}
}

// checkOneStockTunnel reads headers by their offsets, so that a mistake in package
// wire cannot hide itself.
func checkOneStockTunnel(t *testing.T, seen []lab.Datagram, ours, theirs netip.AddrPort) {
	t.Helper()
	const handshake, data, emptySealed = 0x1000, 0x1100, 32
	handshakes, indexes := map[string]bool{}, map[string]bool{}
	for _, d := range seen {
		from, to := theirs, ours
		if d.Outgoing {
			from, to = ours, theirs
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
		case kind == data, isTest && len(d.Payload) == emptySealed:
			indexes[fmt.Sprint(d.Src, d.Payload[4:8])] = true
		default:
			t.Fatalf("%s sent %d bytes that no healthy stock pair would: %x", d.Src, len(d.Payload), d.Payload[:16])
		}
	}
	if len(handshakes) != 2 || len(indexes) != 2 {
		t.Errorf("saw %d different handshake messages and the indexes %v, want one of each in each direction", len(handshakes), indexes)
	}
}

func interopCheck(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func interopStock(t *testing.T, version string) string {
	path, err := stock.Binary(version)
	interopCheck(t, err)
	return path
}

func interopLaneway(t *testing.T) string {
	path, err := stock.Laneway()
	interopCheck(t, err)
	return path
}
