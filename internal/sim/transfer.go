package sim

import (
	"cmp"
	"net/netip"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
	"laneway/internal/sim/tcp"
	"laneway/internal/timer"
)

const (
	underlayMTU = 1500
	// A transfer's number is in its two ports, and each has this many to choose from.
	transferPorts               = 20000
	firstListenPort, firstLocal = 5000, 32768
)

// TransferOptions describes a Transfer. The zero value is endless CUBIC through the tunnel.
type TransferOptions struct {
	// Size is in bytes. With 0 the transfer runs until Sender.Close.
	Size      int64
	Algorithm tcp.Algorithm
	Route     Route
	// Done, if set, is called once everything has been read.
	Done func()
	// Segment, if set, is the length of each, for a connection of small messages.
	Segment int
	// Port, if set, is the one that it connects to. It must be below 5000.
	Port uint16
}

// Transfer is a TCP connection that sends one way. Every byte that leaves a tunnel is checked.
type Transfer struct {
	From, To *Host
	Sender   *tcp.Sender
	Receiver *tcp.Receiver

	done func()
	// written calls onRead when that many bytes have been read.
	written     int64
	onRead      func()
	id, mss     int
	client, far socket
	read        int64
	readAt      mono.Time
	stall       time.Duration
}

// socket joins one end of a transfer to its host.
type socket struct {
	transfer *Transfer
	host     *Host
	peer     *socket
	end      tcp.End
	port     uint16
	route    Route
	// link is the one that its latest packet took.
	link  int
	inbox []tcp.Segment
	wake  *timer.Timer
	// wakeAt is when wake fires, which may be sooner than is needed.
	wakeAt mono.Time
	wrote  bool
	// seq is the latest sequence number that it sent, near which the 32 bits on the wire are read.
	seq int64
	// ipID numbers its packets.
	ipID uint16
}

// AddTransfer connects at once.
func (w *World) AddTransfer(from, to *Host, o TransferOptions) *Transfer {
	t := &Transfer{From: from, To: to, done: o.Done, id: len(w.transfers), readAt: w.now}
	w.transfers = append(w.transfers, t)
	if t.mss = from.Config.Tun.MTU - tcp.HeaderLen; o.Route.Direct {
		t.mss = underlayMTU - o.Route.Overhead - tcp.HeaderLen
	}
	t.mss = cmp.Or(o.Segment, t.mss)
	if o.Size == 0 {
		o.Size = tcp.Endless
	}
	t.Sender = tcp.NewSender(o.Algorithm, t.mss, o.Size, w.Net.salt+uint64(t.id), t.client.send)
	t.Receiver = tcp.NewReceiver(t.mss, t.far.send)
	t.client = socket{transfer: t, host: from, peer: &t.far, end: t.Sender, route: o.Route, port: uint16(firstLocal + t.id%transferPorts)}
	t.far = socket{transfer: t, host: to, peer: &t.client, end: t.Receiver, route: o.Route.reverse(), port: cmp.Or(o.Port, uint16(firstListenPort+t.id/transferPorts))}
	for _, s := range []*socket{&t.client, &t.far} {
		s.wake, s.wakeAt = w.timers.New(s.run), mono.Never
	}
	t.client.wakeBy(w.now)
	return t
}

// Connect opens a lasting connection, which sends only what it is given by Write.
func (w *World) Connect(from, to *Host, o TransferOptions) *Transfer {
	t := w.AddTransfer(from, to, o)
	t.Sender.Offer(0)
	return t
}

// Write sends more on a connection from Connect, and calls onRead once that has been read.
// Only whole segments leave, so the last may carry the first bytes of the next Write.
func (t *Transfer) Write(bytes int64, onRead func()) {
	now := t.From.world.now
	t.written, t.onRead, t.readAt = t.written+bytes, onRead, now
	t.Sender.Offer(t.written)
	t.client.wakeBy(now)
}

// bbrMinRTT answers as a kernel would, for the first transferPorts transfers.
func (w *World) bbrMinRTT(local, _ netip.AddrPort) time.Duration {
	if id := int(local.Port()) - firstLocal; id >= 0 && id < len(w.transfers) {
		return w.transfers[id].Sender.BBRMinRTT()
	}
	return 0
}

// Links returns the links that the latest data and the latest acknowledgement took.
func (t *Transfer) Links() (out, back int) { return t.client.link, t.far.link }

// Pin moves the data of a transfer whose Route is Pinned to another link. Packets on the old one may be overtaken.
func (t *Transfer) Pin(link int) { t.client.route.Link = link }

// Stall returns the longest time in which the application read nothing, since the last call.
func (t *Transfer) Stall() time.Duration {
	stall := t.stall
	if now := t.From.world.now; !t.Receiver.Done() {
		stall, t.readAt = max(stall, now.Sub(t.readAt)), now
	}
	t.stall = 0
	return stall
}

func (t *Transfer) noteProgress(now mono.Time) {
	read := t.Receiver.Read()
	if read > t.read {
		t.read, t.readAt, t.stall = read, now, max(t.stall, now.Sub(t.readAt))
	}
	if onRead := t.onRead; onRead != nil && read >= t.written {
		t.onRead = nil
		onRead()
	}
	if done := t.done; done != nil && t.Receiver.Done() {
		t.done = nil
		done()
	}
}

func (s *socket) wakeBy(at mono.Time) {
	if at < s.wakeAt {
		s.wakeAt = at
		s.wake.Set(at)
	}
}

// receive queues a segment for at most wait. As GRO does, it joins one that continues the last.
func (s *socket) receive(in *tcp.Segment, wait time.Duration) {
	s.wakeBy(s.host.world.now.Add(wait))
	if n := len(s.inbox); n > 0 {
		last := &s.inbox[n-1]
		if last.Length > 0 && in.Length > 0 && last.Seq+int64(last.Length) == in.Seq && last.Length+in.Length <= tcp.MaxPayload {
			last.Length, last.Flags = last.Length+in.Length, last.Flags|in.Flags
			return
		}
	}
	s.inbox = append(s.inbox, *in)
}

func (s *socket) run(now mono.Time) {
	if s.wakeAt = mono.Never; now < s.host.thaw {
		s.wakeBy(s.host.thaw)
		return
	}
	for i := range s.inbox {
		s.end.Receive(&s.inbox[i], now)
	}
	s.inbox = s.inbox[:0]
	s.wakeBy(s.end.Poll(now))
	if p := s.host.proc; s.wrote && p != nil {
		p.run(p.readDevice)
	}
	s.wrote = false
	s.transfer.noteProgress(now)
}

func (s *socket) send(segment tcp.Segment) {
	t, route, in := s.transfer, s.route, inner{socket: s, segment: segment}
	if !route.Direct {
		if p := s.host.proc; p != nil {
			p.write(&in)
			s.seq, s.wrote = segment.Seq, true
		}
		return
	}
	s.link = route.link(s.host.world.Net, s.host.Port(s.port), s.peer.host.Port(s.peer.port))
	for left, piece := segment.Length, &in.segment; ; piece.Seq += int64(t.mss) {
		piece.Length, piece.Flags = min(left, t.mss), segment.Flags
		if left -= piece.Length; left > 0 {
			piece.Flags &^= packet.FIN
		}
		if s.host.sendDirect(&in, s.peer.host, s.link, headersLen(piece)+piece.Length+route.Overhead); left == 0 {
			return
		}
	}
}
