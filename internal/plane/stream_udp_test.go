package plane_test

import (
	"encoding/binary"
	"testing"
	"time"

	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet/packettest"
)

// udpFlow sends numbered datagrams that all begin alike.
type udpFlow struct {
	*transfer
	prefix []byte
}

var quicPrefix, rtpPrefix = []byte{0xc0, 0, 0, 0, 1}, []byte{0x80, 96, 0, 0, 0}

// newUDPFlow returns one that has become heavy.
func newUDPFlow(t *testing.T, prefix []byte) (*world, udpFlow) {
	w, p := newPair(t, true)
	f := udpFlow{&transfer{pair: p, src: portOf(p.a.v4, 1), dst: portOf(p.b.v4, openPort)}, prefix}
	f.openLanes()
	for range 100 {
		f.datagram()
		f.step()
		w.flow()
	}
	f.settle()
	return w, f
}

func (f udpFlow) datagram() {
	payload := make([]byte, 1200)
	copy(payload, f.prefix)
	binary.BigEndian.PutUint32(payload[8:], uint32(f.sent))
	f.sent++
	f.a.read(offloadtest.Plain(packettest.UDP(f.src, f.dst, payload)))
}

// lost counts the datagrams not delivered, and fails the test unless the others came once and in order.
func (f udpFlow) lost() int {
	f.w.Helper()
	for _, p := range f.b.packets() {
		n := int(binary.BigEndian.Uint32(p[28+8:]))
		if n < f.next || !packettest.Valid(p) {
			f.w.Fatalf("datagram %d is damaged, or was delivered after %d", n, f.next-1)
		}
		f.next, f.in = n+1, f.in+1
	}
	return f.sent - f.in
}

func TestQUICIsRepairedAndRealTimeUDPIsNot(t *testing.T) {
	for want, prefix := range [][]byte{quicPrefix, rtpPrefix} {
		w, f := newUDPFlow(t, prefix)
		f.datagram()
		f.step()
		w.take()
		for range 100 {
			f.datagram()
			f.step()
			w.flow()
		}
		if f.settle(); f.lost() != want {
			t.Errorf("of a flow that begins with %x, %d datagrams are lost, want %d", prefix, f.lost(), want)
		}
	}
}

func TestQUICIsNotRepairedAfterItsDeadline(t *testing.T) {
	const outage = 300
	w, f := newUDPFlow(t, quicPrefix)
	for range outage {
		f.datagram()
		f.step()
		w.take()
	}
	for start := w.now; w.now.Sub(start) < time.Second; f.step() {
		f.datagram()
		w.flow()
	}
	f.settle()
	if lost := f.lost(); lost < outage/6 || lost > outage || f.next != f.sent {
		t.Errorf("%d datagrams of an outage of %d are lost, and the last to come is %d of %d", lost, outage, f.next, f.sent)
	}
}

func TestQUICIsRepairedFromItsFirstDatagramsWhereTCPIs(t *testing.T) {
	for want, prefix := range [][]byte{quicPrefix, rtpPrefix} {
		w, p := newPair(t, true)
		f := udpFlow{&transfer{pair: p, src: portOf(p.a.v4, 1), dst: portOf(p.b.v4, openPort)}, prefix}
		f.openLanes()
		p.ab.Lanes().Placer().ExpectCrowd(w.now)
		for i := range 10 {
			f.datagram()
			if f.step(); i == 2 {
				w.take()
			}
			w.flow()
		}
		if f.settle(); f.lost() != want {
			t.Errorf("of a flow that begins with %x, %d datagrams are lost, want %d", prefix, f.lost(), want)
		}
	}
}
