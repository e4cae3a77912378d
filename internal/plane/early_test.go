package plane_test

import (
	"net/netip"
	"testing"

	"laneway/internal/plane"
	"laneway/internal/wire"
)

func TestDataForAnIndexThatNoHandshakeAwaitsIsNotCopied(t *testing.T) {
	w := newWorld(t)
	h := w.start(1)
	in, from := h.NewInbound(nil), plane.Path{Addr: netip.MustParseAddrPort("192.0.2.9:4242")}
	stray := append(wire.Header{Type: wire.TypeData, Index: 7, Counter: 3}.Append(nil), make([]byte, 1200)...)
	h.Expect(7, h.v4)
	h.Unexpect(7)
	if allocs := testing.AllocsPerRun(100, func() { in.Open(plane.GSOBatch{Data: stray}, from, 0, w.now) }); allocs > 0 {
		t.Errorf("%v allocations for each", allocs)
	}
}
