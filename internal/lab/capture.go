package lab

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"laneway/internal/packet"
)

// captureLimit bounds the bytes that a capture keeps.
const captureLimit = 256 << 20

// everyProtocol is ETH_P_ALL, in the byte order that packet sockets want.
var everyProtocol = binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ALL))

// Datagram is one captured UDP datagram.
type Datagram struct {
	Time     time.Time // when the capture read it
	Outgoing bool
	Src, Dst netip.AddrPort
	TOS      uint8 // the IP header's byte of DSCP and ECN
	Payload  []byte
}

// Capture records the UDP on a device, before any firewall. Super-packets are
// recorded as their datagrams. Fragments are left out.
type Capture struct {
	socket *os.File
	done   chan struct{}

	mu        sync.Mutex
	datagrams []Datagram
	size      int
	buf       [1<<16 + 128]byte
}

// Capture starts recording on the machine's eth0, until Stop or the lab's end.
func (m Machine) Capture() (*Capture, error) {
	c := &Capture{done: make(chan struct{})}
	err := m.Do(func() error {
		device, err := netlink.LinkByName("eth0")
		if err != nil {
			return err
		}
		fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		if err := cmp.Or(
			unix.SetsockoptInt(fd, unix.SOL_PACKET, unix.PACKET_VNET_HDR, 1),
			unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 64<<20),
			unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: everyProtocol, Ifindex: device.Attrs().Index}),
		); err != nil {
			return errors.Join(err, unix.Close(fd))
		}
		c.socket = os.NewFile(uintptr(fd), "capture")
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("start a capture: %w", err)
	}
	go c.run()
	m.lab.onClose(func() error { c.Stop(); return nil })
	return c, nil
}

func (c *Capture) run() {
	defer close(c.done)
	if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) bool { c.drain(int(fd)); return false }) // ends when Stop closes the socket
	}
}

// drain records all that the socket holds.
func (c *Capture) drain(fd int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		n, from, err := unix.Recvfrom(fd, c.buf[:], 0)
		if err != nil {
			return
		}
		if c.size += n; c.size > captureLimit {
			continue
		}
		link, _ := from.(*unix.SockaddrLinklayer)
		d, segment := parseFrame(c.buf[:n])
		d.Time, d.Outgoing = time.Now(), link != nil && link.Pkttype == unix.PACKET_OUTGOING
		if d.Src.IsValid() && len(d.Payload) == 0 {
			c.datagrams = append(c.datagrams, d)
		}
		for payload := range slices.Chunk(bytes.Clone(d.Payload), cmp.Or(segment, len(c.buf))) {
			d.Payload = payload
			c.datagrams = append(c.datagrams, d)
		}
	}
}

// Datagrams returns what has crossed the device so far, up to the first 256 MiB.
func (c *Capture) Datagrams() []Datagram {
	c.catchUp()
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.datagrams)
}

// Take is Datagrams, and also empties the record, to make room for more.
func (c *Capture) Take() []Datagram {
	c.catchUp()
	c.mu.Lock()
	defer c.mu.Unlock()
	taken := c.datagrams
	c.datagrams, c.size = nil, 0
	return taken
}

func (c *Capture) catchUp() {
	if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { c.drain(int(fd)) }) // after Stop there is nothing to drain
	}
}

// Stop ends the capture and returns its datagrams.
func (c *Capture) Stop() []Datagram {
	datagrams := c.Datagrams()
	_ = c.socket.Close() // a second Stop is harmless
	<-c.done
	return datagrams
}

// parseFrame reads a virtio-net header and an Ethernet frame, and returns the
// zero Datagram unless it is whole UDP. segment is 0 unless it is a super-packet.
func parseFrame(frame []byte) (d Datagram, segment int) {
	const headers = 10 + 14
	if len(frame) < headers {
		return d, 0
	}
	return ParseDatagram(frame[headers:]), int(binary.NativeEndian.Uint16(frame[4:]))
}

// ParseDatagram reads an IP packet or its start, and returns the zero Datagram unless it is unfragmented UDP.
func ParseDatagram(ip []byte) Datagram {
	if len(ip) < 28 {
		return Datagram{}
	}
	var src, dst netip.Addr
	start := 0
	switch {
	case ip[0]>>4 == 4 && ip[9] == unix.IPPROTO_UDP && binary.BigEndian.Uint16(ip[6:])&0x3fff == 0:
		src, dst, start = netip.AddrFrom4([4]byte(ip[12:])), netip.AddrFrom4([4]byte(ip[16:])), int(ip[0]&15)*4
	case ip[0]>>4 == 6 && ip[6] == unix.IPPROTO_UDP && len(ip) >= 40:
		src, dst, start = netip.AddrFrom16([16]byte(ip[8:])), netip.AddrFrom16([16]byte(ip[24:])), 40
	}
	if start == 0 || len(ip) < start+8 {
		return Datagram{}
	}
	udp := ip[start:]
	return Datagram{
		Src:     netip.AddrPortFrom(src, binary.BigEndian.Uint16(udp)),
		Dst:     netip.AddrPortFrom(dst, binary.BigEndian.Uint16(udp[2:])),
		TOS:     packet.TOS(ip),
		Payload: udp[8:],
	}
}
