package nebula

import (
	"bytes"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"

	"laneway/internal/single"
	"laneway/internal/wire"
)

// SealedClosesVersion is that of the format that Encode returns: this host's overlay address, and then a peer's address and a close for each tunnel.
// A relayed tunnel is listed twice.
const SealedClosesVersion = 1

const (
	savedAddrLen  = 16
	savedCloseLen = savedAddrLen + len(single.Close{})
)

// SealedCloses has a close for each tunnel that a Nebula may hold to this host. The daemon keeps it on disk, so that
// the next one can end the tunnels that a crash has lost. It holds no key, and may be used from any goroutine.
type SealedCloses struct {
	own     netip.Addr
	changed chan struct{}

	mu    sync.Mutex
	peers map[single.Close]holder
}

// holder is the Nebula that has a tunnel.
type holder struct {
	peer    netip.Addr
	relayed bool
}

func newSealedCloses(own netip.Addr) *SealedCloses {
	return &SealedCloses{own: own, changed: make(chan struct{}, 1), peers: map[single.Close]holder{}}
}

// Changed is ready if Encode may return something new.
func (s *SealedCloses) Changed() <-chan struct{} { return s.changed }

// Encode returns what CloseLost reads. The closes are sorted, as they will be sent in this order.
func (s *SealedCloses) Encode() []byte { return s.encode(s.all()) }

// all returns a copy of the closes, with their peers.
func (s *SealedCloses) all() map[single.Close]holder {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.peers)
}

func (s *SealedCloses) encode(peers map[single.Close]holder) []byte {
	own := s.own.As16()
	b := append(make([]byte, 0, savedAddrLen+len(peers)*savedCloseLen), own[:]...)
	for _, sealed := range slices.SortedFunc(maps.Keys(peers), func(a, b single.Close) int { return bytes.Compare(a[:], b[:]) }) {
		addr := peers[sealed].peer.As16()
		b = append(append(b, addr[:]...), sealed[:]...)
		if peers[sealed].relayed {
			b = append(b, b[len(b)-savedCloseLen:]...)
		}
	}
	return b
}

func (s *SealedCloses) add(sealed single.Close, at holder) {
	s.change(func() { s.peers[sealed] = at })
}

func (s *SealedCloses) remove(sealed single.Close) {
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
	holder
	sealed single.Close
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
		saved := savedClose{holder{peer: netip.AddrFrom16([savedAddrLen]byte(entry)).Unmap()}, single.Close(entry[savedAddrLen:])}
		if last := len(closes) - 1; last >= 0 && closes[last].sealed == saved.sealed {
			closes[last].relayed = true
		} else {
			closes = append(closes, saved)
		}
	}
	return closes, nil
}
