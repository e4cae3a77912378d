package single

import (
	"slices"

	"laneway/internal/seal"
	"laneway/internal/wire"
)

// Limit is where the counters of Nebula's session end. The 2^32 from there are for a Close.
const Limit = 1<<40 - 1<<32

// Close is a whole datagram that ends a tunnel at its peer. It can be sent when the tunnel and its keys have gone.
type Close [wire.Overhead]byte

// CloseCounter returns one that nothing else uses, that is above any replay window, and that records our own index.
func CloseCounter(local wire.Index) uint64 { return Limit + uint64(^local) }

// SealClose returns the Close for the peer's index.
func SealClose(key *seal.Key, remote wire.Index, counter uint64) Close {
	header := wire.Header{Type: wire.TypeClose, Index: remote, Counter: counter}.Append(nil)
	return Close(key.Seal(slices.Clone(header), new(seal.Nonce).Of(key, counter), nil, header))
}

// Index returns the one that the peer chose for the tunnel.
func (c Close) Index() wire.Index {
	h, _ := wire.ParseHeader(c[:]) // it is long enough
	return h.Index
}

// LocalIndex returns the one that this host chose for the tunnel, or 0 if the close does not record it.
func (c Close) LocalIndex() wire.Index {
	h, _ := wire.ParseHeader(c[:])
	if h.Counter <= Limit {
		return 0
	}
	return ^wire.Index(h.Counter - Limit)
}
