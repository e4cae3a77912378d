package nebula

import (
	"net/netip"
	"slices"
	"testing"

	"laneway/internal/single"
	"laneway/internal/wire"
)

var recordOwner = netip.MustParseAddr("10.0.0.1")

func closeFor(index wire.Index) (sealed single.Close) {
	wire.Header{Type: wire.TypeClose, Index: index}.Append(sealed[:0])
	return sealed
}

func TestSealedClosesAreReadOnlyByTheHostThatSavedThem(t *testing.T) {
	for _, peer := range []netip.Addr{netip.MustParseAddr("10.0.0.2"), netip.MustParseAddr("fd00::2")} {
		s := newSealedCloses(recordOwner)
		s.add(closeFor(1), holder{peer: peer})
		s.add(closeFor(2), holder{peer: peer})
		s.add(closeFor(3), holder{peer, true})
		s.remove(closeFor(1))
		if got, err := decodeCloses(s.Encode(), recordOwner); err != nil || !slices.Equal(got, []savedClose{{holder{peer, false}, closeFor(2)}, {holder{peer, true}, closeFor(3)}}) {
			t.Errorf("read %v, %v", got, err)
		}
		if got, err := decodeCloses(s.Encode(), peer); err != nil || got != nil {
			t.Errorf("another host read %v, %v", got, err)
		}
	}
}

func FuzzDecodeCloses(f *testing.F) {
	s := newSealedCloses(recordOwner)
	f.Add(s.Encode()[1:])
	s.add(closeFor(1), holder{peer: recordOwner.Next()})
	f.Add(s.Encode())
	s.add(single.Close{}, holder{peer: recordOwner.Next()})
	f.Add(s.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		closes, _ := decodeCloses(b, recordOwner)
		for _, c := range closes {
			if h, err := wire.ParseHeader(c.sealed[:]); err != nil || h.Type != wire.TypeClose {
				t.Errorf("%x would be sent", c.sealed)
			}
		}
	})
}

// The next daemon sends the closes in the record's order, so a simulation replays only if that is fixed.
func TestSealedClosesAlwaysEncodeAlike(t *testing.T) {
	s := newSealedCloses(recordOwner)
	for index := range wire.Index(100) {
		s.add(closeFor(index), holder{peer: recordOwner.Next()})
	}
	for first, n := s.Encode(), 0; n < 10; n++ {
		if !slices.Equal(s.Encode(), first) {
			t.Fatal("the same closes were encoded in another order")
		}
	}
}
