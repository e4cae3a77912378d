package nic

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"sync"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// conntrackCount exists once conntrack is loaded. A question before that would load it.
	conntrackCount = "/proc/sys/net/netfilter/nf_conntrack_count"
	// pickedUp is IP_CT_TCP_FLAG_BE_LIBERAL, which conntrack sets on a connection whose SYN it did not see.
	pickedUp = 0x08
)

// conntrack asks the kernel's connection tracker, which runs wherever there is a NAT or a stateful firewall.
type conntrack struct {
	mu sync.Mutex
	// socket is kept, as closing one waits for any change to nftables that is under way.
	socket *nl.SocketHandle
	// absent says that the kernel has no ctnetlink, and would run modprobe for each question.
	absent bool
}

// openedByRemote reports which end sent a TCP connection's SYN, if conntrack saw it.
func (c *conntrack) openedByRemote(local, remote netip.AddrPort) (byRemote, known bool) {
	family, src, dst := uint8(unix.AF_INET6), nl.CTA_IP_V6_SRC, nl.CTA_IP_V6_DST
	if local.Addr().Is4() {
		family, src, dst = unix.AF_INET, nl.CTA_IP_V4_SRC, nl.CTA_IP_V4_DST
	}
	// The kernel finds an entry by either of its tuples, and whatever the NAT, one of them is that of the remote's segments.
	tuple := nl.NewRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_ORIG, nil)
	addrs, ports := tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_IP, nil), tuple.AddRtAttr(unix.NLA_F_NESTED|nl.CTA_TUPLE_PROTO, nil)
	addrs.AddRtAttr(src, remote.Addr().AsSlice())
	addrs.AddRtAttr(dst, local.Addr().AsSlice())
	ports.AddRtAttr(nl.CTA_PROTO_NUM, []byte{unix.IPPROTO_TCP})
	ports.AddRtAttr(nl.CTA_PROTO_SRC_PORT, nl.BEUint16Attr(remote.Port()))
	ports.AddRtAttr(nl.CTA_PROTO_DST_PORT, nl.BEUint16Attr(local.Port()))

	entry := c.get(family, tuple)
	if flags := attribute(entry, nl.CTA_PROTOINFO, nl.CTA_PROTOINFO_TCP, nl.CTA_PROTOINFO_TCP_FLAGS_ORIGINAL); len(flags) == 0 || flags[0]&pickedUp != 0 {
		return false, false
	}
	return bytes.Equal(attribute(entry, nl.CTA_TUPLE_ORIG, nl.CTA_TUPLE_IP, src), remote.Addr().AsSlice()), true
}

// get returns an entry's attributes, or nil.
func (c *conntrack) get(family uint8, tuple *nl.RtAttr) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, err := os.Stat(conntrackCount); err != nil || c.absent {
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
