package plane_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"laneway/internal/config"
	"laneway/internal/firewall"
	"laneway/internal/mono"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet/packettest"
	"laneway/internal/pki"
	"laneway/internal/pki/pkitest"
	"laneway/internal/place"
	"laneway/internal/plane"
	"laneway/internal/route"
	"laneway/internal/wire"
)

const (
	ms = time.Millisecond
	// openPort is the only one that the hosts' firewalls admit.
	openPort = 2000
)

var ca = pkitest.NewCA("test")

// world is some planes, a clock, and a wire on which datagrams stay until the test lets them arrive.
type world struct {
	testing.TB
	now    mono.Time
	cipher config.Cipher
	hosts  map[netip.AddrPort]*host
	wire   []datagram
	nonces map[wire.Header][wire.TagLen]byte // and the tag of what each sealed
	serial uint32                            // the last index or epoch given out
}

type datagram struct {
	from, to *host
	port     int // the sender's slot, which stands for the path
	data     []byte
	tos      uint8
}

type host struct {
	*plane.Plane
	w        *world
	v4, v6   netip.Addr
	underlay netip.AddrPort
	peer     *pki.Peer
	filter   *firewall.Firewall

	ingress *plane.Ingress
	out     *plane.Outbound
	in      *plane.Inbound
	alarm   mono.Time
	events  []plane.Event
	writes  [][]byte

	deviceDown bool
}

func newWorld(t testing.TB) *world {
	return &world{TB: t, now: mono.Start, cipher: config.Default().Cipher, hosts: map[netip.AddrPort]*host{}, nonces: map[wire.Header][wire.TagLen]byte{}}
}

func (w *world) next() uint32 { w.serial++; return w.serial }

// start starts host n, or starts it again.
func (w *world) start(n byte, edits ...func(*config.Firewall, *plane.Config)) *host {
	h := &host{
		w: w, v4: netip.AddrFrom4([4]byte{10, 0, 0, n}), v6: netip.AddrFrom16([16]byte{0xfd, 15: n}),
		underlay: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, n}), 4242), alarm: mono.Never,
	}
	spec := pkitest.Host{Name: h.v4.String(), Networks: []string{h.v4.String() + "/24", h.v6.String() + "/64"}}
	id, settings := ca.Identity(spec), config.Default()
	rules, open := settings.Firewall, config.PortRange{First: openPort, Last: openPort}
	rules.Outbound = []config.Rule{{}}
	rules.Inbound = []config.Rule{{Proto: config.ProtoTCP, Ports: open}, {Proto: config.ProtoUDP, Ports: open}, {Fragment: true}}
	cfg := plane.Config{
		Cipher: w.cipher, Routes: route.New(id.Networks(), settings.Tun, nil), Networks: id.Networks(),
		Device: true, USO: true, Epoch: uint64(w.next()) << 32, NewIO: func() plane.IO { return h },
		Notify: func(e plane.Event) bool { h.events = append(h.events, e); return true },
		Alarm:  func(at mono.Time) { h.alarm = min(h.alarm, at) },
	}
	for _, edit := range edits {
		edit(&rules, &cfg)
	}
	h.filter = must(firewall.New(rules, id.Initiating().Cert, id.CAs()))
	cfg.Firewall = h.filter
	h.peer, h.Plane = ca.Peer(spec), plane.New(cfg)
	h.ingress, h.out, h.in = h.NewIngress(), h.NewOutbound(cfg.NewIO()), h.NewInbound(cfg.NewIO())
	w.hosts[h.underlay] = h
	return h
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Send also fails any test in which a nonce seals two different datagrams.
func (h *host) Send(path plane.Path, gsos []plane.GSOBatch) int {
	port, to := path.Port, path.Addr
	for _, gso := range gsos {
		for b := range slices.Chunk(gso.Data, gso.Segment) {
			nonce := must(wire.ParseHeader(b))
			if nonce.Subtype = 0; nonce.Type < wire.TypeLaneData {
				nonce.Type = wire.TypeData
			}
			if nonce.Type != wire.TypeLaneData {
				nonce.Reserved = 0
			}
			tag := [wire.TagLen]byte(b[len(b)-wire.TagLen:])
			if first, used := h.w.nonces[nonce]; used && first != tag {
				h.w.Errorf("nonce used twice: %+v", nonce)
			}
			h.w.nonces[nonce] = tag
			h.w.wire = append(h.w.wire, datagram{h, h.w.hosts[to], port, slices.Clone(b), gso.TOS})
		}
	}
	return 0
}

