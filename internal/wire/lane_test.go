package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"laneway/internal/packet"
)

// These bytes are in docs/protocol.md, and released hosts depend on them.
var laneMessages = map[string]LaneMessage{
	"010000000200000001010840109200000005000000040176" + "01" + "00000000000000000000ffff0a00000114": &Hello{
		Serial: 2, Heard: 1, Ask: true, Want: 8, Lanes: 64, Port: 4242, Opened: 5, Closed: 4, Version: "v",
		Addresses: []Address{{netip.MustParseAddr("10.0.0.1"), 20}},
	},
	"010000000300000002020040109200000000000000000000": &Hello{
		Serial: 3, Heard: 2, Skip: true, Lanes: 64, Port: 4242,
	},
	"010000000300000002040040109200000000000000000000": &Hello{
		Serial: 3, Heard: 2, MaySkip: true, Lanes: 64, Port: 4242,
	},
	"010000000300000002080040109200000000000000000000" + "02ee48ee49": &Hello{
		Serial: 3, Heard: 2, Lanes: 64, Port: 4242, SearchPorts: []uint16{61000, 61001},
	},
	"010000000300000002800040109200000000000000000000" + "00000000000000000000ffff0a000001109202": &Hello{
		Serial: 3, Heard: 2, Lanes: 64, Port: 4242, Reflection: Reflection{netip.MustParseAddrPort("10.0.0.1:4242"), ChangesPorts},
	},
	"010000000300000002400040109200000000000000000000" + "07" + "08ac02" + "12026162": &Hello{
		Serial: 3, Heard: 2, Lanes: 64, Port: 4242, Tail: Tail{}.WithNumber(1, 300).WithBytes(2, []byte("ab")),
	},
	"0c010f02ee48ee49": &OpenPaths{Urgent: true, Pool: 15, Ports: []uint16{61000, 61001}},
	"0d030280" + "00000000000000000000ffff0a2a0002" + "0103" + "00000000000000000000ffff0a0000011092": &Rendezvous{
		Step: StepScanned, Need: NeedTunnel, Ports: 128, Peer: netip.MustParseAddr("10.42.0.2"),
		NAT: KeepsPorts, Seen: netip.MustParseAddrPort("10.0.0.1:4242"), Adjacent: true,
	},
	"020000000751":                     &Probe{ID: 7, Urgent: true, Cost: 20},
	"02000000080200000000000007d00000": &Probe{ID: 8, Report: &Report{Sent: 2000}},
	"0300000000000007d001020003000000640000006305a00005010000000700000000000003e8": &Report{
		Sent: 2000, Progress: []Progress{{Lane: 2, Leg: 3, Reached: 100, Count: 99, Longest: 1440, Marked: 5}}, Echoes: []Echo{{ID: 7, Arrived: 1000}},
	},
	"091200000000000007d00000": &Report{Sent: 2000, Delay: 180 * time.Millisecond},
	"06000000010200000000000000670183006400000067": &Summary{
		Condition: 1, Bottlenecks: 2, Lost: 103, Lanes: []LaneSummary{{Full: true, Flows: 3, Loss: 100, Lost: 103}},
	},
	"0401000000050201aa02bbcc": &LaneHandshake{Step: LaneReply, Attempt: 5, Messages: [][]byte{{0xaa}, {0xbb, 0xcc}}},
	"0502ee48ee49":             &Punch{Ports: []uint16{61000, 61001}},
}

const (
	headerVector = "17810003010203040000000140000009"
	offerVector  = "02021122334455667788081092"
	markerVector = "0000000000000006" + "00000000000000000000ffff0a000001" + "00000000000000000000ffff0a000002" + "03e807d01100"
)

// pin checks a value against its bytes both ways, with a later version's tail and cut short.
func pin[T interface{ Append([]byte) []byte }](t *testing.T, text string, want T, parse func([]byte) (T, error)) {
	t.Helper()
	b := fromHex(text)
	if got := want.Append(nil); !bytes.Equal(got, b) {
		t.Errorf("%+v is %x, want %s", want, got, text)
	}
	if got, err := parse(append(b, 0xff, 0xff)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%s is %+v (%v), want %+v", text, got, err, want)
	}
	for n := range len(b) {
		if _, err := parse(b[:n]); err == nil {
			t.Errorf("accepted the first %d bytes of %s", n, text)
		}
	}
}

var streamMarkerVector = "0000000000000006" + strings.Repeat("00", 38) + "0000000000000578"

func parseMarker(b []byte) (*Marker, error) {
	m, err := ParseMarker(b)
	return &m, err
}

