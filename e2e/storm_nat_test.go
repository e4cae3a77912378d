package e2e

import (
	"testing"

	"laneway/internal/lab"
	"laneway/internal/lab/storm"
)

func TestStormFromBehindOneNAT(t *testing.T) {
	if s := runStorm(t, storm.Options{Peers: 40, Always: true, NAT: lab.RandomPorts}).Storms[0]; s.Lanes.Count != 40*8 {
		t.Errorf("%d lanes came up", s.Lanes.Count)
	}
}
