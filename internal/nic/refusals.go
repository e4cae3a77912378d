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

// listRefusals returns uplink.Rules.Refusals. IPv6 puts those routes on lo, so the kernel can leave out the rest of a large table.
func listRefusals() (map[uplink.Destination][]int64, error) {
	socket, err := nl.Subscribe(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	_ = unix.SetsockoptInt(socket.GetFd(), unix.SOL_NETLINK, unix.NETLINK_GET_STRICT_CHK, 1) // without it the kernel only lists more
	request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, unix.NLM_F_DUMP)
	request.Sockets = map[int]*nl.SocketHandle{unix.NETLINK_ROUTE: {Socket: socket}}
	request.AddData(&nl.RtMsg{RtMsg: unix.RtMsg{Family: unix.AF_INET6}})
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
