package chaos

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"laneway/internal/lab"
)

// Nebula's datagram, as far as an onlooker can read it.
const (
	headerLen  = 16
	tagLen     = 16
	x25519Len  = 32
	maxTunnels = 4096

	typeHandshake = 0
	typeData      = 1
	subtypeRelay  = 1
	typeLaneData  = 7 // Laneway's own
	payloadFrame  = 9 // in the low half of its subtype

	// One move interleaves two ports until the old path has drained, and a search
	// tries a few ports a second. Spraying goes on without a pause this long.
	sprayPause = 50 * time.Millisecond
	// Shorter bouts count too. Changes within changeGap are one, and a second may
	// hold maxChanges: a quarter of it spent between ports.
	changeGap  = 5 * time.Millisecond
	maxChanges = 50
)

// nebulaSubtypes holds the highest subtype of each of Nebula's types.
var nebulaSubtypes = [...]byte{0, 1, 0, 0, 1, 0, 0}

// WireRecorder builds a Wire from the datagrams that one host sends to a Nebula host.
type WireRecorder struct {
	Wire

	index                   uint32
	port                    uint16
	firstChange, lastChange time.Duration // of the port, since the last pause
	counted                 time.Duration // the last change that was counted
	changes                 int           // in the second that holds it
	// relayed has when each message 2 first came through a relay, by its index. Only the sender's own use of that shows whose it was.
	relayed map[uint32]time.Duration
	// opensFrames has what a relay's frames carry judged too.
	opensFrames bool
}

// Read takes the sender's datagrams from a capture at the Nebula host.
func (w *WireRecorder) Read(start time.Time, sender netip.Addr, captured []lab.Datagram) {
	for _, d := range captured {
		if !d.Outgoing && d.Src.Addr() == sender {
			w.see(d.Time.Sub(start), d.Src.Port(), d.Payload)
		}
	}
}

// readHost is Read for all of a sender's links. It also notes the paths that the pair's data took.
func (w *WireRecorder) readHost(start time.Time, sender *lab.Host, captured []lab.Datagram, pathOf func(src, dst netip.AddrPort) int) {
	var addrs []netip.Addr
	for _, link := range sender.Links {
		addrs = append(addrs, link.Addr4(), link.Addr6())
	}
	for i, d := range captured {
		if !d.Outgoing {
			w.seeRelayed(d.Time.Sub(start), d.Payload)
		}
		if !slices.Contains(addrs, d.Src.Addr()) && !slices.Contains(addrs, d.Dst.Addr()) {
			continue
		}
		if w.Read(start, d.Src.Addr(), captured[i:i+1]); len(d.Payload) < headerLen || d.Payload[0]&0x0f != typeData {
			continue
		}
		at, path, rides := d.Time.Sub(start), pathOf(d.Src, d.Dst), &w.There
		if d.Outgoing {
			rides = &w.Back
		}
		*rides = addRide(*rides, path, at)
	}
}

func (w *WireRecorder) see(at time.Duration, port uint16, b []byte) {
	w.Datagrams++
	reason := foreign(b)
	if w.opensFrames && reason == "" && isFrame(b) {
		reason = foreign(b[headerLen : len(b)-tagLen])
	}
	if reason != "" {
		if w.Foreign == nil {
			w.Foreign = map[string]int{}
		}
		w.Foreign[reason]++
		return
	}
	if len(b) < headerLen {
		return
	}
	if replied, ok := w.relayed[binary.BigEndian.Uint32(b[4:])]; ok && !slices.Contains(w.RelayedReplies, replied) {
		w.RelayedReplies = append(w.RelayedReplies, replied)
	}
	switch b[0] & 0x0f {
	case typeHandshake:
		if len(w.Handshakes) < maxTunnels {
			w.Handshakes = append(w.Handshakes, at)
		}
	case typeData:
		if w.seePort(at, port); b[1] != subtypeRelay { // whose index names a relayed pair, and no tunnel
			w.seeData(at, binary.BigEndian.Uint32(b[4:]))
		}
	}
}

