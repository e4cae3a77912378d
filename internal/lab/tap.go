package lab

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"laneway/internal/lab/netns"
)

const (
	// tapLength holds the longest IPv4 and TCP headers.
	tapLength = 120
	// A socket filter finds these at SKF_AD_OFF plus SKF_AD_PKTTYPE, SKF_AD_IFINDEX and SKF_AD_HATYPE.
	loadPacketType  = 0xfffff000 + 4
	loadDeviceIndex = 0xfffff000 + 8
	loadDeviceType  = 0xfffff000 + 28
	// The ring holds about 15 s of a busy host's packets, for a reader that is short of CPU.
	frameSize, blockSize, ringSize = 256, 64 << 10, 32 << 20
)

// Tap reads the headers of packets. It is for one goroutine, and must not be read once the lab has closed.
type Tap struct {
	fd   int
	ring []byte
	next int // the offset of the frame to read
}

// Tap starts a Tap of what crosses the machine's TUN devices, even one made later.
func (m Machine) Tap() (*Tap, error) {
	return m.lab.tap(m.ns, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: loadDeviceType},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.ARPHRD_NONE, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: tapLength},
		{Code: unix.BPF_RET | unix.BPF_K},
	})
}

// TapFabric starts a Tap of what hosts send into the fabric, before any path drops it.
func (l *Lab) TapFabric() (*Tap, error) {
	router, firstPort := l.fabric.Ports()
	return l.tap(router, []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: loadPacketType},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.PACKET_OUTGOING, Jt: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: loadDeviceIndex},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: firstPort, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: tapLength},
		{Code: unix.BPF_RET | unix.BPF_K},
	})
}

func (l *Lab) tap(ns *netns.NS, filter []unix.SockFilter) (*Tap, error) {
	t := &Tap{}
	err := ns.Do(func() (err error) {
		if t.fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		if err := cmp.Or(
			unix.SetsockoptSockFprog(t.fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
			unix.SetsockoptInt(t.fd, unix.SOL_PACKET, unix.PACKET_VERSION, unix.TPACKET_V2),
			unix.SetsockoptTpacketReq(t.fd, unix.SOL_PACKET, unix.PACKET_RX_RING, &unix.TpacketReq{
				Block_size: blockSize, Block_nr: ringSize / blockSize, Frame_size: frameSize, Frame_nr: ringSize / frameSize,
			}),
			unix.Bind(t.fd, &unix.SockaddrLinklayer{Protocol: everyProtocol}),
		); err != nil {
			return errors.Join(err, unix.Close(t.fd))
		}
		if t.ring, err = unix.Mmap(t.fd, 0, ringSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err != nil {
			return errors.Join(err, unix.Close(t.fd))
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("start a tap: %w", err)
	}
	l.onClose(func() error { return errors.Join(unix.Munmap(t.ring), unix.Close(t.fd)) })
	return t, nil
}

// Read gives see the start and the length of each packet or super-packet since the last call, and reports
// whether that is all of them. A packet was sent by the kernel, or else delivered by a daemon.
func (t *Tap) Read(see func(at time.Time, sent bool, headers []byte, length int)) (whole bool) {
	for ; ; t.next = (t.next + frameSize) % ringSize {
		frame := t.ring[t.next:]
		h := (*unix.Tpacket2Hdr)(unsafe.Pointer(&frame[0]))
		if atomic.LoadUint32(&h.Status)&unix.TP_STATUS_USER == 0 {
			stats, err := unix.GetsockoptTpacketStats(t.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS)
			return err == nil && stats.Drops == 0
		}
		link := (*unix.RawSockaddrLinklayer)(unsafe.Pointer(&frame[unix.SizeofTpacket2Hdr]))
		see(time.Unix(int64(h.Sec), int64(h.Nsec)), link.Pkttype == unix.PACKET_OUTGOING, frame[h.Net:][:h.Snaplen], int(h.Len))
		atomic.StoreUint32(&h.Status, unix.TP_STATUS_KERNEL)
	}
}
