package fabric

import (
	"bytes"
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func sum16(b []byte) uint16 {
	var sum uint32
	for i := 0; i < len(b); i += 2 {
		sum += uint32(binary.BigEndian.Uint16(b[i:]))
	}
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	return uint16(sum)
}

// udpFrame builds from scratch what the kernel would hand over for a payload.
func udpFrame(addrs, payload []byte, size int) []byte {
	be, length := binary.BigEndian, uint16(8+len(payload))
	ip := append([]byte{0x60, 0, 0, 0, byte(length >> 8), byte(length), unix.IPPROTO_UDP, 64}, addrs...)
	if len(addrs) == 8 {
		ip = append([]byte{0x45, 0, 0, 0, 0, 1, 0, 0, 64, unix.IPPROTO_UDP, 0, 0}, addrs...)
		be.PutUint16(ip[2:], 20+length)
		be.PutUint16(ip[10:], ^sum16(ip))
	}
	frame := make([]byte, frameOverhead)
	if len(payload) > size {
		frame[vnetGSOType] = unix.VIRTIO_NET_HDR_GSO_UDP_L4
	}
	binary.NativeEndian.PutUint16(frame[vnetGSOSize:], uint16(size))
	binary.NativeEndian.PutUint16(frame[vnetCsumStart:], uint16(14+len(ip)))
	pseudo := sum16(be.AppendUint16(append(bytes.Clone(addrs), 0, unix.IPPROTO_UDP), length))
	frame = be.AppendUint16(be.AppendUint16(append(append(frame, ip...), 0, 1, 0, 2), length), pseudo)
	return append(frame, payload...)
}

func TestARunIsTheFrameThatTheKernelWouldHaveBuilt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		n := rapid.SampledFrom([]int{8, 32}).Draw(t, "address bytes")
		addrs := rapid.SliceOfN(rapid.Byte(), n, n).Draw(t, "addresses")
		size := rapid.IntRange(1, 50).Draw(t, "size")
		payload := rapid.SliceOfN(rapid.Byte(), size+1, 400).Draw(t, "payload")
		s := segmentsOf(udpFrame(addrs, payload, size))
		from := rapid.IntRange(0, s.count()-1).Draw(t, "from")
		to := rapid.IntRange(from+1, s.count()).Draw(t, "to")
		got, want := s.appendRun(nil, from, to), udpFrame(addrs, payload[from*size:min(to*size, len(payload))], size)
		if !bytes.Equal(got, want) {
			t.Fatalf("got  %x\nwant %x", got, want)
		}
	})
}

func TestARunOfTCPHasItsOwnSequenceNumberAndFlags(t *testing.T) {
	const ack, size = 0x10, 100
	addrs := []byte{10, 0, 0, 1, 10, 0, 0, 2}
	tcpFrame := func(seq uint32, flags byte, length int) []byte {
		frame := udpFrame(addrs, make([]byte, 12+length), size) // TCP's header is 12 bytes longer
		frame[vnetGSOType] = unix.VIRTIO_NET_HDR_GSO_TCPV4
		tcp := frame[frameOverhead+20:]
		binary.BigEndian.PutUint32(tcp[4:], seq)
		tcp[12], tcp[13] = 5<<4, flags
		binary.BigEndian.PutUint16(tcp[16:], sum16(binary.BigEndian.AppendUint16(append(bytes.Clone(addrs), 0, unix.IPPROTO_TCP), uint16(len(tcp)))))
		return frame
	}
	s := segmentsOf(tcpFrame(1<<32-150, ack|tcpPSH|tcpFIN, 450))
	for _, c := range []struct {
		from, to int
		want     []byte
	}{
		{1, 3, tcpFrame(1<<32-50, ack, 200)},
		{3, 5, tcpFrame(150, ack|tcpPSH|tcpFIN, 150)},
	} {
		if got := s.appendRun(nil, c.from, c.to); !bytes.Equal(got, c.want) {
			t.Errorf("segments %d to %d:\ngot  %x\nwant %x", c.from, c.to, got, c.want)
		}
	}
}
