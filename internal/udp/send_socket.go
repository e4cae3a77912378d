package udp

import (
	"errors"
	"fmt"
	"hash/maphash"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/mono"
)

// listenSendSockets is how many send sockets of each family share the listen port's destinations.
const listenSendSockets = 16

const (
	// spareFiles of the process's limit are left for all but send sockets, such as the control socket's clients.
	spareFiles = 128
	// reopenGap is how long stand-ins serve after a send socket could not be opened.
	reopenGap = time.Second
)

// anchor4 is the loopback address of IPv4 send sockets. Nobody is likely to listen on it.
var anchor4 = netip.AddrFrom4([4]byte{127, 76, 87, 1})

// sendSocket is a socket that only sends from one of our ports.
//
// With XPS, a network card's transmit ring is chosen by the sending CPU, and two
// rings can pass each other. The kernel remembers the ring only for a connected
// socket, but then does so whatever the destination. So a send socket is bound and
// connected to a loopback address, where it takes no arrivals from the receiving
// sockets, and each send names its real source and destination.
//
// The kernel also gives a connected socket's datagrams a random hash of the socket's own. VXLAN, and a
// host that forwards for its containers, choose a route by that and not by the ports. So all that
// is sent on a path takes one socket, or a probe would not take the route that it vouches for.
type sendSocket struct {
	fd   int
	ipv6 bool
	// connected is false on a host whose loopback device is down.
	connected bool
	// labels is false for IPv4, and where net.ipv6.auto_flowlabels is off.
	labels bool
	// link is the interface that the socket is bound to, or 0, and next the entry's send socket for another.
	// Given a source address, IPv6 takes the interface that a send names only as a hint.
	link atomic.Int32
	next *sendSocket
	// card is the interface that its datagrams leave by, or 0 while it is free for any.
	card atomic.Int32

	// used says that this process or an earlier one has sent on the socket.
	used atomic.Bool
	// usualDiscovery is IP_MTU_DISCOVER as the host's settings have it.
	usualDiscovery int

	// mu is held shared for a send, and exclusively for one that renews the ring or changes how.
	mu      sync.RWMutex
	how     fragmenting
	renewed atomic.Int64
	cpu     atomic.Int32 // whose ring is in use
	// routeless says that the last renewal could not restore the route.
	routeless atomic.Bool
}

// sendSockets is all the sockets that send.
type sendSockets struct {
	seed maphash.Seed
	// table has the listen port's rows, then one for each pool port. A row is indexed by family.
	table [][2]atomic.Pointer[sendSocket]
	// narrow is what SetNarrow was given.
	narrow atomic.Pointer[map[netip.Addr]int]
	cards  atomic.Pointer[cards]
	// standIns has each slot's receiving socket. Until retryAt, no send socket is opened.
	standIns []sendSocket
	retryAt  atomic.Int64

	mu          sync.Mutex
	open        []int
	mark        uint32
	writeBuffer int
}

// all yields each send socket with its row.
func (o *sendSockets) all(yield func(int, *sendSocket) bool) {
	for row := range o.table {
		for family := range o.table[row] {
			for out := o.table[row][family].Load(); out != nil; out = out.next {
				if !yield(row, out) {
					return
				}
			}
		}
	}
}

// sendSocket returns the one socket that sends on r, whose family the ports must have.
func (p *Ports) sendSocket(r *Route) *sendSocket {
	if r.Slot == 0 {
		return p.sendSocketIn(listenRow(r.To), r)
	}
	return p.sendSocketIn(listenSendSockets+r.Slot-1, r)
}

// listenRow is the same in every process, so that a successor finds the socket that a destination had.
func listenRow(to netip.AddrPort) int {
	sum := int(to.Port())
	for _, b := range to.Addr().As16() {
		sum += int(b ^ b>>4)
	}
	return sum % listenSendSockets
}

func slotOf(row int) int { return max(0, row-listenSendSockets+1) }

// openSendSockets opens them ahead of use, so that the number of descriptors does not depend on the traffic.
func (p *Ports) openSendSockets() {
	p.sendSockets.standIns = make([]sendSocket, len(p.numbers))
	for slot := range p.numbers {
		p.sendSockets.standIns[slot] = sendSocket{fd: p.receiver(slot).fd, ipv6: p.host.Is6(), how: anyWay}
	}
	for row := range p.sendSockets.table {
		for _, to := range []netip.Addr{anchor4, netip.IPv6Loopback()} {
			if p.reaches(to) {
				p.sendSocketIn(row, &Route{Slot: slotOf(row), To: netip.AddrPortFrom(to, discardPort)})
			}
		}
	}
}

// reaches reports whether the ports have the family of an address.
func (p *Ports) reaches(to netip.Addr) bool {
	return to.IsValid() && (to.Is4() == p.host.Is4() || p.host == netip.IPv6Unspecified())
}

func (p *Ports) sendSocketIn(row int, r *Route) *sendSocket {
	o, family := &p.sendSockets, 0
	if r.To.Addr().Is6() {
		family = 1
	}
	entry := &o.table[row][family]
	if out := entry.Load().find(r.fits); out != nil {
		return out
	}
	if now := mono.Now(); int64(now) >= o.retryAt.Load() {
		out, err := p.addSendSocket(entry, r)
		if err == nil {
			return out
		}
		o.retryAt.Store(int64(now.Add(reopenGap)))
		p.warnOnce(&p.warnedSendSocket, "Cannot open a sending socket, so another stands in, and may reorder, fragment or take another link", err)
	}
	if unbound := entry.Load().find(func(out *sendSocket) bool { return out.link.Load() == 0 }); unbound != nil {
		return unbound
	}
	return &o.standIns[r.Slot]
}

