package pump

import (
	"errors"

	"golang.org/x/sys/unix"

	"laneway/internal/plane"
	"laneway/internal/udp"
	"laneway/internal/wire"
)

// UDP returns the Carrier on a host's UDP ports.
func UDP(ports *udp.Ports) Carrier { return udpCarrier{ports} }

type udpCarrier struct{ ports *udp.Ports }

func (c udpCarrier) Sockets() (sockets []Socket) {
	for _, s := range c.ports.Sockets() {
		if s.Kind() != udp.Punch {
			sockets = append(sockets, udpSocket{s})
		}
	}
	return sockets
}

func (c udpCarrier) NewSender() Sender { return &udpSender{writer: c.ports.NewWriter()} }

type udpSocket struct{ *udp.Socket }

func (s udpSocket) Read(into *udp.Reader, limit int) ([]udp.Message, error) {
	return into.Read(s.Socket, limit)
}

func (s udpSocket) CarriesData() bool { return s.Kind() == udp.Data || s.Kind() == udp.Pool }

type udpSender struct {
	writer  *udp.Writer
	batches []udp.GSOBatch
}

// Send lets only Nebula's datagrams be fragmented. Lanes fit theirs to the path.
func (s *udpSender) Send(path plane.Path, batches []plane.GSOBatch) (dropped int) {
	if len(batches) == 0 {
		return 0
	}
	route := udp.Route{Slot: path.Port, Local: path.Local, Link: path.Link, To: path.Addr}
	var h wire.Header
	if first := batches[0].Data; len(first) >= wire.HeaderLen {
		h, _ = wire.ParseHeader(first) // we made it
		route.DontFragment = path.Whole || h.Type == wire.TypeLaneData || h.Type == wire.TypeLaneControl
	}
	for i, t := range batches {
		s.batches = append(s.batches, udp.GSOBatch{Data: t.Data, Segment: t.Segment})
		if i+1 == len(batches) || batches[i+1].TOS != t.TOS {
			route.TOS = t.TOS
			// A probe asks how wide the way is, so one that the link refuses has not failed.
			if n := s.writer.Write(route, s.batches); n > 0 && (h.Type != wire.TypeLaneControl || !errors.Is(s.writer.Err(), unix.EMSGSIZE)) {
				dropped += n
			}
			clear(s.batches)
			s.batches = s.batches[:0]
		}
	}
	return dropped
}
