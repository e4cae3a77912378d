package wire

import (
	"encoding/binary"
	"errors"
)

// MaxLanes is the most lanes that a tunnel has beside its base.
const MaxLanes = 64

// laneVersion is the one version of the lane protocol that is spoken. A host with another gets a plain base tunnel.
const laneVersion = 2

// Offer is what a responder adds to handshake message 2 for an initiator that
// bore the mark.
type Offer struct {
	// Epoch names the run of generations that the responder stamps packets
	// with. It is never zero.
	Epoch uint64
	// Lanes is the most that the responder allows.
	Lanes uint8
	// Port is the responder's listen.port.
	Port uint16
}

const offerLen = 13

// ErrOffer reports an offer that this version cannot take up.
var ErrOffer = errors.New("lane offer has no usable version or epoch")

// Append adds the offer to b. It starts with the lowest and highest versions
// that its sender speaks.
func (o *Offer) Append(b []byte) []byte {
	b = binary.BigEndian.AppendUint64(append(b, laneVersion, laneVersion), o.Epoch)
	return binary.BigEndian.AppendUint16(append(b, o.Lanes), o.Port)
}

// ParseOffer reads an offer, ignoring what later versions add to its end.
func ParseOffer(b []byte) (*Offer, error) {
	if len(b) < offerLen {
		return nil, ErrShortLaneMessage
	}
	o := &Offer{Epoch: binary.BigEndian.Uint64(b[2:]), Lanes: min(b[10], MaxLanes), Port: binary.BigEndian.Uint16(b[11:])}
	if b[0] > laneVersion || b[1] < laneVersion || o.Epoch == 0 {
		return nil, ErrOffer
	}
	return o, nil
}