func (r *Route) fits(out *sendSocket) bool {
	return out.link.Load() == r.boundLink() && out.card.Load() == r.card
}

// addSendSocket opens the one that an entry lacks for r.
func (p *Ports) addSendSocket(entry *atomic.Pointer[sendSocket], r *Route) (*sendSocket, error) {
	o := &p.sendSockets
	o.mu.Lock()
	defer o.mu.Unlock()
	if out := entry.Load().find(r.fits); out != nil {
		return out, nil
	}
	free := *r
	free.card = 0
	if out := entry.Load().find(free.fits); out != nil {
		out.card.Store(r.card)
		return out, nil
	}
	out, err := p.openSendSocket(r)
	if err != nil {
		return nil, err
	}
	// A link that redials has a new index each time. Other threads may hold the old descriptor, so it is reused.
	if old := entry.Load().find((*sendSocket).orphaned); old != nil && unix.Dup3(out.fd, old.fd, unix.O_CLOEXEC) == nil {
		_ = unix.Close(out.fd)
		old.link.Store(r.boundLink())
		old.card.Store(r.card)
		return old, nil
	}
	// The kernel gives out the lowest free descriptor, so its number says how many are taken.
	if limit := new(unix.Rlimit); unix.Getrlimit(unix.RLIMIT_NOFILE, limit) == nil && uint64(out.fd)+spareFiles >= limit.Cur {
		return nil, errors.Join(fmt.Errorf("the limit of %d open files is near: raise it with LimitNOFILE or ulimit -n", limit.Cur), unix.Close(out.fd))
	}
	o.open = append(o.open, out.fd)
	out.link.Store(r.boundLink())
	out.card.Store(r.card)
	out.next = entry.Load()
	entry.Store(out)
	return out, nil
}

func (r *Route) boundLink() int32 {
	if r.To.Addr().Is4() {
		return 0
	}
	return int32(r.Link)
}

// find returns the first that is wanted of a send socket and those after it.
func (o *sendSocket) find(wanted func(*sendSocket) bool) *sendSocket {
	for o != nil && !wanted(o) {
		o = o.next
	}
	return o
}

// orphaned reports whether the send socket is bound to an interface that is gone.
func (o *sendSocket) orphaned() bool {
	_, err := unix.GetsockoptString(o.fd, unix.SOL_SOCKET, unix.SO_BINDTODEVICE)
	return errors.Is(err, unix.ENODEV)
}

func (p *Ports) openSendSocket(r *Route) (*sendSocket, error) {
	out, anchor := &sendSocket{ipv6: r.To.Addr().Is6()}, anchor4
	if out.ipv6 {
		anchor = netip.IPv6Loopback()
	}
	var err error
	if out.fd, err = p.sendSockets.socket(out.ipv6); err != nil {
		return nil, err
	}
	set := func(level, option, value int) {
		err = errors.Join(err, unix.SetsockoptInt(out.fd, level, option, value))
	}
	set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	set(unix.IPPROTO_IP, unix.IP_FREEBIND, 1)
	out.usualDiscovery, _ = unix.GetsockoptInt(out.fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER)
	auto, _ := unix.GetsockoptInt(out.fd, unix.IPPROTO_IPV6, unix.IPV6_AUTOFLOWLABEL)
	out.labels = auto != 0
	peer := anchor
	if link := r.boundLink(); link != 0 {
		set(unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, int(link))
		peer = r.Local // the interface has no route to the anchor
	}
	_ = setBuffer(out.fd, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, p.sendSockets.writeBuffer) // SetBuffers has reported any refusal
	err = errors.Join(err, p.receiver(r.Slot).allowSharing(), unix.Bind(out.fd, toSockaddr(anchor, p.numbers[r.Slot])))
	if err != nil {
		return nil, errors.Join(err, unix.Close(out.fd))
	}
	out.connected = unix.Connect(out.fd, toSockaddr(peer, discardPort)) == nil
	return out, nil
}

// discardPort is where sockets are connected that never send there.
const discardPort = 9

// socket opens one that is routed as all of ours are. It is called with o locked.
func (o *sendSockets) socket(ipv6 bool) (int, error) {
	fd, err := openSocket(ipv6)
	if err != nil || o.mark == 0 {
		return fd, err
	}
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK, int(o.mark)); err != nil {
		return -1, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// source6 returns the source address that the kernel would choose for to, if it has
// a route. IPv4 lets a send leave that choice to the kernel, but IPv6 would take a send socket's own address.
func (o *sendSockets) source6(to netip.AddrPort) (netip.Addr, error) {
	o.mu.Lock()
	fd, err := o.socket(true)
	o.mu.Unlock()
	if err != nil {
		return netip.Addr{}, err
	}
	defer unix.Close(fd)
	if err := unix.Connect(fd, toSockaddr(to.Addr(), to.Port())); err != nil {
		return netip.Addr{}, err
	}
	local, err := unix.Getsockname(fd)
	if local, ok := local.(*unix.SockaddrInet6); ok {
		return netip.AddrFrom16(local.Addr), nil
	}
	return netip.Addr{}, err
}

func toSockaddr(addr netip.Addr, port uint16) unix.Sockaddr {
	if addr.Is4() {
		return &unix.SockaddrInet4{Addr: addr.As4(), Port: int(port)}
	}
	return &unix.SockaddrInet6{Addr: addr.As16(), Port: int(port)}
}
