package place_test

import (
	"testing"
	"time"
)

func TestShortExchangesInACrowdKeepToTheBase(t *testing.T) {
	lanes := usable(4)
	for i := range lanes {
		lanes[i].Light = true
	}
	tn := newTunnel(lanes, light(), light(), light())
	if moves := tn.run(8 * time.Millisecond); moves != 0 {
		t.Errorf("%d flows moved within their first 8 packets", moves)
	}
}
