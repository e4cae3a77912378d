package sim

import (
	"errors"
	"fmt"

	"laneway/internal/mesh"
	"laneway/internal/wire"
)

// WatchNebula reports a fault if, from now on, a Nebula host is sent anything that
// Nebula would not send. It takes the network's Tap, and calls the one before it.
func (w *World) WatchNebula() {
	next := w.Net.Tap
	w.Net.Tap = func(d Datagram) bool {
		if to := w.Net.byAddr[d.To.Addr()]; to != nil && to.Nebula {
			if err := nebulaCouldSend(d.Data); err != nil {
				w.fault("Nebula host %s was sent %v", to.Name, err)
			}
		}
		return next == nil || next(d)
	}
}

func nebulaCouldSend(datagram []byte) error {
	if len(datagram) == 1 {
		return nil
	}
	h, err := wire.ParseHeader(datagram)
	switch {
	case err != nil:
		return err
	case h.Type > wire.TypeRelayControl:
		return fmt.Errorf("type %d", h.Type)
	case h.Type == wire.TypeData && h.Subtype == wire.SubtypeRelayFrame:
		// A frame's contents are for the host beyond the relay.
		return nil
	case h.Reserved != 0:
		return fmt.Errorf("type %d with reserved bits %#x", h.Type, h.Reserved)
	case h.Type == wire.TypeTest && len(datagram) > wire.Overhead+8:
		return errors.New("a test message with a body of over 8 bytes")
	case h.Type == wire.TypeHandshake && h.Counter == 1:
		const keys = 2 * 32
		if payload, err := wire.ParseHandshakePayload(datagram[wire.HeaderLen+keys:]); err != nil || payload.Offer != nil {
			return errors.New("a message 1 with more than Nebula's fields")
		}
	}
	return nil
}

// Agree reports whether a and b hold one tunnel to each other, the same one, with lanes only if neither is Nebula.
func Agree(a, b *Host) error {
	x, y := a.Peer(b), b.Peer(a)
	switch laneway := !a.Nebula && !b.Nebula; {
	case x.Tunnels != 1 || y.Tunnels != 1:
		return fmt.Errorf("%s holds %d tunnels to %s, which holds %d", a.Name, x.Tunnels, b.Name, y.Tunnels)
	case x.LocalIndex != y.RemoteIndex || x.RemoteIndex != y.LocalIndex:
		return fmt.Errorf("%s and %s hold different tunnels", a.Name, b.Name)
	case x.Laneway != laneway || y.Laneway != laneway:
		return fmt.Errorf("%s and %s take each other for Laneway: %t and %t", a.Name, b.Name, x.Laneway, y.Laneway)
	}
	return nil
}

// LanesUp counts the lanes to other that are up, the base apart.
func (h *Host) LanesUp(other *Host) int {
	up := 0
	if status := h.Peer(other).Lanes; status != nil {
		for _, lane := range status.Lanes {
			if lane.State == "up" {
				up++
			}
		}
	}
	return up
}

// Empty reports whatever a host still holds, when it should hold nothing.
func (h *Host) Empty() error {
	m, p := h.Stats(), h.PlaneStats()
	held := p.Peers + p.Trunks + p.Indexes + p.RelayIndexes + p.WaitingPackets + p.OutboundFlows + p.InboundFlows + p.HeldPackets + p.HeldBytes + p.StreamBytesOut + p.StreamBytesIn
	// Addresses are remembered for a minute, to find a peer while the lighthouses are down.
	m.Tables.Hints = 0
	if m.Tables != (mesh.Tables{}) || m.Lanes.Links+m.Lanes.LanesUp+m.Lanes.PendingHandshakes+held != 0 {
		return fmt.Errorf("%s still holds %+v, lanes %+v, plane %+v", h.Name, m.Tables, m.Lanes, p)
	}
	return nil
}

// Forgotten is Empty for a host that has also had time to forget its peers' addresses.
func (h *Host) Forgotten() error {
	if n := h.Stats().Tables.Hints; n != 0 {
		return fmt.Errorf("%s still remembers the addresses of %d hosts", h.Name, n)
	}
	return h.Empty()
}
