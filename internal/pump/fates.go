package pump

import (
	"sync"
	"time"

	"laneway/internal/mono"
	"laneway/internal/nic"
	"laneway/internal/packet"
)

// On a host that forwards, a NAT may send on a packet for the host's own address: to a container, a pod or a LAN.
// Such a flow needs its forwarder, and any other is faster without. So conntrack is asked about each. See journal/forwarded-flows.md.

const (
	// maxFates bounds one forwarder's flows. All are then forgotten, which costs each a question.
	maxFates = 1 << 14
	// fateLife is when a flow is asked about again, as its entry may have been made anew under other rules.
	fateLife = 10 * time.Second
)

// fates has the flows of one forwarder's pairs of addresses that are for the host's own.
type fates struct {
	ask func(ip []byte, info *packet.Info) nic.Fate

	mu    sync.Mutex
	known map[fateKey]fate
}

// fateKey names a flow, a series of pings, or the later fragments of one datagram.
type fateKey struct {
	packet.Flow
	id            uint32
	laterFragment bool
}

type fate struct {
	stays bool
	// until is 0 for a flow that has only begun, so that its next packet asks again.
	until mono.Time
}

// staysHere reports whether a packet for the host's own address may pass f by. If so, f has none of its flow left to write.
func (f *forwarder) staysHere(ip []byte, now mono.Time) bool {
	var info packet.Info
	if packet.Parse(ip, &info) != nil {
		return false
	}
	s := &f.fates
	s.mu.Lock()
	defer s.mu.Unlock()
	if info.LaterFragment {
		return s.known[fragmentsOf(&info)].stays
	}
	stays := f.fateOf(ip, &info, now)
	if info.FirstFragment {
		s.put(fragmentsOf(&info), fate{stays: stays})
	}
	return stays
}

func (f *forwarder) fateOf(ip []byte, info *packet.Info, now mono.Time) (stays bool) {
	s, key := &f.fates, fateKey{Flow: info.Flow, id: uint32(info.EchoID)}
	if info.TCPFlags&packet.SYN != 0 { // nothing follows until it has arrived
		delete(s.known, key)
		return true
	}
	last, seen := s.known[key]
	if now < last.until {
		return last.stays
	}
	begun := seen && last.until == 0
	if begun {
		f.catchUp() // its first packet makes its entry
	}
	answer := s.ask(ip, info)
	if answer == nic.Untracked && !begun && !last.stays {
		s.put(key, fate{})
		return false
	}
	stays = answer == nic.Kept || answer == nic.Untracked
	if stays && !last.stays {
		f.catchUp()
	}
	s.put(key, fate{stays, now.Add(fateLife)})
	return stays
}

func fragmentsOf(info *packet.Info) fateKey {
	return fateKey{packet.Flow{Src: info.Src, Dst: info.Dst, V6: info.V6}, info.FragID, true}
}

func (s *fates) put(key fateKey, f fate) {
	if s.known == nil || len(s.known) >= maxFates {
		s.known = map[fateKey]fate{}
	}
	s.known[key] = f
}
