package sim

import (
	"bytes"
	"encoding/binary"
	"hash"
	"hash/crc32"
	"math/rand/v2"
	"net/netip"
	"time"

	"laneway/internal/mono"
	"laneway/internal/sim/tcp"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// Datagram is a UDP datagram between public addresses.
type Datagram struct {
	From, To netip.AddrPort
	Data     []byte
	DSCP     uint8
}

// Network hashes each port pair, and each direction by itself, onto one link.
type Network struct {
	Links []Link
	// Tap, if set, sees every datagram that is sent, and drops it by returning false.
	Tap func(Datagram) bool
	// Sent counts datagrams.
	Sent int
	// Framing is the bytes that a link counts beside each UDP payload.
	Framing int

	world  *World
	salt   uint64
	rand   *rand.Rand
	byAddr map[netip.Addr]*Host
	trace  hash.Hash32
	stamp  [24]byte
	// last is the link of the latest datagram.
	last     int
	spare    []*flight
	arrivals []mono.Time
	// elsewhere is the site of addresses that no host has.
	elsewhere Site
}

func newNetwork(w *World, paths int) *Network {
	n := &Network{
		Links: make([]Link, paths), world: w, salt: w.Rand.Uint64(), rand: rand.New(w.entropy()),
		byAddr: map[netip.Addr]*Host{}, trace: crc32.NewIEEE(),
	}
	n.SetAll(Link{Delay: 500 * time.Microsecond})
	return n
}

// SetAll gives every link the same conditions.
func (n *Network) SetAll(l Link) {
	for i := range n.Links {
		n.Links[i] = l
	}
}

// Trace is a digest of the time, addresses and bytes of every datagram so far.
func (n *Network) Trace() uint32 { return n.trace.Sum32() }

func number(a netip.AddrPort) uint64 {
	ip := a.Addr().As4()
	return uint64(binary.BigEndian.Uint32(ip[:]))<<16 | uint64(a.Port())
}

// LinkOf returns the number of the link that carries datagrams from one address to another.
func (n *Network) LinkOf(from, to netip.AddrPort) int {
	mixer := rand.NewPCG(n.salt^number(from), number(to))
	mixer.Uint64()
	return int(mixer.Uint64() % uint64(len(n.Links)))
}

// Rehash changes the routes: every port pair draws its link again.
func (n *Network) Rehash() { n.salt = rand.NewPCG(n.salt, 1).Uint64() }

// Send puts a datagram on the network. Scenarios use it to replay and to forge.
func (n *Network) Send(d Datagram) {
	n.Sent++
	binary.BigEndian.PutUint64(n.stamp[:], uint64(n.world.now))
	binary.BigEndian.PutUint64(n.stamp[8:], number(d.From))
	binary.BigEndian.PutUint64(n.stamp[16:], number(d.To))
	n.trace.Write(n.stamp[:])
	n.trace.Write(d.Data)

	n.last = n.LinkOf(d.From, d.To)
	l, from := &n.Links[n.last], n.byAddr[d.From.Addr()]
	if n.Tap != nil {
		if d.Data = bytes.Clone(d.Data); !n.Tap(d) {
			return
		}
	}
	if l.MaxSize > 0 && len(d.Data) > l.MaxSize {
		return
	}
	site, size := &n.elsewhere, len(d.Data)+n.Framing
	if from != nil {
		site = from.Site
	}
	to, next := n.byAddr[d.To.Addr()], hop{link: n.last, size: size}
	if to != nil {
		site, next.spine = site.toward(to.Site), to.Site.Spine
	}
	if h, err := wire.ParseHeader(d.Data); err != nil || h.Type != wire.TypeData && h.Type != wire.TypeLaneData {
		site.queue(n.last).Control += size
		site.queue(n.last).Messages++
	}
	far := distance(from, to)
	for _, at := range n.cross(site, n.last, size) {
		f := n.fly(at.Add(far), next)
		f.datagram = Datagram{d.From, d.To, append(f.datagram.Data[:0], d.Data...), d.DSCP}
	}
}

// flight is a packet on its way: a datagram, or one of a Flow or a Transfer that takes no tunnel.
type flight struct {
	timer    *timer.Timer
	datagram Datagram
	inner    inner
	next     hop
}

// hop is the second queue that a flight has yet to pass, if it has a spine.
type hop struct {
	spine      *Site
	link, size int
}

// inner is a packet of an application: the numbered one of a flow, or a segment from a socket.
type inner struct {
	flow    *Flow
	number  int
	socket  *socket
	segment tcp.Segment
}

// fly returns a flight for the caller to fill. It is used again after it has landed.
func (n *Network) fly(until mono.Time, next hop) *flight {
	var f *flight
	if last := len(n.spare) - 1; last >= 0 {
		f, n.spare = n.spare[last], n.spare[:last]
	} else {
		f = &flight{}
		f.timer = n.world.timers.New(func(mono.Time) { n.land(f) })
	}
	f.next = next
	f.timer.Set(until)
	return f
}

func (n *Network) land(f *flight) {
	switch in, next := &f.inner, f.next; {
	case next.spine != nil:
		if wait, ok := next.spine.queue(next.link).admit(&n.Links[next.link], next.size, n.world.now); ok {
			f.next.spine = nil
			f.timer.Set(n.world.now.Add(wait))
			return
		}
	case in.socket != nil:
		in.socket.peer.receive(&in.segment, in.socket.peer.host.Coalesce)
	case in.flow != nil:
		if in.number > in.flow.last {
			in.flow.accept(in.number)
		}
	default:
		if h := n.byAddr[f.datagram.To.Addr()]; h != nil {
			h.arrive(f.datagram)
		}
	}
	f.inner.socket, f.inner.flow = nil, nil
	n.spare = append(n.spare, f)
}
