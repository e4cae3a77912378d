package wire

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// Plaintexts recorded from running Nebula binaries, with what each was configured
// or asked to say. 1.9.5 and 1.11.1 sent the same old-form lighthouse bytes.
var (
	nebulaMetas = map[string]string{
		"0803122b0882808050120908818480800c109221220f088080808080b7c3802010011893212a088880805089808050": "{3 0 10.0.0.2 [192.0.2.1:4242 [2001:db8::1]:4243] [10.0.0.8 10.0.0.9]}",
		"080112050883808050": "{1 0 10.0.0.3 [] []}",
		"080a12050881808050": "{10 0 10.0.0.1 [] []}",
		"080212360881808050120908818080f807108827120908818480800c109221220f088080808080b7c3802010011893212a088880805089808050": "{2 0 10.0.0.1 [127.0.0.1:5000 192.0.2.1:4242 [2001:db8::1]:4243] [10.0.0.8 10.0.0.9]}",
		"08031230120908818480800c109221220f088080808080b7c3802010011893213a0810888080d0f0ff3f3a0810898080d0f0ff3f":             "{3 1 invalid IP [192.0.2.1:4242 [2001:db8::1]:4243] [10.0.0.8 10.0.0.9]}",
		"0801120a320810838080d0f0ff3f": "{1 1 10.0.0.3 [] []}",
		"080a1200":                     "{10 1 invalid IP [] []}",
		"08051245120908818080f807108827120908818480800c109221220f088080808080b7c380201001189321320810818080d0f0ff3f3a0810888080d0f0ff3f3a0810898080d0f0ff3f": "{5 1 10.0.0.1 [127.0.0.1:5000 192.0.2.1:4242 [2001:db8::1]:4243] [10.0.0.8 10.0.0.9]}",
	}
	nebulaRelayControls = map[string]string{
		"0801109f839de40220838080502882808050":                         "1 0 747061663 0 10.0.0.2 10.0.0.3",
		"0802100718aeb4d89c0320828080502884808050":                     "2 0 7 865475118 10.0.0.4 10.0.0.2",
		"08011087e28aa601320810838080d0f0ff3f3a0810828080d0f0ff3f":     "1 1 348303623 0 10.0.0.2 10.0.0.3",
		"08021007188981fde905320810828080d0f0ff3f3a0810848080d0f0ff3f": "2 1 7 1564426377 10.0.0.4 10.0.0.2",
	}
	// The values are the certificate's length and its version field.
	nebulaPayloads = map[string]string{
		"0a97010a84010a400a0573746f636b1209828080508080fcff0f2880a0b0b4033080ae99a40f4a20b509d1a0fd626284c38dc6cf7e4fdd7d4d5114beadf49f1e26f3fa683c2fec0d1240db00337951f6fc589cfa4e69d4319536701421425fa6cc4d78100eb54291c3397704e1dd73788e4f93c850f0f59fe3ef370d4d092ccea362b4e9d2a0d38a0408108990fdfe0228a08e808abbc6f7fb18":         "132 0",
		"0a9b010a8601308183a03f800573746f636ba10704050a000002108504368c1000860500f48657008720b509d1a0fd626284c38dc6cf7e4fdd7d4d5114beadf49f1e26f3fa683c2fec0d83409c54bdc0c2a713763c4ddbcd09d57884be5ed9ef9cbc3e3199bae5ff6e0226fc720f369f600f5b2a4a14b54089abfe1eb645a86f1017225a96a3966dfdb3a10710989e9df9032892d8cee7c8c6f7fb184002": "134 2",
	}
)

func fromHex(s string) []byte {
	b, err := hex.DecodeString(strings.ReplaceAll(s, " ", ""))
	if err != nil {
		panic(err)
	}
	return b
}

func TestNebulaBytesParseAndEncodeAgain(t *testing.T) {
	check := func(recorded, want, got string, encoded []byte, err error) {
		t.Helper()
		if err != nil || got != want || !bytes.Equal(encoded, fromHex(recorded)) {
			t.Errorf("%s\nparses as %s (%v), want %s\nand encodes as %x", recorded, got, err, want, encoded)
		}
	}
	var m Meta
	for recorded, want := range nebulaMetas {
		err := m.Parse(fromHex(recorded))
		check(recorded, want, nebulaFields(m), m.Append(nil), err)
	}
	for recorded, want := range nebulaRelayControls {
		c, err := ParseRelayControl(fromHex(recorded))
		check(recorded, want, fmt.Sprint(c.Type, c.Form, uint32(c.InitiatorIndex), uint32(c.ResponderIndex), c.From, c.To), c.Append(nil), err)
	}
	for recorded, want := range nebulaPayloads {
		p, err := ParseHandshakePayload(fromHex(recorded))
		check(recorded, want, fmt.Sprint(len(p.Cert), p.CertVersion), p.Append(nil), err)
	}
}

