package doctor

import (
	"strings"
	"testing"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
)

// The peer is sent 20 pings a second, and has just lost the first of a hundred.
func TestOneLostPacketIsNoHeavyLoss(t *testing.T) {
	s := apitest.Healthy(1)
	p := s.Peers[0]
	p.Lanes, p.TxPackets, p.TxLost, p.Traffic = nil, 100, 1, api.Traffic{TxRate: 20 * 8 * 116}
	p.Base.Traffic, p.Base.Loss = p.Traffic, 0.2
	if got := Trouble(s.Host, p); got != "" {
		t.Errorf("the peer has the problem %s", got)
	}
}

func TestVerdictOnASlowTransferGoesByTheSteadyLoss(t *testing.T) {
	for _, server := range []bool{true, false} {
		h, p, sample := transfer{connections: 4, rate: 1e6, lane: api.Lane{RTTMillis: 1, Loss: 0.06}}.seenFrom(server)
		if got := Verdict(h, p, sample); len(got) != 1 || got[0].Check != "unlimited" {
			t.Errorf("at the server %v, after one lost packet on each lane: got %+v", server, got)
		}
	}
}

// The peer is sent 2 pings a second and loses 15%, but none in the last few seconds.
func TestSteadyLossIsReportedBetweenTwoLosses(t *testing.T) {
	s := apitest.Healthy(1)
	p := s.Peers[0]
	p.Lanes, p.TxLoss, p.Traffic = nil, 0.15, api.Traffic{TxRate: 2 * 8 * 116}
	p.Base.Traffic, p.Base.Loss = p.Traffic, 0
	if got := Trouble(s.Host, p); got != "" {
		t.Errorf("the figure of a transfer that has ended gives the problem %s", got)
	}
	if p.TxLossLight = true; Trouble(s.Host, p) != "lane_loss" {
		t.Error("the figure of the pings gives no lane_loss")
	}
}

func TestLossOfLightTrafficIsReportedWithItsAge(t *testing.T) {
	s := apitest.Healthy(1)
	p := &s.Peers[0]
	p.RxLoss, p.RxLossLight, p.RxLossAge = 0.3, true, api.Age{From: 55, To: 14}
	if got := Problems(s); len(got) != 1 || !strings.Contains(got[0].Message, "has lost 5% or more of the packets to or from render-1 (between 55 s and 14 s ago)") {
		t.Errorf("got %+v", got)
	}
}

func TestSteadyLossIsReportedWhileAMovedLaneShowsNone(t *testing.T) {
	for _, change := range []func(*api.Peer){
		func(p *api.Peer) { p.TxLoss, p.TxLosing = 0.15, true },
		func(p *api.Peer) { p.RxLoss, p.RxLosing = 0.15, true },
	} {
		s := apitest.Healthy(1)
		if change(&s.Peers[0]); Trouble(s.Host, s.Peers[0]) != "lane_loss" {
			t.Errorf("no lane_loss for %+v", s.Peers[0])
		}
	}
}
