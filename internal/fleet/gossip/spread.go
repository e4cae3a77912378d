package gossip

import (
	"net/netip"
	"time"
)

const (
	// announceDelay lets the peers hear of a new policy from the authority first, as most will.
	announceDelay = 500 * time.Millisecond
	// A lighthouse tells 10,000 peers in 2 s.
	announceBatch, announceGap = 100, 20 * time.Millisecond
)

// spread goes through the peers in rounds, and picks those that have yet to show the host's own serial.
type spread struct {
	peers func() []netip.Addr
	known map[netip.Addr]progress // of the last round's peers, and those heard since
	round []netip.Addr            // what is left of it
	gap   time.Duration           // between rounds
	next  time.Time
}

type progress struct {
	serial uint64 // the last that the peer announced, or 0
	asked  int    // since then, or since the host's policy changed
}

// restart is for a new policy.
func (s *spread) restart(now time.Time) {
	for addr, p := range s.known {
		s.known[addr] = progress{serial: p.serial}
	}
	s.gap, s.next = announceDelay, earlier(s.next, now.Add(announceDelay))
}

// due returns the peers to ask now. One whose serial is from low to high has nothing to give or take.
func (s *spread) due(low, high uint64, now time.Time) (ask []netip.Addr) {
	if now.Before(s.next) {
		return nil
	}
	if len(s.round) == 0 {
		s.round = s.peers()
		known := make(map[netip.Addr]progress, len(s.round))
		for _, addr := range s.round {
			known[addr] = s.known[addr]
		}
		s.known = known
	}
	for ; len(s.round) > 0 && len(ask) < announceBatch; s.round = s.round[1:] {
		addr := s.round[0]
		p := s.known[addr]
		notJoined := p.serial == 0 && p.asked >= maxSilent
		if (p.serial < low || p.serial > high) && !notJoined {
			ask, s.known[addr] = append(ask, addr), progress{p.serial, p.asked + 1}
		}
	}
	if s.next = now.Add(announceGap); len(s.round) == 0 {
		s.next, s.gap = now.Add(s.gap), min(2*s.gap, askGap)
	}
	return ask
}
