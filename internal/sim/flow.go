package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet/packettest"
	"laneway/internal/timer"
)

const (
	// payloadAt is past the IPv4 and UDP headers. The payload starts with the
	// flow's number and the packet's.
	payloadAt  = 28
	minPayload = 8
)

// Flow is a steady stream of numbered UDP packets, checked as they are delivered.
type Flow struct {
	From, To       *Host
	Sent, Received int
	// Route and DSCP may be set before the first packet.
	Route Route
	DSCP  uint8
	// Link is the one that the latest packet took.
	Link int
	// Delays has that of each packet which has arrived, if Timed was set before the first.
	Timed  bool
	Delays []time.Duration

	id       int
	size     int
	source   netip.Addr
	template []byte
	sentAt   []mono.Time
	ticker   *timer.Timer
	// last is the number of the latest packet delivered.
	last   int
	lastAt mono.Time
	stall  time.Duration
	// arrived, if set, is called for each packet delivered in order.
	arrived func()
}

// AddFlow starts sending size bytes of payload at once, and then every gap.
func (w *World) AddFlow(from, to *Host, gap time.Duration, size int) *Flow {
	f := &Flow{From: from, To: to, id: len(w.flows), size: max(size, minPayload), source: from.Addr, lastAt: w.now}
	f.ticker = w.timers.New(func(now mono.Time) {
		f.Send()
		f.ticker.Set(now.Add(gap))
	})
	f.ticker.Set(w.now)
	w.flows = append(w.flows, f)
	return f
}

// Spoof makes the flow claim another host's overlay address. Delivering it is then a fault.
func (f *Flow) Spoof(victim *Host) { f.source, f.template = victim.Addr, nil }

// Send sends one packet now.
func (f *Flow) Send() {
	if f.Sent++; f.Timed {
		f.sentAt = append(f.sentAt, f.From.world.now)
	}
	in := inner{flow: f, number: f.Sent}
	if f.Route.Direct {
		f.Link = f.Route.link(f.From.world.Net, f.From.Port(f.port()), f.To.Port(9))
		f.From.sendDirect(&in, f.To, f.Link, payloadAt+f.size+f.Route.Overhead)
	} else if p := f.From.proc; p != nil {
		p.write(&in)
		p.run(p.readDevice)
	}
}

func (f *Flow) port() uint16 { return uint16(1024 + f.id%60000) }

// Stop ends the steady stream.
func (f *Flow) Stop() { f.ticker.Stop() }

// Lost counts the packets that have not arrived, or not yet.
func (f *Flow) Lost() int { return f.Sent - f.Received }

// Skipped counts the packets that will never arrive, as a later one has.
func (f *Flow) Skipped() int { return f.last - f.Received }

// Stall returns the longest time without a delivery since the last call, the present one included.
func (f *Flow) Stall() time.Duration {
	now := f.From.world.now
	stall := max(f.stall, now.Sub(f.lastAt))
	f.stall, f.lastAt = 0, now
	return stall
}

// packet returns bytes that are good until the next call.
func (f *Flow) packet(number int) []byte {
	if f.template == nil {
		from, to := netip.AddrPortFrom(f.source, f.port()), netip.AddrPortFrom(f.To.Addr, 9)
		f.template = packettest.UDP(from, to, make([]byte, f.size))
		f.template[1] = f.DSCP << 2
		packettest.Finish(f.template)
		// A checksum of zero means none, so the number can change without one.
		clear(f.template[payloadAt-2 : payloadAt])
		binary.BigEndian.PutUint32(f.template[payloadAt:], uint32(f.id))
	}
	binary.BigEndian.PutUint32(f.template[payloadAt+4:], uint32(number))
	return f.template
}

// delivered holds a packet that reached a host's device against the first two promises.
func (w *World) delivered(to *Host, packet []byte) {
	if len(packet) < payloadAt+minPayload || int(binary.BigEndian.Uint32(packet[payloadAt:])) >= len(w.flows) {
		w.fault("%s was given a packet that nobody sent: %x", to.Name, packet)
		return
	}
	f := w.flows[binary.BigEndian.Uint32(packet[payloadAt:])]
	number := int(binary.BigEndian.Uint32(packet[payloadAt+4:]))
	switch {
	case to != f.To || f.source != f.From.Addr:
		w.fault("%s accepted a packet of flow %d under the wrong peer's keys", to.Name, f.id)
	case number > f.Sent || !bytes.Equal(packet, f.packet(number)):
		w.fault("packet %d of flow %d was changed on the way", number, f.id)
	case number == f.last:
		w.fault("packet %d of flow %d (%s to %s) was delivered twice", number, f.id, f.From.Name, to.Name)
	case number < f.last:
		w.fault("packet %d of flow %d (%s to %s) was delivered after packet %d", number, f.id, f.From.Name, to.Name, f.last)
	default:
		f.accept(number)
	}
}

func (f *Flow) accept(number int) {
	now := f.From.world.now
	if f.Received++; f.Timed {
		f.Delays = append(f.Delays, now.Sub(f.sentAt[number-1]))
	}
	f.stall = max(f.stall, now.Sub(f.lastAt))
	f.last, f.lastAt = number, now
	if f.arrived != nil {
		f.arrived()
	}
}

// Faults reports the packets that were delivered twice, out of order, changed
// or from the wrong peer, and any daemon that spun.
func (w *World) Faults() error { return errors.Join(w.faults...) }
