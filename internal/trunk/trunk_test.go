package trunk_test

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"laneway/internal/mono"
	"laneway/internal/trunk"
	"laneway/internal/window"
	"laneway/internal/wire"
)

const ms = time.Millisecond

// hub is a table, and peers that each know their number.
type hub struct {
	trunk.Table[int]
	peers []*trunk.Peer[int]
	now   mono.Time
}

func (h *hub) add(n int, prefix string, roundTrip time.Duration) {
	for addr := netip.MustParseAddr(prefix); n > 0; n-- {
		addr = addr.Next()
		h.peers = append(h.peers, new(trunk.Peer[int]))
		h.Locate(h.peers[len(h.peers)-1], trunk.Place{Addr: addr, RoundTrip: roundTrip})
	}
}

// offer has each peer sent so many bytes a millisecond.
func (h *hub) offer(span time.Duration, bytes func(peer int) int) {
	h.now = max(h.now, mono.Start)
	for end := h.now.Add(span); h.now < end; h.now = h.now.Add(ms) {
		for i, p := range h.peers {
			if bytes(i) > 0 {
				h.Offer(p, bytes(i), h.now)
			}
		}
	}
}

func each(bytes int) func(int) int { return func(int) int { return bytes } }

func TestPeersShareATrunkByPrefixAndRoundTrip(t *testing.T) {
	var h hub
	h.add(20, "10.1.0.0", 20*ms)
	h.add(20, "10.1.200.0", 23*ms)
	h.add(30, "10.1.64.0", 40*ms)
	h.add(20, "10.2.0.0", 20*ms)
	h.add(5, "2001:db8::", 20*ms)
	h.offer(ms, each(1400))
	got := h.Crowded(h.now)
	if h.Len() != 4 || len(got) != 3 || got[0].Peers != 40 || got[0].RoundTrip != 20*ms || got[1].Peers != 30 || got[2].Prefix.String() != "10.2.0.0/16" {
		t.Errorf("%d trunks, and with crowds: %+v", h.Len(), got)
	}
	for _, p := range h.peers {
		h.Locate(p, trunk.Place{})
	}
	if h.Len() != 0 {
		t.Errorf("%d trunks outlast their peers", h.Len())
	}
}

func TestAPeerThatWasFirstTimedInAQueueJoinsItsNeighbours(t *testing.T) {
	var h hub
	h.add(1, "10.1.0.0", 20*ms)
	h.add(1, "10.1.1.0", 45*ms)
	for _, roundTrip := range []time.Duration{21 * ms, 45 * ms} {
		if h.Locate(h.peers[1], trunk.Place{Addr: netip.MustParseAddr("10.1.1.1"), RoundTrip: roundTrip}); h.Len() != 1 {
			t.Errorf("%d trunks after a round trip of %v", h.Len(), roundTrip)
		}
	}
}

func TestACrowdIsManyPeersOfLikeRates(t *testing.T) {
	var h hub
	h.add(100, "10.1.0.0", 20*ms)
	for _, step := range []struct {
		about   string
		bytes   func(int) int
		crowded bool
	}{
		{"15 transfers", func(i int) int { return 1000 * min(1, max(0, 15-i)) }, false},
		{"100", each(1000), true},
		{"15 that remain", func(i int) int { return 1000 * min(1, max(0, 15-i)) }, true},
		{"one fast pair among slow ones", func(i int) int { return 10 + 100_000*max(0, 1-i) }, false},
		{"100 again", each(1000), true},
		{"none", each(0), false},
	} {
		if h.offer(1500*ms, step.bytes); h.peers[0].Rationed(h.now) != step.crowded {
			t.Errorf("%s: a crowd is %t", step.about, !step.crowded)
		}
	}
}

func TestTurnsKeepToTheBudgetAndAreEqualByHost(t *testing.T) {
	var h hub
	h.add(20, "10.1.0.0", 20*ms)
	h.offer(ms, each(1400))
	for i, p := range h.peers {
		for range 1 + i%8 {
			h.Settle(trunk.Turn[int]{Claim: &trunk.Claim[int]{Leg: i, Peer: p}}, 0, 1+i%3, h.now)
		}
	}
	const span = 10 * time.Second
	sent, sum := make([]float64, len(h.peers)), 0.0
	for end := h.now.Add(span); h.now < end; h.now = max(h.now, h.Due()) {
		for turn, ok := h.Next(h.now); ok; turn, ok = h.Next(h.now) {
			sent[turn.Leg], sum = sent[turn.Leg]+float64(turn.Size), sum+float64(turn.Size)
			h.Settle(turn, turn.Size, 1+turn.Leg%3, h.now)
		}
	}
	if budget := h.Crowded(h.now)[0].Out.Budget; math.Abs(sum/span.Seconds()/budget-1) > 0.01 {
		t.Errorf("%.0f bytes a second left, under a budget of %.0f", sum/span.Seconds(), budget)
	}
	for i, bytes := range sent {
		if share := bytes * float64(len(sent)) / sum; math.Abs(share-1) > 0.05 {
			t.Errorf("a host with %d legs had %.2f of a share", 1+i%8, share)
		}
	}
}

func TestAGrantLastsUntilAnAckWithoutOneOrSilence(t *testing.T) {
	var h hub
	h.add(1, "10.1.0.0", 20*ms)
	c, now := &trunk.Claim[int]{Peer: h.peers[0]}, mono.Start
	granted := trunk.Feedback{Grant: wire.Grant{Rate: 1e6, Train: 1}}
	h.Heard(c, granted, now)
	if r := c.Ration(now.Add(time.Second)); r.Rate != 1e6 || r.Train < window.Datagram || r.InTurns {
		t.Errorf("the grant gives %+v", r)
	}
	if r := c.Ration(now.Add(3 * time.Second)); r != (trunk.Ration{}) {
		t.Errorf("a dead hub still gives %+v", r)
	}
	if h.Heard(c, trunk.Feedback{}, now); c.Ration(now) != (trunk.Ration{}) {
		t.Errorf("a hub whose crowd has gone still gives %+v", c.Ration(now))
	}
}
