package wire

import (
	"errors"
	"fmt"
	"net/netip"
)

// RelayControlType says which way a relay's set-up is travelling.
type RelayControlType uint32

// The relay messages that Nebula sends. Others are parsed, for the caller to ignore.
const (
	RelayRequest  RelayControlType = 1
	RelayResponse RelayControlType = 2
)

// RelayControl sets up one hop of a relay. It is Nebula's NebulaControl.
type RelayControl struct {
	Type RelayControlType
	Form AddrForm
	// InitiatorIndex is chosen by this hop's requester, and ResponderIndex, which
	// only a response has, by the other end.
	InitiatorIndex, ResponderIndex Index
	// From wants to reach To, in requests and responses alike. Both are required.
	From, To netip.Addr
}

// Append encodes c as Nebula does. OldForm needs From and To to be IPv4.
func (c RelayControl) Append(b []byte) []byte {
	b = appendVarintField(b, 1, uint64(c.Type))
	b = appendVarintField(b, 2, uint64(c.InitiatorIndex))
	b = appendVarintField(b, 3, uint64(c.ResponderIndex))
	if c.Form == OldForm {
		b = appendVarintField(b, 4, addrToUint32(c.To))
		return appendVarintField(b, 5, addrToUint32(c.From))
	}
	b = appendAddr16(b, 6, c.To, 0)
	return appendAddr16(b, 7, c.From, 0)
}

// ParseRelayControl decodes b, and refuses a message that lacks From or To.
func ParseRelayControl(b []byte) (RelayControl, error) {
	c := RelayControl{Form: NewForm}
	var oldTo, oldFrom netip.Addr
	r := protoReader{rest: b}
	for r.next() {
		switch r.num {
		case 1:
			c.Type = RelayControlType(r.uint32())
		case 2:
			c.InitiatorIndex = Index(r.uint32())
		case 3:
			c.ResponderIndex = Index(r.uint32())
		case 4:
			oldTo = r.addr4()
		case 5:
			oldFrom = r.addr4()
		case 6:
			c.To = r.addr16().Addr()
		case 7:
			c.From = r.addr16().Addr()
		}
	}
	if r.err != nil {
		return RelayControl{}, fmt.Errorf("relay message: %w", r.err)
	}
	if oldTo.IsValid() || oldFrom.IsValid() {
		c.Form, c.To, c.From = OldForm, oldTo, oldFrom
	}
	if !c.To.IsValid() || !c.From.IsValid() {
		return RelayControl{}, errors.New("relay message: an address is missing")
	}
	return c, nil
}