func (h *host) Deliver(parts [][]byte) error {
	if h.deviceDown {
		return io.ErrClosedPipe
	}
	h.writes = append(h.writes, slices.Concat(parts...))
	return nil
}

func (h *host) Now() mono.Time { return h.w.now }

func (h *host) via(port int) plane.Path { return plane.Path{Port: port, Addr: h.underlay} }

// queue is reads that wait in a device.
type queue [][]byte

func (q *queue) Read(buf []byte) (int, error) {
	if len(*q) == 0 {
		return 0, nil
	}
	n := copy(buf, (*q)[0])
	*q = (*q)[1:]
	return n, nil
}

// read has the device yield these, each with its virtio header.
func (h *host) read(reads ...[]byte) {
	for q := queue(reads); len(q) > 0; {
		if n, _, _ := h.out.Take(h.ingress, &q, h.w.now); n > 0 {
			h.out.Flush(h.w.now)
		}
	}
}

// packets returns what the device has been given since the last call.
func (h *host) packets() (all [][]byte) {
	for _, w := range h.writes {
		all = append(all, offloadtest.Packets(w)...)
	}
	h.writes = nil
	return all
}

type drops map[plane.Drop]uint64

func (h *host) expectDrops(want drops) {
	h.w.Helper()
	got := drops{}
	for why, n := range h.Stats().Drops {
		if n != 0 {
			got[plane.Drop(why)] = n
		}
	}
	if !maps.Equal(got, want) {
		h.w.Errorf("%v dropped %v, want %v", h.v4, got, want)
	}
}

// take removes from the wire what was sent from these ports, or from any.
func (w *world) take(ports ...int) (taken []datagram) {
	w.wire = slices.DeleteFunc(w.wire, func(d datagram) bool {
		match := len(ports) == 0 || slices.Contains(ports, d.port)
		if match {
			taken = append(taken, d)
		}
		return match
	})
	return taken
}

// arrive gives datagrams to their hosts, in as few batches as it can.
func (w *world) arrive(all ...datagram) {
	for i, d := range all {
		d.to.in.Open(plane.GSOBatch{Data: slices.Clone(d.data), TOS: d.tos}, d.from.via(0), w.now, w.now)
		if i+1 == len(all) || all[i+1].to != d.to {
			d.to.in.Commit(w.now)
		}
	}
}

// flow lets everything arrive, and whatever that sends on.
func (w *world) flow() {
	for len(w.wire) > 0 {
		w.arrive(w.take()...)
	}
}

// pass lets time go by, and calls Expire only when a plane has asked for it.
func (w *world) pass(d time.Duration) {
	end := w.now.Add(d)
	for _, h := range w.hosts {
		for h.alarm <= end {
			at := h.alarm
			h.alarm = mono.Never
			next := h.Expire(at)
			h.alarm = min(h.alarm, next)
		}
	}
	w.now = end
}

// pair is a base tunnel, as its initiator and its responder hold it.
type pair struct {
	w        *world
	a, b     *host
	ab, ba   *plane.Tunnel
	abKey    [32]byte
	numLanes int
}

func keys(n uint32) (forth, back [32]byte) {
	return sha256.Sum256(fmt.Append(nil, "forth", n)), sha256.Sum256(fmt.Append(nil, "back", n))
}

// handshake installs a tunnel at both ends. Nothing arrives, and neither makes it primary.
func (w *world) handshake(a, b *host, laneway bool, toB, toA plane.Path) *pair {
	ia, ib := wire.Index(w.next()), wire.Index(w.next())
	forth, back := keys(w.serial)
	var offer *wire.Offer
	if laneway {
		offer = &wire.Offer{Epoch: b.Epoch()}
	}
	return &pair{
		w: w, a: a, b: b, abKey: forth,
		ba: must(b.AddTunnel(plane.TunnelSpec{
			LocalIndex: ib, RemoteIndex: ia, Send: back, Recv: forth,
			Addrs: a.peer.Addrs, Peer: firewall.PeerOf(a.peer), Path: toA, Offer: offer,
		}, w.now)),
		ab: must(a.AddTunnel(plane.TunnelSpec{
			LocalIndex: ia, RemoteIndex: ib, Send: forth, Recv: back, Initiator: true,
			Addrs: b.peer.Addrs, Peer: firewall.PeerOf(b.peer), Path: toB, Offer: offer,
		}, w.now)),
	}
}

