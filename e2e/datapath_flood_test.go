package e2e

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/lab"
)

// A veth counts a super-packet as one, so the count shows how a burst was sent
// at any speed. One burst always fits the receiver's socket, so none may be lost.
func TestSuperPacketReachesUntunedNebulaPeerInSmallerBursts(t *testing.T) {
	const rounds, segments, size = 4, 44, 1400
	for _, version := range []string{"1.6.1", "1.9.5", "1.11.1"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			_, a, b := newPair(t, lab.Options{}, ours, version)
			a.reach(b, patience)
			sink, err := b.Host.ListenUDP(9000)
			check(t, err)
			defer sink.Close()
			source := segmentingSocket(t, a.Host, size)
			defer source.Close()

			before, super, got := framesReceived(t, b.Host), make([]byte, segments*size), make([]byte, size)
			for round := range rounds {
				for i := range segments {
					super[i*size] = byte(i)
				}
				_, err := source.WriteToUDPAddrPort(super, netip.AddrPortFrom(b.Host.Overlay, 9000))
				check(t, err)
				check(t, sink.SetReadDeadline(time.Now().Add(patience)))
				for i := range segments {
					if _, err := sink.Read(got); err != nil || got[0] != byte(i) {
						t.Fatalf("round %d: got datagram %d in place of %d: %v", round, got[0], i, err)
					}
				}
				time.Sleep(50 * time.Millisecond) // or the rate would rise to meet a steady load
			}
			if frames := framesReceived(t, b.Host) - before; frames < 2*rounds {
				t.Errorf("%d super-packets arrived in %d bursts", rounds, frames)
			}
		})
	}
}

func segmentingSocket(t *testing.T, h *lab.Host, size int) *net.UDPConn {
	conn, err := h.ListenUDP(0)
	check(t, err)
	raw, err := conn.SyscallConn()
	check(t, err)
	check(t, raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_UDP, unix.UDP_SEGMENT, size) }))
	check(t, err)
	return conn
}

func framesReceived(t *testing.T, h *lab.Host) uint64 {
	var link netlink.Link
	check(t, h.Do(func() (err error) {
		link, err = netlink.LinkByName("eth0")
		return err
	}))
	return link.Attrs().Statistics.RxPackets
}