func isFrame(b []byte) bool {
	return len(b) >= 2*headerLen && b[0]&0x0f == typeData && b[1] == subtypeRelay
}

// seeRelayed takes a datagram from any host, which may be a relay frame with a message 2.
func (w *WireRecorder) seeRelayed(at time.Duration, b []byte) {
	if !isFrame(b) || len(w.relayed) == maxTunnels {
		return
	}
	if w.relayed == nil {
		w.relayed = map[uint32]time.Duration{}
	}
	inner := b[headerLen:]
	index := binary.BigEndian.Uint32(inner[4:])
	if _, seen := w.relayed[index]; !seen && inner[0]&0x0f == typeHandshake && binary.BigEndian.Uint64(inner[8:]) == 2 {
		w.relayed[index] = at
	}
}

// seeData starts a new entry for an index that returns after another has had
// the traffic to itself: after crossed handshakes, Nebula too may switch back.
func (w *WireRecorder) seeData(at time.Duration, index uint32) {
	if n := len(w.Tunnels); n > 0 && w.index == index && w.Tunnels[n-1].Index == index {
		w.Tunnels[n-1].Last = at
	} else if i := slices.IndexFunc(w.Tunnels, func(t Tunnel) bool { return t.Index == index && at-t.Last < handover }); i >= 0 {
		w.Tunnels[i].Last = at
	} else if len(w.Tunnels) < maxTunnels {
		w.Tunnels = append(w.Tunnels, Tunnel{Index: index, First: at, Last: at})
	}
	w.index = index
}

// seePort takes the source port of some data.
func (w *WireRecorder) seePort(at time.Duration, port uint16) {
	if port == w.port {
		return
	}
	if w.port = port; at-w.lastChange > sprayPause {
		w.firstChange = at
	}
	w.lastChange = at
	if at-w.counted >= changeGap {
		if at.Truncate(time.Second) != w.counted.Truncate(time.Second) {
			w.changes = 0
		}
		w.counted = at
		w.changes++
	}
	w.Sprayed = w.Sprayed || at-w.firstChange > handover || w.changes > maxChanges
}

// foreign names what Nebula would not have sent in b, or returns "".
func foreign(b []byte) string {
	if len(b) < headerLen {
		if len(b) == 1 {
			return "" // a hole punch
		}
		return "no whole header"
	}
	kind, subtype := int(b[0]&0x0f), b[1]
	switch {
	case b[0]>>4 != 1:
		return "another version"
	case kind >= len(nebulaSubtypes) || subtype > nebulaSubtypes[kind]:
		return fmt.Sprintf("type %d, subtype %d", kind, subtype)
	case b[2] != 0 || b[3] != 0:
		return "reserved bits set"
	}
	counter := binary.BigEndian.Uint64(b[8:])
	switch {
	case kind == typeHandshake && counter == 1:
		return foreignHello(b[min(len(b), headerLen+2*x25519Len):])
	case kind == typeHandshake && counter != 2:
		return "a handshake counter other than 1 or 2"
	case counter >= 1<<40:
		return "a counter that is no plain count"
	}
	return ""
}

// foreignHello checks the payload of an X25519 message 1, which is in clear.
func foreignHello(payload []byte) string {
	outer, kind, n := protowire.ConsumeTag(payload)
	if n < 0 || outer != 1 || kind != protowire.BytesType {
		return "a handshake that does not parse"
	}
	details, m := protowire.ConsumeBytes(payload[n:])
	if m < 0 || n+m != len(payload) {
		return "bytes after the handshake's details"
	}
	var fields []protowire.Number
	for len(details) > 0 {
		field, _, n := protowire.ConsumeField(details)
		if n < 0 {
			return "a handshake that does not parse"
		}
		fields, details = append(fields, field), details[n:]
	}
	// Cert, InitiatorIndex, Time, and since 1.10 CertVersion.
	if nebula := []protowire.Number{1, 2, 5, 8}; !slices.Equal(fields, nebula) && !slices.Equal(fields, nebula[:3]) {
		return "handshake fields other than Nebula's"
	}
	return ""
}
