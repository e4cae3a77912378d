package promise

import (
	"sync"

	"laneway/internal/packet"
)

const (
	// maxDebtors bounds the connections that owe at once. Others are acknowledged by their far ends.
	maxDebtors = 4096
	entryLen   = 52
	// LedgerLen is the size of a ledger's memory.
	LedgerLen = maxDebtors * entryLen
)

// An entry's first byte. It is written last.
const vacant, ipv4, ipv6 = 0, 4, 6

// entry is what it takes to reset a connection.
type entry struct {
	flow packet.Flow
	// seen is as in hold. received and delivered are acknowledgements of the local and the far end.
	seen, received, delivered seq
}

// ledger lists the connections that are owed bytes, in memory that outlasts the process. A sender that has nothing more to say
// would otherwise wait for ever after a crash, for an answer to a request that never arrived.
type ledger struct {
	mu     sync.Mutex
	memory []byte
	// free has the places, from 1, that no connection has. It is empty until there is memory.
	free []int
}

// open takes LedgerLen bytes, and returns what an earlier process has left in them.
func (l *ledger) open(memory []byte) (left []entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.memory = memory
	for place := maxDebtors; place > 0; place-- {
		if b := l.at(place); b[0] == ipv4 || b[0] == ipv6 {
			flow := packet.Flow{Src: [16]byte(b[16:]), Dst: [16]byte(b[32:]), SrcPort: be.Uint16(b[4:]), DstPort: be.Uint16(b[6:]), Proto: packet.TCP, V6: b[0] == ipv6}
			left = append(left, entry{flow, seq(be.Uint32(b[8:])), seq(be.Uint32(b[48:])), seq(be.Uint32(b[12:]))})
		}
		l.free = append(l.free, place)
	}
	clear(memory)
	return left
}

func (l *ledger) at(place int) []byte { return l.memory[(place-1)*entryLen:][:entryLen] }

// reserve returns a place, or 0.
func (l *ledger) reserve() (place int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if n := len(l.free); n > 0 {
		place, l.free = l.free[n-1], l.free[:n-1]
	}
	return place
}

// write is for the holder of a place.
func (l *ledger) write(place int, e entry) {
	b := l.at(place)
	be.PutUint16(b[4:], e.flow.SrcPort)
	be.PutUint16(b[6:], e.flow.DstPort)
	be.PutUint32(b[8:], uint32(e.seen))
	be.PutUint32(b[12:], uint32(e.delivered))
	be.PutUint32(b[48:], uint32(e.received))
	copy(b[16:], e.flow.Src[:])
	copy(b[32:], e.flow.Dst[:])
	if e.flow.V6 {
		b[0] = ipv6
	} else {
		b[0] = ipv4
	}
}

func (l *ledger) erase(place int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.at(place)[0], l.free = vacant, append(l.free, place)
}

// debtors counts the places in use.
func (l *ledger) debtors() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.memory)/entryLen - len(l.free)
}