// connect makes a tunnel on a port, lets that port's datagrams arrive, and makes it primary.
func (w *world) connect(a, b *host, laneway bool, port int) *pair {
	p := w.handshake(a, b, laneway, b.via(port), a.via(port))
	w.arrive(w.take(port)...)
	return p.promote()
}

func (p *pair) promote() *pair {
	p.a.SetPrimary(p.ab, p.w.now)
	p.b.SetPrimary(p.ba, p.w.now)
	p.w.pass(0) // for the gates
	return p
}

func newPair(t testing.TB, laneway bool, edits ...func(*config.Firewall, *plane.Config)) (*world, *pair) {
	w := newWorld(t)
	return w, w.connect(w.start(1, edits...), w.start(2, edits...), laneway, 0)
}

// openLane opens the next lane, and returns a's end of it, steered to the port of its number.
func (p *pair) openLane() *plane.Lane {
	p.numLanes++
	ia, ib := wire.Index(p.w.next()), wire.Index(p.w.next())
	forth, back := keys(p.w.serial)
	must(p.ba.Lanes().OpenLane(plane.LaneSpec{Number: p.numLanes, LocalIndex: ib, RemoteIndex: ia, Send: back, Recv: forth}))
	l := must(p.ab.Lanes().OpenLane(plane.LaneSpec{Number: p.numLanes, LocalIndex: ia, RemoteIndex: ib, Send: forth, Recv: back}))
	l.Steer(p.b.via(p.numLanes), 0)
	return l
}

// use makes one lane the only one for a's heavy flows.
func (p *pair) use(lane int) {
	lanes := make([]place.Lane, 1+p.numLanes)
	lanes[lane].Usable = true
	p.ab.Lanes().Placer().SetLanes(lanes)
}

// relay gives a and b paths to each other through r. An entry takes its hop's index, as they share a key.
func (w *world) relay(a, r, b *host) (toB, toA plane.Path) {
	ar, ra := w.entries(a, r, 9)
	br, rb := w.entries(b, r, 9)
	ra.ForwardTo(rb)
	rb.ForwardTo(ra)
	return ar.Path(), br.Path()
}

// entries makes a new hop from an end to a relay, and a relay entry at each side of it.
func (w *world) entries(end, r *host, port int) (atEnd, atRelay *plane.Relay) {
	hop := w.connect(end, r, false, port)
	atEnd, atRelay = must(end.AddRelay(hop.ab, netip.Addr{}, hop.ab.LocalIndex())), must(r.AddRelay(hop.ba, netip.Addr{}, hop.ba.LocalIndex()))
	atEnd.SetRemote(hop.ba.LocalIndex())
	atRelay.SetRemote(hop.ab.LocalIndex())
	return atEnd, atRelay
}

// burst is enough of a stream's packets to make it heavy.
const burst = 50

// stream is a flow of UDP packets, numbered from 0.
type stream struct {
	from, to *host
	src, dst netip.AddrPort
	sent     uint32
	got      []uint32
}

func newStream(from, to *host) *stream {
	port := uint16(from.w.next())
	return &stream{from: from, to: to, src: netip.AddrPortFrom(from.v4, port), dst: netip.AddrPortFrom(to.v4, openPort)}
}

func (s *stream) packet(size int) []byte {
	payload := make([]byte, size)
	binary.BigEndian.PutUint32(payload, s.sent)
	s.sent++
	return packettest.UDP(s.src, s.dst, payload)
}

func (s *stream) send(n int) {
	var reads [][]byte
	for range n {
		reads = append(reads, offloadtest.Super(s.packet(1200), 0))
	}
	s.from.read(reads...)
}

// received counts what has been delivered, and fails the test unless it was once each and in order.
func (s *stream) received() int {
	s.to.w.Helper()
	for _, p := range s.to.packets() {
		if binary.BigEndian.Uint16(p[20:]) != s.src.Port() {
			continue
		}
		payload, _ := offloadtest.Payload(p)
		n := binary.BigEndian.Uint32(payload)
		if len(s.got) > 0 && n <= s.got[len(s.got)-1] || !packettest.Valid(p) {
			s.to.w.Fatalf("packet %d is damaged, or was wrongly delivered after %v", n, s.got)
		}
		s.got = append(s.got, n)
	}
	return len(s.got)
}

func (s *stream) expectLost(want int) {
	s.to.w.Helper()
	if lost := int(s.sent) - s.received(); lost != want {
		s.to.w.Fatalf("%d of %d packets are missing, want %d", lost, s.sent, want)
	}
}
