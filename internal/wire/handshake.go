package wire

import "fmt"

// offerField carries the lane offer. It is far above the numbers that Nebula
// uses or has reserved (1 to 8), and its tag still takes only two bytes.
const offerField = 1900

// HandshakePayload is what each Noise message of a base handshake carries.
type HandshakePayload struct {
	// Cert is the sender's certificate without its public key.
	Cert           []byte
	InitiatorIndex Index
	// ResponderIndex is zero in message 1.
	ResponderIndex Index
	// Time is the sender's clock in Unix nanoseconds.
	Time uint64
	// CertVersion is zero when the field is absent, which means version 1.
	CertVersion uint32
	// Offer is the only field that Nebula does not have. It goes in message 2,
	// and only to an initiator whose message 1 was marked.
	Offer []byte
}

// Append encodes p as Nebula does: fields in ascending order, zeros left out.
func (p HandshakePayload) Append(b []byte) []byte {
	b, start := openNested(b, 1)
	b = appendBytesField(b, 1, p.Cert)
	b = appendVarintField(b, 2, uint64(p.InitiatorIndex))
	b = appendVarintField(b, 3, uint64(p.ResponderIndex))
	b = appendVarintField(b, 5, p.Time)
	b = appendVarintField(b, 8, uint64(p.CertVersion))
	b = appendBytesField(b, offerField, p.Offer)
	return closeNested(b, start)
}

// ParseHandshakePayload decodes b. Cert and Offer alias it.
func ParseHandshakePayload(b []byte) (HandshakePayload, error) {
	var p HandshakePayload
	r := protoReader{rest: b}
	for r.next() {
		if r.num == 1 {
			r.fail(p.parseDetails(r.bytes()))
		}
	}
	if r.err != nil {
		return HandshakePayload{}, fmt.Errorf("handshake payload: %w", r.err)
	}
	return p, nil
}

func (p *HandshakePayload) parseDetails(b []byte) error {
	r := protoReader{rest: b}
	for r.next() {
		switch r.num {
		case 1:
			p.Cert = r.bytes()
		case 2:
			p.InitiatorIndex = Index(r.uint32())
		case 3:
			p.ResponderIndex = Index(r.uint32())
		case 5:
			p.Time = r.uint64()
		case 8:
			p.CertVersion = r.uint32()
		case offerField:
			p.Offer = r.bytes()
		}
	}
	return r.err
}

// HandshakeLanePayload is what each Noise message of a lane handshake carries.
type HandshakeLanePayload struct {
	Lane uint8
	// Index is the one that the sender will receive on.
	Index Index
}

// Append encodes p.
func (p HandshakeLanePayload) Append(b []byte) []byte {
	b = appendVarintField(b, 1, uint64(p.Lane))
	return appendVarintField(b, 2, uint64(p.Index))
}

// ParseHandshakeLanePayload decodes b.
func ParseHandshakeLanePayload(b []byte) (HandshakeLanePayload, error) {
	var p HandshakeLanePayload
	r := protoReader{rest: b}
	for r.next() {
		switch r.num {
		case 1:
			p.Lane = uint8(r.atMost(0xff))
		case 2:
			p.Index = Index(r.uint32())
		}
	}
	if r.err != nil {
		return HandshakeLanePayload{}, fmt.Errorf("lane handshake payload: %w", r.err)
	}
	return p, nil
}
