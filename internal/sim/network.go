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
)

// Link is one of the network's parallel paths. Its fields may change during a run.
type Link struct {
	Delay time.Duration
	// Loss, Duplicate and Reorder are shares of the datagrams. One that is
	// reordered takes up to reorderDelay longer.
	Loss, Duplicate, Reorder float64
	Dead                     bool
	// MaxSize, if set, is the longest datagram that passes.
	MaxSize int
	// Rate, if set, is in bits a second from each host, with a queue Queue deep.
	Rate  float64
	Queue time.Duration

	busy map[netip.Addr]mono.Time
}

const reorderDelay = time.Millisecond

// Datagram is a UDP datagram between public addresses.
type Datagram struct {
	From, To netip.AddrPort
	Data     []byte
}

// Network hashes each port pair, and each direction by itself, onto one link.
type Network struct {
	Links []Link
	// Tap, if set, sees every datagram that is sent, and drops it by returning false.
	Tap func(Datagram) bool
	// Sent counts datagrams.
	Sent int

	world  *World
	salt   uint64
	rand   *rand.Rand
	byAddr map[netip.Addr]*Host
	trace  hash.Hash32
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

// Send puts a datagram on the network. Scenarios use it to replay and to forge.
func (n *Network) Send(d Datagram) {
	now := n.world.now
	d.Data = bytes.Clone(d.Data)
	n.Sent++
	var stamp [24]byte
	binary.BigEndian.PutUint64(stamp[:], uint64(now))
	binary.BigEndian.PutUint64(stamp[8:], number(d.From))
	binary.BigEndian.PutUint64(stamp[16:], number(d.To))
	n.trace.Write(stamp[:])
	n.trace.Write(d.Data)

	l := &n.Links[n.LinkOf(d.From, d.To)]
	if n.Tap != nil && !n.Tap(d) || l.Dead || l.MaxSize > 0 && len(d.Data) > l.MaxSize || n.chance(l.Loss) {
		return
	}
	delay := l.Delay + distance(n.byAddr[d.From.Addr()], n.byAddr[d.To.Addr()])
	if l.Rate > 0 {
		queued := max(0, l.busy[d.From.Addr()].Sub(now))
		if queued > l.Queue {
			return
		}
		queued += time.Duration(float64(8*len(d.Data)) / l.Rate * float64(time.Second))
		if l.busy == nil {
			l.busy = map[netip.Addr]mono.Time{}
		}
		l.busy[d.From.Addr()] = now.Add(queued)
		delay += queued
	}
	if n.chance(l.Reorder) {
		delay += time.Duration(n.rand.Int64N(int64(reorderDelay)))
	}
	n.deliverAfter(delay, d)
	if n.chance(l.Duplicate) {
		n.deliverAfter(delay+time.Duration(n.rand.Int64N(int64(reorderDelay))), d)
	}
}

func (n *Network) chance(share float64) bool { return share > 0 && n.rand.Float64() < share }

func (n *Network) deliverAfter(delay time.Duration, d Datagram) {
	n.world.After(delay, func() {
		if h := n.byAddr[d.To.Addr()]; h != nil {
			h.arrive(d)
		}
	})
}
