package gossip

import (
	"testing"
	"time"

	"laneway/internal/fleet/policy/policytest"
)

func TestAPeerPassesAPolicyOnAfterAnyOutage(t *testing.T) {
	fleet := policytest.New()
	old, next := fleet.Policy(1, 0), fleet.Policy(2, 600)
	for name, fault := range map[string]func(*network){
		"the news is lost":    func(n *network) { n.meet(0, 1); n.run(time.Minute); n.loss = 1 },
		"the meeting is lost": func(n *network) { n.run(time.Minute); n.loss = 1; n.meet(0, 1) },
		"the fetch times out": func(n *network) { n.meet(0, 1); n.alter = loseBlocks },
	} {
		n := newNetwork(1)
		n.add(old, Confirmed)
		host := n.add(old, Confirmed)
		fault(n)
		n.nodes[0].Adopt(next, n.now)
		n.run(20 * time.Second)
		n.loss, n.alter = 0, nil
		if n.run(askGap + time.Second); host.Serial() != 2 {
			t.Errorf("%s: the host keeps the old policy", name)
		}
		n.run(askGap)
		n.sent = 0
		if n.run(time.Minute); n.sent > 0 {
			t.Errorf("%s: peers that agree send %d messages a minute", name, n.sent)
		}
	}
}

func TestAPeerThatHasNotJoinedIsLeftAloneAndThenForgotten(t *testing.T) {
	n := newNetwork(1)
	host := n.add(policytest.New().Policy(1, 0), Confirmed)
	n.peers[0], n.loss = append(n.peers[0], addr(1)), 1
	if n.run(time.Hour); n.sent != maxSilent {
		t.Errorf("it was asked %d times", n.sent)
	}
	n.peers[0] = nil
	if n.run(askGap); len(host.spread.known) > 0 {
		t.Errorf("its tunnel has left %v", host.spread.known)
	}
}
