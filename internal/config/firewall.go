package config

import (
	"net/netip"
	"time"
)

// Firewall holds the rules as written. Package firewall gives them their meaning.
type Firewall struct {
	Inbound, Outbound             []Rule
	InboundAction, OutboundAction Action
	DefaultLocalCIDRAny           bool
	Conntrack                     Conntrack
}

// Action is what happens to a packet that no rule allows.
type Action uint8

// The values of firewall.inbound_action and firewall.outbound_action.
const (
	ActionDrop Action = iota
	ActionReject
)

// Conntrack sets how long an idle flow stays allowed.
type Conntrack struct {
	TCPTimeout, UDPTimeout, DefaultTimeout time.Duration
}

// Proto is a rule's protocol. Its values other than ProtoAny are the IP protocol numbers.
type Proto uint8

// The values of a rule's proto. ProtoICMP covers ICMPv6 too.
const (
	ProtoAny  Proto = 0
	ProtoICMP Proto = 1
	ProtoTCP  Proto = 6
	ProtoUDP  Proto = 17
)

// PortRange is an inclusive range of ports. The zero value means any port.
type PortRange struct {
	First, Last uint16
}

// Any reports whether the range is unrestricted.
func (r PortRange) Any() bool { return r.First == 0 }

// Rule allows the packets for which all of these hold:
// Proto, Ports, (CASha or CAName), (Host or Groups or CIDR), LocalCIDR. A bracket with no field set holds.
type Rule struct {
	Proto    Proto
	Ports    PortRange // destination ports; always zero for ProtoICMP
	Fragment bool      // "port: fragment": later fragments only, and Ports is zero

	// A rule with "any" in host, cidr or groups has all three of these unset.
	Host   string
	Groups []string     // the peer must hold all of them
	CIDR   netip.Prefix // masked; invalid when unset

	LocalCIDR netip.Prefix // masked; invalid when unset or "any"
	AnyLocal  bool         // "local_cidr: any"

	CAName, CASha string
}
