package netstack

import (
	"errors"
	"sync/atomic"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/pump"
)

// link is gVisor's view of the overlay, and the pump's of gVisor. TCP's super-packets cross it whole and unsummed, as they do a TUN device.
type link struct {
	*channel.Endpoint // for its settings. Its own queue is not used
	queues            []*queue
	dropped           atomic.Uint64
	// Packets go straight to these, as a NIC would have the checksums of all checked, or of none.
	ipv4, ipv6 stack.NetworkEndpoint
}

func newLink(queues int) (*link, error) {
	l := &link{Endpoint: channel.New(0, 0, "")}
	l.SupportedGSOKind = stack.HostGSOSupported
	for range queues {
		q, err := newQueue()
		if err != nil {
			return nil, errors.Join(err, l.closeQueues())
		}
		l.queues = append(l.queues, q)
	}
	return l, nil
}

func (l *link) closeQueues() (err error) {
	for _, q := range l.queues {
		err = errors.Join(err, q.close())
	}
	return err
}

// GSOMaxSize leaves room for the IP header, which gVisor does not count.
func (*link) GSOMaxSize() uint32 { return offload.MaxPacket - header.IPv6MinimumSize }

// WritePackets only queues, as the stack may be answering a packet that is being delivered.
func (l *link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	for _, p := range packets.AsSlice() {
		var f packet.Flow
		if tcp := header.TCP(p.TransportHeader().Slice()); p.TransportProtocolNumber == header.TCPProtocolNumber && len(tcp) > 0 {
			f.Proto, f.SrcPort, f.DstPort = packet.TCP, tcp.SourcePort(), tcp.DestinationPort()
		}
		if !l.queues[l.QueueOf(&f)].add(p) {
			l.dropped.Add(1)
		}
	}
	return packets.Len(), nil
}

// QueueOf returns the queue of a flow, and of its reverse. All but TCP shares one, as its fragments have no ports.
func (l *link) QueueOf(f *packet.Flow) int {
	if f.Proto != packet.TCP {
		return 0
	}
	return (int(f.SrcPort) + int(f.DstPort)) % len(l.queues)
}

// Dropped counts the packets that found their queue full.
func (l *link) Dropped() uint64 { return l.dropped.Load() }

// Queues implements pump.Device.
func (l *link) Queues() (queues []pump.Queue) {
	for _, q := range l.queues {
		queues = append(queues, q)
	}
	return queues
}

// NewWriter implements pump.Device.
func (l *link) NewWriter() pump.DeviceWriter { return writer{l} }

// Drain implements pump.Device. Nothing is held back.
func (*link) Drain() {}

type writer struct{ *link }

func (writer) BigTCP(mono.Time) bool { return false }

func (w writer) Deliver(parts [][]byte) error {
	size := -offload.HeaderLen
	for _, part := range parts {
		size += len(part)
	}
	view := buffer.NewViewSize(size)
	whole := append(view.AsSlice()[:0], parts[0][offload.HeaderLen:]...)
	for _, part := range parts[1:] {
		whole = append(whole, part...)
	}
	network := w.ipv4
	if header.IPVersion(whole) == header.IPv6Version {
		network = w.ipv6
	}
	p := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithView(view)})
	// Any other is checked, once it is whole: a gateway may pass on a damaged one, and two datagrams' fragments may have one ID.
	p.RXChecksumValidated = offload.KindOf(parts[0]) != offload.None
	network.HandlePacket(p)
	p.DecRef()
	return nil
}
