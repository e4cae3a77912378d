package plane_test

import (
	"slices"
	"testing"

	"laneway/internal/config"
	"laneway/internal/mono"
	"laneway/internal/offload"
	"laneway/internal/offload/offloadtest"
	"laneway/internal/packet"
	"laneway/internal/packet/packettest"
	"laneway/internal/plane"
)

type bigIO struct {
	plane.IO
	on bool
}

func (io bigIO) BigTCP(mono.Time) bool { return io.on }

func TestSuperPacketsThatFollowEachOtherShareAWrite(t *testing.T) {
	const count, segment, size = 6, 1300, 45 * 1300
	for name, c := range map[string]struct {
		off, v6 bool
		third   func(*packettest.Segment)
		writes  int
	}{
		"BIG TCP":       {writes: 2},
		"an old kernel": {off: true, writes: count},
		"IPv6":          {v6: true, writes: count},
		"a gap":         {third: func(s *packettest.Segment) { s.Payload = s.Payload[:size-segment] }, writes: 2},
		"a new window":  {third: func(s *packettest.Segment) { s.Window++ }, writes: 3},
		"a FIN":         {third: func(s *packettest.Segment) { s.Flags |= packet.FIN }, writes: 3},
	} {
		t.Run(name, func(t *testing.T) {
			w, p := newPair(t, true, func(_ *config.Firewall, cfg *plane.Config) {
				plain := cfg.NewIO
				cfg.NewIO = func() plane.IO { return bigIO{plain(), !c.off} }
			})
			src, dst := portOf(p.a.v4, 1), portOf(p.b.v4, openPort)
			if c.v6 {
				src, dst = portOf(p.a.v6, 1), portOf(p.b.v6, openPort)
			}
			p.steady(src, dst)
			var want [][]byte
			for i := range uint32(count) {
				s := packettest.Segment{Seq: i * size, Flags: packet.ACK, Payload: noise(size + int(i))[:size]}
				if i == 2 && c.third != nil {
					c.third(&s)
				}
				b := packettest.TCP(src, dst, s)
				if !c.v6 {
					id := i * size / segment
					b[4], b[5], b[6] = byte(id>>8), byte(id), 0x40 // DF
				}
				read := offloadtest.Super(packettest.Finish(b), segment)
				want = append(want, offloadtest.Packets(read)...)
				p.a.read(read)
				gso := plane.GSOBatch{Segment: len(w.wire[len(w.wire)-2].data)}
				for _, d := range w.take() {
					gso.Data = append(gso.Data, d.data...)
				}
				p.b.in.Open(gso, p.a.via(0), w.now, w.now)
			}
			p.b.in.Commit(w.now)
			longest := len(slices.MaxFunc(p.b.writes, func(a, b []byte) int { return len(a) - len(b) })) - offload.HeaderLen
			if len(p.b.writes) != c.writes || longest > offload.MaxBigPacket {
				t.Errorf("there were %d writes, of up to %d bytes", len(p.b.writes), longest)
			}
			expectPackets(t, p.b, want)
		})
	}
}
