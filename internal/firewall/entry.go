package firewall

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"laneway/internal/mono"
	"laneway/internal/packet"
)

// key names a flow with one host, and is the same for both directions. Its
// words are the local address (two), the remote address (two), the ports and
// protocol, and the host.
type key [6]uint64

const keyHost = 5

func (k *key) set(dir Direction, info *packet.Info, peer *Peer) {
	local, remote := &info.Dst, &info.Src
	localPort, remotePort := info.FilterDstPort, info.FilterSrcPort
	if dir == Outbound {
		local, remote = remote, local
		localPort, remotePort = remotePort, localPort
	}
	le := binary.LittleEndian
	k[0], k[1] = le.Uint64(local[:]), le.Uint64(local[8:])
	k[2], k[3] = le.Uint64(remote[:]), le.Uint64(remote[8:])
	k[4] = uint64(localPort) | uint64(remotePort)<<16 | uint64(info.EchoID)<<32 |
		uint64(info.Proto)<<48 | bit(info.V6)<<56 | bit(info.LaterFragment)<<57
	k[keyHost] = peer.host
}

// grant stands for the rules and certificates that a flow was judged under. Its
// low flagBits are zero.
type grant uint64

const flagBits = 7

func newGrant(p *policy, peer *Peer) grant { return grant(peer.version+p.version) << flagBits }

// isFor reports whether g was given to the peer's present certificate, under p or an earlier policy.
func (g grant) isFor(peer *Peer, p *policy) bool {
	return uint64(newGrant(p, peer)-g)>>flagBits <= p.version
}

// state is what is remembered about a flow.
type state struct {
	grant    grant
	expires  mono.Time
	opener   Direction // whose rules allowed it
	answered bool      // a packet has gone the other way
	closed   uint8     // a bit for each Direction of a TCP connection that has ended
	// guessed says that the opener only spoke first: in the middle of a TCP connection, or among the later fragments of any flow.
	guessed bool
	// contested says of a guessed TCP connection that the rules of its grant would have let the peer open it.
	contested bool
}

const (
	bothClosed = 1<<Inbound | 1<<Outbound
	// edgeFlags mark the TCP segments that begin or end a connection.
	edgeFlags = packet.SYN | packet.FIN | packet.RST
)

// follow notes the flags of a segment that has passed. They decide only what is evicted first.
func (s *state) follow(dir Direction, flags uint8) {
	switch {
	case flags&packet.RST != 0:
		s.closed = bothClosed
	case flags&packet.FIN != 0:
		s.closed |= 1 << dir
	// A last acknowledgement comes too soon to be written down. Later traffic shows that the hosts ignored a stray reset.
	case flags&packet.SYN != 0 || s.closed == bothClosed:
		s.closed = 0
	}
}

// over reports whether the flow has expired or ended, so that no one will miss its entry.
func (s state) over(now mono.Time) bool { return s.expires <= now || s.closed == bothClosed }

// covers reports whether a packet passes with nothing to check or record, when
// it would keep its flow alive until the given time.
func (s state) covers(g grant, dir Direction, until mono.Time) bool {
	return s.grant == g && s.expires > until && (s.answered || s.opener == dir)
}

// slack is how long an entry may outlive its timeout. A busy flow's entry is
// written once in that time rather than for each packet.
func slack(timeout time.Duration) time.Duration { return min(timeout/16, time.Second) }

// entry holds a key and its state in one cache line.
type entry struct {
	key     [len(key{})]atomic.Uint64
	flags   atomic.Uint64 // grant, contestedFlag, guessedFlag, savedFlag, closed, answered, opener
	expires atomic.Int64
}

// savedFlag says that an entry has not been written since Save listed it.
const savedFlag = 1 << 4

const (
	guessedFlag   = 1 << 5
	contestedFlag = 1 << 6
)

func (e *entry) holds(k *key) bool {
	return (e.key[0].Load()^k[0])|(e.key[1].Load()^k[1])|(e.key[2].Load()^k[2])|
		(e.key[3].Load()^k[3])|(e.key[4].Load()^k[4])|(e.key[5].Load()^k[5]) == 0
}

func (e *entry) loadKey() (k key) {
	for i := range k {
		k[i] = e.key[i].Load()
	}
	return k
}

func (e *entry) state() state {
	flags := e.flags.Load()
	return state{grant(flags >> flagBits << flagBits), mono.Time(e.expires.Load()), Direction(flags & 1), flags&2 != 0, uint8(flags >> 2 & bothClosed), flags&guessedFlag != 0, flags&contestedFlag != 0}
}

func (e *entry) store(k *key, s state) {
	for i := range k {
		e.key[i].Store(k[i])
	}
	e.flags.Store(uint64(s.grant) | bit(s.contested)*contestedFlag | bit(s.guessed)*guessedFlag | uint64(s.closed)<<2 | bit(s.answered)<<1 | uint64(s.opener))
	e.expires.Store(int64(s.expires))
}

func bit(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
