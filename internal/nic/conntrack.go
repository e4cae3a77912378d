package nic

import (
	"errors"
	"net/netip"
	"os"
	"sync"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"laneway/internal/packet"
)

const (
	// conntrackCount exists once conntrack is loaded. A question before that would load it.
	conntrackCount = "/proc/sys/net/netfilter/nf_conntrack_count"
	// pickedUp is IP_CT_TCP_FLAG_BE_LIBERAL, which conntrack sets on a connection whose SYN it did not see.
	pickedUp = 0x08
)

// Conntrack asks the kernel's connection tracker, which runs wherever there is a NAT or a stateful firewall.
// It is safe for concurrent use.
type Conntrack struct {
	mu sync.Mutex
	// socket is kept, as closing one waits for any change to nftables that is under way.
	socket *nl.SocketHandle
	// absent says that the kernel has no ctnetlink, and would run modprobe for each question.
	absent bool
}

// openedByRemote reports which end sent a TCP connection's SYN, if conntrack saw it.
func (c *Conntrack) openedByRemote(local, remote netip.AddrPort) (byRemote, known bool) {
	entry, _ := c.find(remote.Addr(), local.Addr(), portsTuple(unix.IPPROTO_TCP, remote.Port(), local.Port()))
	if flags := attribute(entry, nl.CTA_PROTOINFO, nl.CTA_PROTOINFO_TCP, nl.CTA_PROTOINFO_TCP_FLAGS_ORIGINAL); len(flags) == 0 || flags[0]&pickedUp != 0 {
		return false, false
	}
	return sourceOf(entry, nl.CTA_TUPLE_ORIG) == remote.Addr(), true
}

// Fate is what a NAT on this host does with a packet's destination.
type Fate uint8

const (
	// Untracked is for a flow that has no entry, though conntrack runs.
	Untracked Fate = iota
	// Kept is for a destination that stays as it is.
	Kept
	// Rewritten is for one that changes: by DNAT, or as the answer to a masqueraded call.
	Rewritten
	// Unaskable is for a protocol that cannot be looked up.
	Unaskable
)

// FateOf takes an arriving packet that is no later fragment.
func (c *Conntrack) FateOf(ip []byte, info *packet.Info) Fate {
	var proto *nl.RtAttr
	switch isICMP := !info.V6 && info.Proto == packet.ICMP || info.V6 && info.Proto == packet.ICMPv6; {
	case info.Proto == packet.TCP || info.Proto == packet.UDP:
		proto = portsTuple(info.Proto, info.SrcPort, info.DstPort)
	case isICMP && isEcho(ip[info.L4], info.V6):
		proto = echoTuple(info, ip[info.L4])
	default:
		return Unaskable
	}
	entry, running := c.find(info.SrcAddr(), info.DstAddr(), proto)
	switch {
	case !running:
		return Kept
	case entry == nil:
		return Untracked
	// One tuple is the packet's own. The other is from where it ends up.
	case sourceOf(entry, nl.CTA_TUPLE_ORIG) == info.DstAddr() || sourceOf(entry, nl.CTA_TUPLE_REPLY) == info.DstAddr():
		return Kept
	}
	return Rewritten
}

func isEcho(kind uint8, v6 bool) bool {
	if v6 {
		return kind == packet.EchoRequestV6 || kind == packet.EchoReplyV6
	}
	return kind == packet.EchoRequest || kind == packet.EchoReply
}

func portsTuple(proto uint8, src, dst uint16) *nl.RtAttr {
	tuple := nl.NewRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	tuple.AddRtAttr(nl.CTA_PROTO_NUM, []byte{proto})
	tuple.AddRtAttr(nl.CTA_PROTO_SRC_PORT, nl.BEUint16Attr(src))
	tuple.AddRtAttr(nl.CTA_PROTO_DST_PORT, nl.BEUint16Attr(dst))
	return tuple
}

func echoTuple(info *packet.Info, kind uint8) *nl.RtAttr {
	id := 4 // CTA_PROTO_ICMP_ID, which the type and the code follow
	if info.V6 {
		id = 7
	}
	tuple := nl.NewRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	tuple.AddRtAttr(nl.CTA_PROTO_NUM, []byte{info.Proto})
	tuple.AddRtAttr(id, nl.BEUint16Attr(info.EchoID))
	tuple.AddRtAttr(id+1, []byte{kind})
	tuple.AddRtAttr(id+2, []byte{0})
	return tuple
}

func sourceOf(entry []byte, tuple int) netip.Addr {
	addr, ok := netip.AddrFromSlice(attribute(entry, tuple, nl.CTA_TUPLE_IP, nl.CTA_IP_V4_SRC))
	if !ok {
		addr, _ = netip.AddrFromSlice(attribute(entry, tuple, nl.CTA_TUPLE_IP, nl.CTA_IP_V6_SRC))
	}
	return addr
}

// find returns the attributes of an arriving packet's entry, or nil, and whether conntrack can be asked at all.
// The kernel finds an entry by either of its tuples, and whatever the NAT, one of them is the packet's.
func (c *Conntrack) find(from, to netip.Addr, proto *nl.RtAttr) (entry []byte, running bool) {
	family, src, dst := uint8(unix.AF_INET6), nl.CTA_IP_V6_SRC, nl.CTA_IP_V6_DST
	if to.Is4() {
		family, src, dst = unix.AF_INET, nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
	}
	tuple := nl.NewRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_ORIG, nil)
	addrs := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_IP, nil)
	addrs.AddRtAttr(src, from.AsSlice())
	addrs.AddRtAttr(dst, to.AsSlice())
	tuple.AddChild(proto)
	if _, err := os.Stat(conntrackCount); err != nil {
		return nil, false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	entry = c.get(family, tuple)
	return entry, !c.absent
}

// get returns an entry's attributes, or nil. The caller holds the lock.
func (c *Conntrack) get(family uint8, tuple *nl.RtAttr) []byte {
	if c.absent {
		return nil
	}
	if c.socket == nil {
		socket, err := nl.Subscribe(unix.NETLINK_NETFILTER) // to no group
		if err != nil {
			c.absent = errors.Is(err, unix.EPROTONOSUPPORT)
			return nil
		}
		c.socket = &nl.SocketHandle{Socket: socket}
	}
	request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_CTNETLINK<<8|nl.IPCTNL_MSG_CT_GET, 0)
	request.Sockets = map[int]*nl.SocketHandle{unix.NETLINK_NETFILTER: c.socket}
	request.AddData(&nl.Nfgenmsg{NfgenFamily: family})
	request.AddData(tuple)
	// The answer is marked as the first of several, so only an acknowledgement ends the wait.
	request.Flags |= unix.NLM_F_ACK
	messages, err := request.Execute(unix.NETLINK_NETFILTER, 0)
	if err != nil || len(messages) == 0 {
		c.absent = errors.Is(err, unix.EINVAL)
		return nil
	}
	return messages[0][nl.SizeofNfgenmsg:]
}

// attribute follows a path through nested netlink attributes, or returns nil.
func attribute(data []byte, path ...int) []byte {
	for _, want := range path {
		attrs, _ := nl.ParseRouteAttr(data) // the kernel wrote them
		data = nil
		for _, a := range attrs {
			if int(a.Attr.Type&^unix.NLA_F_NESTED) == want {
				data = a.Value
			}
		}
	}
	return data
}
