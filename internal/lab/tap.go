package lab

import (
	"cmp"
	"errors"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// tapLength holds the longest IPv4 and TCP headers.
	tapLength = 120
	// loadDeviceType is SKF_AD_OFF + SKF_AD_HATYPE, where a socket filter finds the device's type.
	loadDeviceType = 0xfffff000 + 28
)

// Tap reads the headers of what crosses a machine's TUN devices, even one
// made later. It is for one goroutine.
type Tap struct{ fd int }

// Tap starts a Tap, which ends with the lab.
func (m Machine) Tap() (*Tap, error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: loadDeviceType},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.ARPHRD_NONE, Jf: 1},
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
			unix.SetsockoptInt(t.fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 256<<20),
			unix.Bind(t.fd, &unix.SockaddrLinklayer{Protocol: everyProtocol}),
		); err != nil {
			return errors.Join(err, unix.Close(t.fd))
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("tap the TUN devices: %w", err)
	}
	m.lab.onClose(func() error { return unix.Close(t.fd) })
	return t, nil
}

// Read gives see the start of each packet or super-packet since the last call, and reports
// whether that is all of them. A packet was sent by the kernel, or else delivered by a daemon.
func (t *Tap) Read(see func(at time.Time, sent bool, headers []byte)) (whole bool) {
	b, control := make([]byte, tapLength), make([]byte, unix.CmsgSpace(int(unsafe.Sizeof(unix.Timespec{}))))
	for {
		n, _, _, from, err := unix.Recvmsg(t.fd, b, control, 0)
		if err != nil {
			stats, statsErr := unix.GetsockoptTpacketStats(t.fd, unix.SOL_PACKET, unix.PACKET_STATISTICS)
			return errors.Is(err, unix.EAGAIN) && statsErr == nil && stats.Drops == 0
		}
		link, _ := from.(*unix.SockaddrLinklayer)
		at := time.Unix((*unix.Timespec)(unsafe.Pointer(&control[unix.CmsgLen(0)])).Unix())
		see(at, link != nil && link.Pkttype == unix.PACKET_OUTGOING, b[:n])
	}
}
