package nic

import (
	"cmp"
	"errors"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"laneway/internal/nldump"
	"laneway/internal/uplink"
)

var refusingTypes = []uint8{unix.RTN_BLACKHOLE, unix.RTN_UNREACHABLE, unix.RTN_PROHIBIT, unix.RTN_THROW}

// maxListed bounds what is read of IPv4's main table, which may hold all of the Internet's routes. The default routes come first.
const maxListed = 4096

// routeDump returns a request for the routes that fit a filter, and a socket for it, which the caller closes.
func routeDump(filter unix.RtMsg) (*nl.NetlinkSocket, *nl.NetlinkRequest, error) {
	socket, err := nl.Subscribe(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, nil, err
	}
	_ = unix.SetsockoptInt(socket.GetFd(), unix.SOL_NETLINK, unix.NETLINK_GET_STRICT_CHK, 1) // without it the kernel only lists more
	request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, unix.NLM_F_DUMP)
	request.Sockets = map[int]*nl.SocketHandle{unix.NETLINK_ROUTE: {Socket: socket}}
	request.AddData(&nl.RtMsg{RtMsg: filter})
	return socket, request, nil
}

// listRefusals returns uplink.Rules.Refusals. IPv6 puts those routes on lo, so the kernel can leave out the rest of a large table.
func listRefusals() (map[uplink.Destination][]int64, error) {
	socket, request, err := routeDump(unix.RtMsg{Family: unix.AF_INET6})
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	request.AddData(nl.NewRtAttr(unix.RTA_OIF, nl.Uint32Attr(uplink.LoopbackIndex)))
	bodies, err := nldump.Routes(func() ([][]byte, error) { return request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWROUTE) })
	if err != nil && !errors.Is(err, unix.EOPNOTSUPP) { // a kernel with no IPv6
		return nil, err
	}
	refusals := map[uplink.Destination][]int64{}
	for _, body := range bodies {
		if h := nl.DeserializeRtMsg(body); h.Family == unix.AF_INET6 && h.Src_len == 0 && slices.Contains(refusingTypes, h.Type) {
			route, to, err := parseEntry(body)
			if err != nil {
				return nil, err
			}
			key := uplink.Destination{Table: route.Table, Prefix: netip.PrefixFrom(cmp.Or(to, netip.IPv6Unspecified()), route.Bits)}
			if !slices.Contains(refusals[key], route.Metric) {
				refusals[key] = append(refusals[key], route.Metric)
			}
		}
	}
	return refusals, nil
}

// listHidden returns uplink.Rules.Hidden. The kernel lists the routes of one prefix in order of metric.
func listHidden() (map[uplink.Destination][]uplink.Route, error) {
	bodies, err := headOfMainTable()
	if err != nil {
		return nil, err
	}
	hidden := map[uplink.Destination][]uplink.Route{}
	var refused uplink.Destination
	for _, body := range bodies {
		route, to, err := parseEntry(body)
		if err != nil {
			return nil, err
		}
		key := uplink.Destination{Table: route.Table, Prefix: netip.PrefixFrom(cmp.Or(to, netip.IPv4Unspecified()), route.Bits)}
		switch h := nl.DeserializeRtMsg(body); {
		case h.Tos != 0:
		case slices.Contains(refusingTypes, h.Type):
			refused = key
		case key == refused:
			hidden[key] = append(hidden[key], route)
		}
	}
	return hidden, nil
}

// headOfMainTable returns about the first maxListed of IPv4's routes there. Package nl would read on to the end.
func headOfMainTable() (bodies [][]byte, err error) {
	socket, request, err := routeDump(unix.RtMsg{Family: unix.AF_INET, Table: unix.RT_TABLE_MAIN})
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	if err := socket.Send(request); err != nil {
		return nil, err
	}
	for len(bodies) < maxListed {
		messages, _, err := socket.Receive()
		if err != nil {
			return nil, err
		}
		for _, m := range messages {
			if m.Header.Type != unix.RTM_NEWROUTE { // the end, or an error for a table that has never had a route
				return bodies, nil
			}
			bodies = append(bodies, m.Data)
		}
	}
	return bodies, nil
}
