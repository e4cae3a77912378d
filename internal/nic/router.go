package nic

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"syscall"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"laneway/internal/rawcall"
	"laneway/internal/uplink"
)

// Router looks up routes, as 'ip route get' does. Package netlink cannot name a protocol or a port, which rules may match.
type Router struct {
	// Mark is the firewall mark of the datagrams, and Port their source port.
	Mark uint32
	Port uint16
	// VRF is the index of the device that their sockets are bound to, as by 'ip vrf exec', or 0.
	VRF int
	// Listed is what ListRules last gave, and Try is udp.Ports.Try.
	Listed  uplink.Rules
	Try     func(from, to netip.AddrPort, held int) (link int, err error)
	sockets *[ParallelLookUps]routeSocket
}

// ParallelLookUps is how many goroutines a Router serves at once.
const ParallelLookUps = 3

type routeSocket struct {
	mu     sync.Mutex
	fd     int
	buffer [32 << 10]byte // for a request, and then its reply
}

// OpenRouter returns one with sockets of its own, which its copies share.
func OpenRouter() (Router, error) {
	r := Router{sockets: new([ParallelLookUps]routeSocket)}
	for i := range r.sockets {
		fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
		if err != nil {
			return Router{}, errors.Join(fmt.Errorf("open a socket to look up routes: %w", err), closeAll(r.sockets[:i]))
		}
		r.sockets[i].fd = fd
	}
	return r, nil
}

// Close must follow the last look-up.
func (r Router) Close() error { return closeAll(r.sockets[:]) }

func closeAll(sockets []routeSocket) (err error) {
	for i := range sockets {
		err = errors.Join(err, unix.Close(sockets[i].fd))
	}
	return err
}

// lock returns a socket that it has locked, and waits only if all are in use.
func (r Router) lock() *routeSocket {
	for i := range r.sockets {
		if s := &r.sockets[i]; s.mu.TryLock() {
			return s
		}
	}
	r.sockets[0].mu.Lock()
	return &r.sockets[0]
}

// Rules is that of uplink.Router.
func (r Router) Rules() uplink.Rules { return r.Listed }

// LookUp is that of uplink.Router.
func (r Router) LookUp(q uplink.Query) uplink.Route {
	r.Mark, r.Port = cmp.Or(q.Mark, r.Mark), cmp.Or(q.Port, r.Port)
	if q.Trial {
		link, err := r.Try(netip.AddrPortFrom(q.Source, r.Port), q.To, q.Link)
		if err != nil {
			return uplink.Route{Unknown: true}
		}
		return uplink.Route{Links: []int{link}}
	}
	route := r.lookUp(q)
	if route.Links != nil || route.Unknown || route.Local || q.To.Addr().Is4() || q.Source.IsValid() || q.Link != 0 {
		return route
	}
	// For a socket, IPv6 then picks a source and looks again (ip6_dst_lookup_tail). Netlink does not.
	if q.Source = r.sourceFor(q.To); q.Source.IsValid() {
		route = r.lookUp(q)
		route.BySource = route.Links != nil
	}
	return route
}

// sourceFor returns the source that an IPv6 socket would send from, if it could send. Nothing is sent.
func (r Router) sourceFor(to netip.AddrPort) netip.Addr {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return netip.Addr{}
	}
	defer rawcall.Close(fd)
	if r.Mark != 0 && rawcall.SetOption(fd, unix.SOL_SOCKET, unix.SO_MARK, int(r.Mark)) != nil || rawcall.Connect6(fd, to) != nil {
		return netip.Addr{}
	}
	name, _ := unix.Getsockname(fd)
	if local, ok := name.(*unix.SockaddrInet6); ok {
		return netip.AddrFrom16(local.Addr)
	}
	return netip.Addr{}
}

func (r Router) lookUp(q uplink.Query) uplink.Route {
	// Given an interface with no route, IPv4 assumes that the address is on its wire. Asking for the table's entry shows that up.
	route, err := r.get(q, unix.RTM_F_FIB_MATCH)
	if err != nil {
		return noRoute(err)
	}
	configured := route.PathMTU
	if route.Source, route.PathMTU = q.Source, 0; q.Link != 0 && q.Source.IsValid() {
		return route
	}
	// The entry lacks the source that the kernel would choose and what it has learnt, and with a next-hop object it may lack the interface.
	chosen, err := r.get(q, 0)
	if err != nil {
		return noRoute(err)
	}
	if route.Source = cmp.Or(q.Source, chosen.Source); route.Links == nil {
		route.Links = chosen.Links
	}
	if chosen.PathMTU != configured && q.Link == 0 {
		route.PathMTU = chosen.PathMTU
	}
	return route
}

// noRoute tells the kernel's verdicts from a failure to get one.
func noRoute(err error) uplink.Route {
	switch {
	case errors.Is(err, unix.ENETUNREACH), errors.Is(err, unix.ENODEV):
		return uplink.Route{Missing: true}
	case errors.Is(err, unix.EHOSTUNREACH), errors.Is(err, unix.EACCES), errors.Is(err, unix.EINVAL): // unreachable, prohibit and blackhole
		return uplink.Route{}
	}
	return uplink.Route{Unknown: true}
}

func (r Router) get(q uplink.Query, flags uint32) (uplink.Route, error) {
	s := r.lock()
	defer s.mu.Unlock()
	// The kernel has queued its one reply by the time that the write returns, and takes no lock that another program can hold for long.
	if _, err := rawcall.Write(s.fd, r.appendRequest(s.buffer[:0], q, flags)); err != nil {
		return uplink.Route{}, err
	}
	n, err := rawcall.Read(s.fd, s.buffer[:])
	if err != nil {
		return uplink.Route{}, err
	}
	return parseRoute(s.buffer[:n])
}

