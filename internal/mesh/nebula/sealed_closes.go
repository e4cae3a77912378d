package nebula

import (
	"bytes"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"laneway/internal/plane"
	"laneway/internal/wire"
)

// SealedClosesVersion is that of the format that Encode returns: this host's overlay address, and then a peer's address and a close for each tunnel.
const SealedClosesVersion = 1

const (
	savedAddrLen  = 16
	savedCloseLen = savedAddrLen + len(plane.SealedClose{})
)

// SealedCloses has a close for each tunnel that a Nebula may hold to this host. The daemon keeps it on disk, so that
// the next one can end the tunnels that a crash has lost. It holds no key, and may be used from any goroutine.
type SealedCloses struct {
	own     netip.Addr
	changed chan struct{}

	mu    sync.Mutex
	peers map[plane.SealedClose]netip.Addr
}

func newSealedCloses(own netip.Addr) *SealedCloses {
	return &SealedCloses{own: own, changed: make(chan struct{}, 1), peers: map[plane.SealedClose]netip.Addr{}}
}

// Changed is ready if Encode may return something new.
func (s *SealedCloses) Changed() <-chan struct{} { return s.changed }

// Encode returns what CloseLost reads. The closes are sorted, as they will be sent in this order.
func (s *SealedCloses) Encode() []byte { return s.encode(s.all()) }

// all returns a copy of the closes, with their peers.
func (s *SealedCloses) all() map[plane.SealedClose]netip.Addr {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.peers)
}

func (s *SealedCloses) encode(peers map[plane.SealedClose]netip.Addr) []byte {
	own := s.own.As16()
	b := append(make([]byte, 0, savedAddrLen+len(peers)*savedCloseLen), own[:]...)
	for _, sealed := range slices.SortedFunc(maps.Keys(peers), func(a, b plane.SealedClose) int { return bytes.Compare(a[:], b[:]) }) {
		addr := peers[sealed].As16()
		b = append(append(b, addr[:]...), sealed[:]...)
	}
	return b
}

func (s *SealedCloses) add(sealed plane.SealedClose, peer netip.Addr) {
	s.change(func() { s.peers[sealed] = peer })
}

func (s *SealedCloses) remove(sealed plane.SealedClose) {
	s.change(func() { delete(s.peers, sealed) })
}

func (s *SealedCloses) change(edit func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := len(s.peers)
	edit()
	if len(s.peers) != before && len(s.changed) == 0 {
		s.changed <- struct{}{}
	}
}

type savedClose struct {
	peer   netip.Addr
	sealed plane.SealedClose
}

// decodeCloses returns nothing for another host's record, such as one in a copied machine image. That host's tunnels may be alive.
func decodeCloses(b []byte, own netip.Addr) (closes []savedClose, err error) {
	if len(b)%savedCloseLen != savedAddrLen {
		return nil, errors.New("the record of tunnels has a wrong length")
	}
	if [savedAddrLen]byte(b) != own.As16() {
		return nil, nil
	}
	for entry := range slices.Chunk(b[savedAddrLen:], savedCloseLen) {
		if h, err := wire.ParseHeader(entry[savedAddrLen:]); err != nil || h.Type != wire.TypeClose {
			return nil, errors.New("the record of tunnels holds something other than a close")
		}
		closes = append(closes, savedClose{netip.AddrFrom16([savedAddrLen]byte(entry)).Unmap(), plane.SealedClose(entry[savedAddrLen:])})
	}
	return closes, nil
}
