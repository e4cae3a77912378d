package netstack

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"laneway/internal/config"
	"laneway/internal/offload"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

var here, there = netip.MustParseAddrPort("10.0.0.1:7"), netip.MustParseAddrPort("10.0.0.2:40001")

func newStack(t *testing.T, queues int) *Stack { return newStackAt(t, here, queues) }
func newPeer(t *testing.T) *Stack              { return newStackAt(t, there, 1) }

func newStackAt(t *testing.T, at netip.AddrPort, queues int) *Stack {
	s, err := New([]netip.Prefix{netip.PrefixFrom(at.Addr(), 24)}, config.Tun{MTU: 1300}, queues)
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
			if n, _ := q.Read(buf); n > 0 && reply.Parse(buf[:n]) == nil && reply.Info.TCPFlags&packet.RST != 0 && bytes.Equal(packettest.Finish(bytes.Clone(reply.Data)), reply.Data) {
				resets++
			}
		}
		if resets != maxQueued || s.Dropped() != round+1 {
			t.Errorf("%d resets, and %d drops", resets, s.Dropped())
		}
	}
}

func TestADamagedSegmentIsNotAnswered(t *testing.T) {
	s, damaged := newStack(t, 1), syn()
	damaged[len(damaged)-1]++
	if err := s.NewWriter().Deliver(offload.Plain(damaged)); err != nil || readable(s.queues[0]) {
		t.Errorf("it was answered, or failed: %v", err)
	}
}

// sent returns the packets in which a stack sends a datagram.
func sent(t *testing.T, from *Stack, c net.Conn, datagram []byte) (packets [][]byte) {
	if _, err := c.Write(datagram); err != nil {
		t.Fatal(err)
	}
	for buf := make([]byte, offload.HeaderLen+offload.MaxPacket); ; {
		n, _ := from.queues[0].Read(buf)
		if n == 0 {
			return packets
		}
		packets = append(packets, bytes.Clone(buf[offload.HeaderLen:n]))
	}
}

// The second case is what a fragment does that was left over from an earlier datagram with the same ID.
func TestADamagedDatagramIsNotRead(t *testing.T) {
	for name, size := range map[string]int{"whole": 100, "in fragments": 3000} {
		reader, writer := newStack(t, 1), newPeer(t)
		in, inErr := reader.ListenUDP(here.Port())
		out, outErr := writer.DialUDP(here)
		if inErr != nil || outErr != nil {
			t.Fatal(inErr, outErr)
		}
		want := bytes.Repeat([]byte{1}, size)
		damaged := sent(t, writer, out, want)
		last := damaged[len(damaged)-1]
		last[len(last)-1]++
		for _, p := range append(damaged, sent(t, writer, out, want)...) {
			if err := reader.NewWriter().Deliver(offload.Plain(p)); err != nil {
				t.Fatal(err)
			}
		}
		got := make([]byte, size)
		_ = in.SetDeadline(time.Now().Add(time.Minute))
		if n, _, err := in.ReadFrom(got); err != nil || !bytes.Equal(got[:n], want) {
			t.Errorf("%s: %d bytes came, or wrong ones: %v", name, n, err)
		}
	}
}