func TestLaneVectors(t *testing.T) {
	pin(t, headerVector, Header{
		Type: TypeLaneData, Subtype: LaneSubtype(PayloadBare, 8), Reserved: 3, Index: 0x01020304, Counter: 5<<SequenceBits | 9,
	}, ParseHeader)
	pin(t, offerVector, &Offer{Epoch: 0x1122334455667788, Lanes: 8, Port: 4242}, ParseOffer)
	pin(t, markerVector, &Marker{Next: 6, Flow: packet.Flow{
		Src: [16]byte{10: 0xff, 0xff, 10, 0, 0, 1}, Dst: [16]byte{10: 0xff, 0xff, 10, 0, 0, 2},
		SrcPort: 1000, DstPort: 2000, Proto: packet.UDP,
	}}, parseMarker)
	for text, msg := range laneMessages {
		pin(t, text, msg, ParseLaneMessage)
	}
}

func TestUncrowdedFollowsAReportsFeedback(t *testing.T) {
	want := &Report{Sent: 2000, Delay: 180 * time.Millisecond, Uncrowded: true, Progress: []Progress{{Lane: 2}}}
	b := want.Append(nil)
	if text := hex.EncodeToString(b); text != "091200000000000007d00102"+strings.Repeat("00", 14+1+3)+"01" {
		t.Errorf("it is %s", text)
	}
	if got, err := ParseLaneMessage(append(b, 0, 0)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("it reads as %+v (%v)", got, err)
	}
}

func TestAStreamsLengthFollowsAMarker(t *testing.T) {
	want := Marker{Next: 6, StreamEnd: 1400}
	b := want.Append(nil)
	if got, err := ParseMarker(b); err != nil || got != want || hex.EncodeToString(b) != streamMarkerVector {
		t.Errorf("%x was read as %+v: %v", b, got, err)
	}
}

func TestOfferVersions(t *testing.T) {
	for text, want := range map[string]error{
		"0109" + offerVector[4:]:     nil,
		"0309" + offerVector[4:]:     ErrOffer,
		"0101" + offerVector[4:]:     ErrOffer,
		"0000" + offerVector[4:]:     ErrOffer,
		"02020000000000000000081092": ErrOffer,
	} {
		if _, err := ParseOffer(fromHex(text)); !errors.Is(err, want) {
			t.Errorf("%s: %v, want %v", text, err, want)
		}
	}
}

func TestWaitRoundsUpToAboutASecond(t *testing.T) {
	const longest = 1024 * time.Millisecond
	for d := time.Duration(0); d < 2*longest; d += 100 * time.Microsecond {
		got := LaneSubtype(PayloadSlice, WaitFor(d)).Wait().Duration()
		if got < min(d, longest) || got > min(max(2*d, 2*time.Millisecond), longest) {
			t.Fatalf("a wait of %v is sent as %v", d, got)
		}
	}
	if none, most := Wait(0).Duration(), Wait(15).Duration(); none != 0 || most != longest {
		t.Errorf("waits run from %v to %v", none, most)
	}
}

func seed(text string) map[string]string { return map[string]string{text: ""} }

func FuzzHeader(f *testing.F) { fuzzRoundTrip(f, seed(headerVector), ParseHeader) }

func FuzzOffer(f *testing.F) { fuzzRoundTrip(f, seed(offerVector), ParseOffer) }

func FuzzMarker(f *testing.F) {
	fuzzRoundTrip(f, map[string]string{markerVector: "", streamMarkerVector: ""}, parseMarker)
}

func FuzzLaneMessage(f *testing.F) {
	seeds := map[string]string{}
	for text := range laneMessages {
		seeds[text] = ""
	}
	fuzzRoundTrip(f, seeds, ParseLaneMessage)
}

func TestECNFeedbackFollowsAReport(t *testing.T) {
	const plain, feedback = "0300000000000007d001020000000000640000006305a0000500", "005e01"
	want := &Report{Sent: 2000, Progress: []Progress{{2, 0, 100, 99, 1440, 5, ECNFeedback{94, ECNMarked}}}}
	b := want.Append(nil)
	if got, err := ParseLaneMessage(b); !bytes.Equal(b, fromHex(plain+feedback)) || err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%x is %+v (%v)", b, got, err)
	}
	for len(want.Progress) < want.Room() {
		want.Progress = append(want.Progress, Progress{})
	}
	if len(want.Append(nil)) > 512-8 {
		t.Errorf("a full report takes %d bytes, and does not fit the narrowest path behind an epoch", len(want.Append(nil)))
	}
}
