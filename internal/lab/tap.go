package lab

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tapLength holds an IPv4 header with no options, and TCP's as far as its flags.
const tapLength = 20 + 14

// Segment is the header of a TCP packet, or of a super-packet.
type Segment struct {
	Time     time.Time // when it crossed the device
	Outgoing bool
	Src, Dst netip.AddrPort
	Seq, Ack uint32
	Flags    uint8
	Length   int // of the payload
}

// Tap reads the TCP over IPv4 that crosses any of a machine's devices, even
// one made later. It is for one goroutine.
type Tap struct{ fd int }

// TapTCP starts a Tap, which ends with the lab.
func (m Machine) TapTCP() (*Tap, error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 0},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: 0x45, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS, K: 9},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.IPPROTO_TCP, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: tapLength},
		{Code: unix.BPF_RET | unix.BPF_K},
	}
	t := &Tap{}
	err := m.Do(func() (err error) {
		if t.fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		if err := cmp.Or(
			unix.SetsockoptSockFprog(t.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
			unix.SetsockoptInt(t.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
			unix.SetsockoptInt(t.fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20),
			unix.Bind(t.fd, &unix.SockaddrLinklayer{Protocol: everyProtocol}),
		); err != nil {
			return errors.Join(err, unix.Close(t.fd))
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("tap TCP: %w", err)
	}
	m.lab.onClose(func() error { return unix.Close(t.fd) })
	return t, nil
}

// Take appends the segments since the last call, and reports whether that is all of them.
func (t *Tap) Take(segments []Segment) (_ []Segment, whole bool) {
	b, control := make([]byte, tapLength), make([]byte, unix.CmsgSpace(int(unsafe.Sizeof(unix.Timespec{}))))
	for {
		n, _, _, from, err := unix.Recvmsg(t.fd, b, control, 0)
		if err != nil {
			stats, statsErr := unix.GetsockoptTpacketStats(t.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS)
			return segments, errors.Is(err, unix.EAGAIN) && statsErr == nil && stats.Drops == 0
		}
		link, ok := from.(*unix.SockaddrLinklayer)
		if !ok || n < tapLength {
			continue
		}
		be, tcp := binary.BigEndian, b[20:]
		segments = append(segments, Segment{
			Time:     time.Unix((*unix.Timespec)(unsafe.Pointer(&control[unix.CmsgLen(0)])).Unix()),
			Outgoing: link.Pkttype == unix.PACKET_OUTGOING,
			Src:      netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[12:])), be.Uint16(tcp)),
			Dst:      netip.AddrPortFrom(netip.AddrFrom4([4]byte(b[16:])), be.Uint16(tcp[2:])),
			Seq:      be.Uint32(tcp[4:]), Ack: be.Uint32(tcp[8:]), Flags: tcp[13],
			Length: int(be.Uint16(b[2:])) - 20 - int(tcp[12]>>4)*4,
		})
	}
}
