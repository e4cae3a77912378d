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
