package doctor

import (
	"fmt"
	"testing"

	"laneway/internal/api"
	"laneway/internal/api/apitest"
	"laneway/internal/knownbug"
)

// The peer is sent 20 pings a second, and has just lost the first of a hundred.
func TestOneLostPacketIsNoHeavyLoss(t *testing.T) {
	s := apitest.Healthy(1)
	p := s.Peers[0]
	p.Lanes, p.TxPackets, p.TxLost, p.Traffic = nil, 100, 1, api.Traffic{TxRate: 20 * 8 * 116}
	p.Base.Traffic, p.Base.Loss = p.Traffic, 0.2
	var symptom error
	if got := Trouble(s.Host, p); got != "" {
		symptom = fmt.Errorf("the peer has the problem %s", got)
	}
	knownbug.Always(t, "light-loss-reads-as-heavy", symptom)
}
