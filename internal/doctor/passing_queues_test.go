package doctor

import (
	"strings"
	"testing"

	"laneway/internal/api"
)

// A lane counts as full for 2 s after one burst, so most may while their paths are nearly idle.
func TestPassingQueuesDoNotHideLoss(t *testing.T) {
	lossy := func(p *api.Peer) { p.TxLoss, p.RxLoss = 0.003, 0.003 }
	queued := api.Lane{Full: true, RTTMillis: 40}
	for _, server := range []bool{true, false} {
		got := Verdict(transfer{connections: 8, rate: 6e6, lane: queued, change: lossy}.seenFrom(server))
		if len(got) != 1 || got[0].Check != "path_loss" || !strings.Contains(got[0].Message, "it is not known whether") {
			t.Errorf("at the server %v: got %+v", server, got)
		}
	}
}

// BBR overruns a small buffer with no lasting queue, and keeps equal paths' queues equal.
func TestVerdictNamesWhatItCannotTellApart(t *testing.T) {
	for check, tr := range map[string]transfer{
		"path_loss":   {connections: 8, rate: 2e8, lane: api.Lane{RTTMillis: 2, Loss: 0.15}},
		"shared_link": {connections: 8, rate: 1e7, lane: api.Lane{RTTMillis: 20, Full: true}, bottlenecks: 1},
	} {
		for _, server := range []bool{true, false} {
			if got := Verdict(tr.seenFrom(server)); len(got) != 1 || got[0].Check != check || !strings.Contains(got[0].Message, "not known whether") {
				t.Errorf("%s, at the server %v: got %+v", check, server, got)
			}
		}
	}
}

func TestLossIsNotBlamedOnAPathThatMayYetProveFull(t *testing.T) {
	begun := func(p *api.Peer) {
		for i := range p.Lanes {
			p.Lanes[i].FullUnknown, p.Lanes[i].RxFullUnknown = true, true
		}
	}
	for _, server := range []bool{true, false} {
		h, p, _ := transfer{connections: 4, rate: 1e7, lane: api.Lane{Loss: 0.2}, change: begun}.seenFrom(server)
		if got := Trouble(h, p); got != "" {
			t.Errorf("at the server %v: the peer has the problem %s", server, got)
		}
	}
}

func TestVerdictOnARelayedPairNamesTheRelayAndNoSettingThatIsSet(t *testing.T) {
	for _, lane := range []api.Lane{{}, {Full: true}, {Loss: 0.08}} {
		h, p, sample := transfer{connections: 1, rate: 1e7, lane: lane, change: func(p *api.Peer) { p.Relay = p.Addrs[0].Next() }}.seenFrom(true)
		for _, h.Punches = range []bool{true, false} {
			got := Verdict(h, p, sample)[0]
			if got.Check != "relayed" || !strings.Contains(got.Message, p.Relay.String()) || strings.Contains(got.Fix, "set punchy") == h.Punches {
				t.Errorf("with %+v, and punching %v: got %+v", lane, h.Punches, got)
			}
		}
	}
}
