package gossip

import (
	"net/netip"
	"time"

	"laneway/internal/fleet/policy"
)

// fetch is the download of one policy from one peer, a window at a time. Blocks of
// different peers are never mixed, so one that sends rubbish spoils only its own.
type fetch struct {
	peer    netip.Addr
	header  policy.Header
	bytes   []byte  // the header and the body
	pending request // what is missing of the present window
	retry   time.Time
	silent  int // requests since a block last came
}

func newFetch(peer netip.Addr, h policy.Header) *fetch {
	f := &fetch{peer: peer, header: h, bytes: append(h.Append(nil), make([]byte, h.Size)...)}
	f.openWindow(0)
	return f
}

func (f *fetch) block(index uint32) []byte { return blockOf(f.bytes[policy.HeaderLen:], uint64(index)) }

func (f *fetch) openWindow(first uint32) {
	f.pending = request{Serial: f.header.Serial, First: first}
	for i := range uint32(window) {
		if len(f.block(first+i)) > 0 {
			f.pending.Wanted |= 1 << i
		}
	}
}

func (f *fetch) done() bool { return f.pending.Wanted == 0 }

func (f *fetch) ask(now time.Time) Message {
	f.retry = now.Add(retryGap)
	f.silent++
	return Message{Peer: f.peer, Body: encode(kindRequest, f.pending)}
}

// take stores a block, and reports whether that has completed a window.
func (f *fetch) take(b block, data []byte) bool {
	bit := uint16(1) << (b.Index - f.pending.First) // 0 outside the window
	if b.Serial != f.header.Serial || f.pending.Wanted&bit == 0 || len(data) != len(f.block(b.Index)) {
		return false
	}
	copy(f.block(b.Index), data)
	f.silent = 0
	f.pending.Wanted &^= bit
	if f.pending.Wanted != 0 {
		return false
	}
	f.openWindow(f.pending.First + window)
	return true
}
