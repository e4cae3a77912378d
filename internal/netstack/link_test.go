package netstack

import (
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

var here, there = netip.MustParseAddrPort("10.0.0.1:7"), netip.MustParseAddrPort("10.0.0.2:40001")

func newStack(t *testing.T, queues int) *Stack {
	s, err := New([]netip.Prefix{netip.PrefixFrom(here.Addr(), 24)}, config.Tun{MTU: 1300}, queues)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func readable(q *queue) bool {
	n, _ := unix.Poll([]unix.PollFd{{Fd: int32(q.FD()), Events: unix.POLLIN}}, 0)
	return n > 0
}

func syn() []byte {
	return packettest.Finish(packettest.TCP(there, here, packettest.Segment{Flags: packet.SYN}))
}

// A closed port answers each SYN with a reset, inside Deliver.
func TestAnswersWaitInTheirFlowsQueueUpToItsBound(t *testing.T) {
	s := newStack(t, 16)
	var info packet.Info
	if err := packet.Parse(syn(), &info); err != nil {
		t.Fatal(err)
	}
	q, buf := s.queues[s.QueueOf(&info.Flow)], make([]byte, offload.HeaderLen+offload.MaxPacket)
	for round := range uint64(2) {
		for range maxQueued + 1 {
			if err := s.NewWriter().Deliver(offload.Plain(syn())); err != nil {
				t.Fatal(err)
			}
		}
		resets := 0
		for readable(q) {
			var reply offload.Super
			if n, _ := q.Read(buf); n > 0 && reply.Parse(buf[:n]) == nil && reply.Info.TCPFlags&packet.RST != 0 && sumsUp(reply.Data) {
				resets++
			}
		}
		if resets != maxQueued || s.Dropped() != round+1 {
			t.Errorf("%d resets, and %d drops", resets, s.Dropped())
		}
	}
}

func TestADamagedPacketIsRefused(t *testing.T) {
	w := newStack(t, 1).NewWriter()
	for _, b := range [][]byte{syn(), packettest.Finish(packettest.UDP(there, here, []byte("data")))} {
		if err := w.Deliver(offload.Plain(b)); err != nil {
			t.Errorf("%x: %v", b, err)
		}
		if b[len(b)-1]++; w.Deliver(offload.Plain(b)) == nil {
			t.Errorf("%x was taken", b)
		}
	}
}