func TestMetaReadsWhatNebulaWouldAccept(t *testing.T) {
	for _, c := range []struct{ name, input, want string }{
		{"unknown fields", "0801 7d01020304 1207 7801 0883808050", "{1 0 10.0.0.3 [] []}"},
		{"the old form wins", "0801 120f 0881808050 320810838080d0f0ff3f", "{1 0 10.0.0.1 [] []}"},
		{"unpacked relays", "0803 1205 2888808050", "{3 1 invalid IP [] [10.0.0.8]}"},
		{"mapped IPv4", "0803 120c 220a10838080d0f0ff3f1801", "{3 1 invalid IP [10.0.0.3:1] []}"},
	} {
		var m Meta
		if err := m.Parse(fromHex(c.input)); err != nil || nebulaFields(m) != c.want {
			t.Errorf("%s: got %v (%v), want %s", c.name, m, err, c.want)
		}
	}
}

func TestProtobufErrorsNameTheCause(t *testing.T) {
	_, overflow := ParseHandshakePayload(fromHex("0a06 108080808010"))
	_, wireType := ParseHandshakePayload(fromHex("0a02 0801"))
	_, noFrom := ParseRelayControl(fromHex("0801 2083808050"))
	_, lane := ParseHandshakeLanePayload(fromHex("088002"))
	for want, err := range map[string]error{
		"field 1: field 2: 4294967296 is above": overflow,
		"field 1: wire type 0, want 2":          wireType,
		"an address is missing":                 noFrom,
		"256 is above 255":                      lane,
		"field 2: unexpected EOF":               new(Meta).Parse(fromHex("0801 1205 08")),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestMetaRoundTripKeepsTenOfEachList(t *testing.T) {
	addrOf := func(size int) *rapid.Generator[netip.Addr] {
		return rapid.Map(rapid.SliceOfN(rapid.Byte(), size, size), func(b []byte) netip.Addr {
			b[0] |= 1 // neither zero nor mapped
			a, _ := netip.AddrFromSlice(b)
			return a
		})
	}
	rapid.Check(t, func(t *rapid.T) {
		sent := Meta{Type: MetaType(rapid.Uint32().Draw(t, "type")), Form: AddrForm(rapid.IntRange(0, 1).Draw(t, "form"))}
		overlay := addrOf(4)
		if sent.Form == NewForm {
			overlay = rapid.OneOf(overlay, addrOf(16))
		}
		sent.Host, sent.Relays = overlay.Draw(t, "host"), rapid.SliceOfN(overlay, 0, 30).Draw(t, "relays")
		want := sent
		want.Relays = sent.Relays[:min(len(sent.Relays), MetaListMax)]
		for _, size := range []int{4, 16} {
			for i, a := range rapid.SliceOfN(addrOf(size), 0, 30).Draw(t, "addrs") {
				remote := netip.AddrPortFrom(a, rapid.Uint16().Draw(t, "port"))
				if sent.Addrs = append(sent.Addrs, remote); i < MetaListMax {
					want.Addrs = append(want.Addrs, remote)
				}
			}
		}
		var got Meta
		if err := got.Parse(sent.Append([]byte{0xff})[1:]); err != nil || fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("got %v (%v), want %v", got, err, want)
		}
	})
}

// fuzzRoundTrip checks that whatever parses also survives being encoded again.
func fuzzRoundTrip[T interface{ Append([]byte) []byte }](f *testing.F, seeds map[string]string, parse func([]byte) (T, error)) {
	for seed := range seeds {
		f.Add(fromHex(seed))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		first, err := parse(b)
		if err != nil {
			return
		}
		if second, err := parse(first.Append(nil)); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%v came back as %v (%v)", first, second, err)
		}
	})
}

func FuzzHandshakePayload(f *testing.F) { fuzzRoundTrip(f, nebulaPayloads, ParseHandshakePayload) }

func FuzzRelayControl(f *testing.F) { fuzzRoundTrip(f, nebulaRelayControls, ParseRelayControl) }

func FuzzHandshakeLanePayload(f *testing.F) {
	fuzzRoundTrip(f, map[string]string{"0805100a": ""}, ParseHandshakeLanePayload)
}

func FuzzMeta(f *testing.F) {
	for seed := range nebulaMetas {
		f.Add(fromHex(seed))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var first, second Meta
		if first.Parse(b) != nil {
			return
		}
		err := second.Parse(first.Append(nil))
		slices.SortFunc(first.Addrs, netip.AddrPort.Compare)
		slices.SortFunc(second.Addrs, netip.AddrPort.Compare)
		if err != nil || second.Host != first.Host || !slices.Equal(second.Addrs, first.Addrs) {
			t.Errorf("%v came back as %v (%v)", first, second, err)
		}
		if len(first.Addrs) > 2*MetaListMax || len(first.Relays) > MetaListMax {
			t.Errorf("kept too much: %v", first)
		}
	})
}

// nebulaFields prints a message that has none of ours.
func nebulaFields(m Meta) string { return strings.TrimSuffix(fmt.Sprint(m), " 0}") + "}" }
