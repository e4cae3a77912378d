package sim

import (
	"net/netip"
	"slices"

	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/plane"
	"laneway/internal/timer"
	"laneway/internal/wire"
)

// readBatch is how many datagrams a daemon opens before it commits them.
const readBatch = 64

// queues stands for a daemon's sockets and its TUN device.
type queues struct {
	// arrivals wait in the sockets, with their bytes in arrived. interrupt has them read.
	arrivals  []arrival
	arrived   []byte
	interrupt *timer.Timer
	// device waits in the TUN queue, from taken on. offered says that one may be read.
	device  []inner
	taken   int
	offered bool
	written []byte
	// trainLink is the link that the last datagram came by, if it was of a train, or else -1. Trains do not leave when their packets are read.
	trainLink int
	// controlFree is when the last lane control message will have been sent.
	controlFree mono.Time
}

type arrival struct {
	data  []byte
	from  plane.Path
	stamp mono.Time
}

func (p *process) initQueues() {
	p.interrupt = p.world.timers.New(func(mono.Time) { p.run(p.readSockets) })
}

func (p *process) receive(port uint16, d Datagram) {
	slot := int(port) - firstPoolPort + 1
	if port == ListenPort {
		slot = 0
	}
	if slot < 0 || slot >= len(p.ports) || p.ports[slot] != port || len(p.arrivals) >= maxBacklog {
		return
	}
	if p.trainLink = -1; wire.ClaimedChunkHeader(d.Data)&wire.ChunkTrain != 0 {
		p.trainLink = p.world.Net.LinkOf(d.From, d.To)
	}
	// Growing copies the buffer, and leaves earlier datagrams where they are.
	start, stamp := len(p.arrived), p.clock.read(max(p.world.now, p.host.thaw))
	p.arrived = append(p.arrived, d.Data...)
	p.arrivals = append(p.arrivals, arrival{slices.Clip(p.arrived[start:]), plane.Path{Port: slot, Addr: d.From}, stamp})
	if len(p.arrivals) > 1 {
		return
	}
	if p.host.Coalesce == 0 {
		p.run(p.readSockets)
	} else {
		p.interrupt.Set(p.world.now.Add(p.host.Coalesce))
	}
}

func (p *process) readSockets(now mono.Time) {
	for batch := range slices.Chunk(p.arrivals, readBatch) {
		for _, a := range batch {
			p.inbound.Open(plane.GSOBatch{Data: a.data, Segment: len(a.data)}, a.from, a.stamp, now)
		}
		p.inbound.Commit(now)
	}
	p.arrivals, p.arrived = p.arrivals[:0], p.arrived[:0]
}

func (p *process) unread(now mono.Time) mono.Time {
	if len(p.arrivals) == 0 {
		return now
	}
	return p.arrivals[0].stamp
}

// write queues an application's packet for readDevice.
func (p *process) write(in *inner) {
	if len(p.device) < maxBacklog {
		p.device = append(p.device, *in)
	}
}

// readDevice takes one packet or super-packet at a time, and so can tell which link each took.
func (p *process) readDevice(now mono.Time) {
	net := p.world.Net
	for p.taken = 0; p.taken < len(p.device); p.taken++ {
		before := net.Sent
		p.offered = true
		if n, _, _ := p.outbound.Take(p.ingress, p, now); n > 0 {
			p.outbound.Flush(now)
		}
		switch in := &p.device[p.taken]; {
		case net.Sent == before:
		case in.flow != nil:
			in.flow.Link = net.last
		default:
			in.socket.link = net.last
		}
	}
	p.device = p.device[:0]
}

// Read implements plane.Queue.
func (p *process) Read(buf []byte) (int, error) {
	if !p.offered {
		return 0, nil
	}
	p.offered = false
	in := &p.device[p.taken]
	if in.socket != nil {
		return len(in.socket.appendPacket(buf[:0], &in.segment)), nil
	}
	clear(buf[:offload.HeaderLen])
	return offload.HeaderLen + copy(buf[offload.HeaderLen:], in.flow.packet(in.number)), nil
}

// Send implements plane.IO.
func (p *process) Send(path plane.Path, batches []plane.GSOBatch) (dropped int) {
	p.host.Sends += len(batches)
	for _, batch := range batches {
		for datagram := range slices.Chunk(batch.Data, batch.Segment) {
			p.send(p.ports[path.Port], path.Addr, batch.TOS>>2, datagram)
		}
	}
	return 0
}

// send makes a lane control message wait for those before it. Data has threads of its own.
func (p *process) send(port uint16, to netip.AddrPort, dscp uint8, datagram []byte) {
	if h, err := wire.ParseHeader(datagram); err != nil || h.Type != wire.TypeLaneControl || p.host.ControlTime == 0 {
		p.host.send(port, to, dscp, datagram)
		return
	}
	leaves, kept := max(p.controlFree, p.world.now), slices.Clone(datagram)
	p.controlFree = leaves.Add(p.host.ControlTime)
	p.world.After(leaves.Sub(p.world.now), func() { p.host.send(port, to, dscp, kept) })
}

// Deliver implements plane.IO.
func (p *process) Deliver(parts [][]byte) error {
	p.written = p.written[:0]
	for _, part := range parts {
		p.written = append(p.written, part...)
	}
	if ip := p.written[offload.HeaderLen:]; len(ip) >= tcpAt+packet.TCPHeaderLen && ip[protocolAt] == packet.TCP {
		p.world.deliveredTCP(p.host, p.written)
	} else {
		p.world.delivered(p.host, ip)
	}
	return nil
}

// Now implements plane.IO.
func (p *process) Now() mono.Time { return p.clock.read(max(p.world.now, p.controlFree)) }