// appendRequest writes an RTM_GETROUTE into an empty b. Package nl would make kilobytes of garbage, and even an idle hub asks hundreds a second.
func (r Router) appendRequest(b []byte, q uplink.Query, flags uint32) []byte {
	order, to, family := binary.NativeEndian, q.To.Addr(), byte(unix.AF_INET6)
	if to.Is4() {
		family, flags = unix.AF_INET, flags|unix.RTM_F_LOOKUP_TABLE
	}
	b = append(b, make([]byte, unix.SizeofNlMsghdr)...)
	b = order.AppendUint32(append(b, []byte{family, byte(to.BitLen()), byte(q.Source.BitLen()), 7: 0}...), flags)
	add := func(kind uint16, value []byte) {
		b = order.AppendUint16(order.AppendUint16(b, uint16(unix.SizeofRtAttr+len(value))), kind)
		b = append(append(b, value...), make([]byte, -len(value)&3)...)
	}
	var word [4]byte
	add(unix.RTA_DST, to.AsSlice())
	add(unix.RTA_IP_PROTO, []byte{unix.IPPROTO_UDP})
	add(unix.RTA_SPORT, binary.BigEndian.AppendUint16(word[:0], r.Port))
	add(unix.RTA_DPORT, binary.BigEndian.AppendUint16(word[:0], q.To.Port()))
	add(unix.RTA_MARK, order.AppendUint32(word[:0], r.Mark))
	add(unix.RTA_OIF, order.AppendUint32(word[:0], uint32(cmp.Or(q.Link, r.VRF))))
	if q.Source.IsValid() {
		add(unix.RTA_SRC, q.Source.AsSlice())
	}
	order.PutUint32(b, uint32(len(b)))
	order.PutUint16(b[4:], unix.RTM_GETROUTE)
	order.PutUint16(b[6:], unix.NLM_F_REQUEST)
	return b
}

// parseRoute reads the kernel's reply to RTM_GETROUTE.
func parseRoute(reply []byte) (route uplink.Route, err error) {
	order := binary.NativeEndian
	if len(reply) < unix.SizeofNlMsghdr+unix.SizeofRtMsg {
		return route, unix.EBADMSG
	}
	kind, body := order.Uint16(reply[4:]), reply[unix.SizeofNlMsghdr:]
	if kind == unix.NLMSG_ERROR {
		return route, unix.Errno(-int32(order.Uint32(body)))
	} else if kind != unix.RTM_NEWROUTE {
		return route, unix.EBADMSG
	}
	route, _, err = parseEntry(body)
	return route, err
}

// parseEntry reads the body of an RTM_NEWROUTE. A default route has no address.
func parseEntry(body []byte) (route uplink.Route, to netip.Addr, err error) {
	order := binary.NativeEndian
	if len(body) < unix.SizeofRtMsg {
		return route, to, unix.EBADMSG
	}
	header := nl.DeserializeRtMsg(body)
	route.Bits, route.Local = int(header.Dst_len), header.Type == unix.RTN_LOCAL
	for attrs := body[unix.SizeofRtMsg : len(body)&^3]; len(attrs) > 0; {
		size := int(order.Uint16(attrs))
		if size < unix.SizeofRtAttr || size > len(attrs) {
			return uplink.Route{}, to, unix.EBADMSG
		}
		a := syscall.NetlinkRouteAttr{Attr: syscall.RtAttr{Type: order.Uint16(attrs[2:])}, Value: attrs[unix.SizeofRtAttr:size]}
		attrs = attrs[(size+3)&^3:]
		var word [4]byte
		copy(word[:], a.Value)
		switch value := order.Uint32(word[:]); a.Attr.Type {
		case unix.RTA_DST:
			to, _ = netip.AddrFromSlice(a.Value)
		case unix.RTA_TABLE:
			route.Table = value
		case unix.RTA_PRIORITY:
			route.Metric += 4 * int64(value)
		case unix.RTA_PREF: // RFC 4191's two signed bits, which rank IPv6 routes of one metric
			route.Metric -= int64(int8(word[0]<<6) >> 6)
		case unix.RTA_METRICS:
			for metrics := a.Value; len(metrics) >= 8; metrics = metrics[min(max(int(order.Uint16(metrics)+3)&^3, 8), len(metrics)):] {
				if order.Uint16(metrics[2:]) == unix.RTAX_MTU {
					route.PathMTU = order.Uint32(metrics[4:])
				}
			}
		case unix.RTA_PREFSRC:
			route.Source, _ = netip.AddrFromSlice(a.Value)
		case unix.RTA_OIF:
			route.Links = append(route.Links, int(value))
		case unix.RTA_MULTIPATH:
			for hops := a.Value; len(hops) >= unix.SizeofRtNexthop; {
				end := min(max(int(order.Uint16(hops)), unix.SizeofRtNexthop), len(hops))
				if hops[2]&unix.RTNH_F_DEAD == 0 {
					route.Links = append(route.Links, int(order.Uint32(hops[4:])))
					nested, _ := nl.ParseRouteAttr(hops[unix.SizeofRtNexthop : end&^3])
					for _, a := range nested {
						route.Gateways = appendGateway(route.Gateways, a)
					}
				}
				hops = hops[end:]
			}
		default:
			route.Gateways = appendGateway(route.Gateways, a)
		}
	}
	return route, to, nil
}

func appendGateway(gateways []netip.Addr, a syscall.NetlinkRouteAttr) []netip.Addr {
	switch a.Attr.Type {
	case unix.RTA_GATEWAY:
		return append(gateways, toAddr(a.Value))
	case unix.RTA_VIA: // which begins with its family
		return append(gateways, toAddr(a.Value[min(2, len(a.Value)):]))
	}
	return gateways
}
