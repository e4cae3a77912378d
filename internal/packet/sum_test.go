package packet_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"strconv"
	"testing"

	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
)

func checkSum(t *testing.T, b []byte, initial uint16) {
	t.Helper()
	want := packettest.Sum(append(binary.BigEndian.AppendUint16(nil, initial), b...))
	if got := packet.Sum(b, initial); got != want {
		t.Fatalf("Sum of %d bytes from %#x is %#x, want %#x", len(b), initial, got, want)
	}
}

func TestSumMatchesTheObviousWay(t *testing.T) {
	random := make([]byte, 65536)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	// All ones makes every addition carry.
	for _, data := range [][]byte{random, bytes.Repeat([]byte{0xff}, 65536), make([]byte, 65536)} {
		for _, initial := range []uint16{0, 1, 0xabcd, 0xffff} {
			for n := range 600 {
				checkSum(t, data[n%8:][:n], initial)
			}
			checkSum(t, data, initial)
		}
	}
}

func TestSumOfRFC1071Example(t *testing.T) {
	if got := packet.Sum([]byte{0x00, 0x01, 0xf2, 0x03, 0xf4, 0xf5, 0xf6, 0xf7}, 0); got != 0xddf2 {
		t.Errorf("got %#x", got)
	}
}

func TestPseudoSumVerifiesPackets(t *testing.T) {
	for _, p := range [][]byte{tcp4, tcp6, udp4, udp6, packettest.UDP(a6, b6, make([]byte, 65001))} {
		info := parse(t, p)
		if got := packet.Sum(p[info.L4:], packet.PseudoSum(&info.Flow, len(p)-info.L4)); got != 0xffff {
			t.Errorf("%+v sums to %#x", info.Flow, got)
		}
	}
}

func FuzzSum(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, 300), uint16(1))
	f.Fuzz(checkSum)
}

func BenchmarkSum(b *testing.B) {
	for _, size := range []int{20, 64, 1400, 8800, 65000} {
		b.Run(strconv.Itoa(size), func(b *testing.B) {
			data := make([]byte, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				packet.Sum(data, 0)
			}
		})
	}
}
