package ration_test

import (
	"net/netip"
	"testing"
	"time"

	"laneway/internal/mesh/ration"
	"laneway/internal/mono"
)

func peer(n int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(n)}) }

func at(d time.Duration) mono.Time { return mono.Start.Add(d) }

func crowd() *ration.Ration {
	r := new(ration.Ration)
	for n := range ration.Few + 1 {
		r.For(peer(n)).NoteSilence(at(0))
	}
	return r
}

func TestFewPeersAreNeverACrowd(t *testing.T) {
	var r ration.Ration
	for step := range 1000 {
		share, now := r.For(peer(step%ration.Few)), at(time.Duration(step)*10*time.Millisecond)
		if share.NoteSilence(now); share.Frugal(now) {
			t.Fatalf("frugal at step %d", step)
		}
	}
}

func TestPeersThatFallSilentFarApartAreNoCrowd(t *testing.T) {
	var r ration.Ration
	for n := range 100 {
		share, now := r.For(peer(n)), at(time.Duration(n)*time.Second)
		if share.NoteSilence(now); share.Frugal(now) {
			t.Fatalf("frugal at peer %d", n)
		}
	}
}

func TestLastOfACrowdIsSparedUntilItRests(t *testing.T) {
	r := crowd()
	last, other := r.For(peer(ration.Few)), r.For(peer(99))
	if other.Patience(at(0)) == 0 {
		t.Error("a crowd adds no patience")
	}
	if last.NoteSilence(at(8 * time.Second)); !last.Frugal(at(8*time.Second)) || other.Frugal(at(8*time.Second)) {
		t.Error("only the last of the crowd should still be spared")
	}
	if last.Frugal(at(20 * time.Second)) {
		t.Error("it is spared for ever")
	}
}

func TestDeadPathLiftsTheRationUnlessAnswersAreLate(t *testing.T) {
	r := crowd()
	if r.Found(at(0)); r.For(peer(0)).Frugal(at(0)) {
		t.Error("frugal though a path has died")
	}
	r.Late(time.Hour, at(0))
	r.Found(at(time.Second))
	if patience := r.For(peer(0)).Patience(at(time.Second)); patience < time.Second || patience > 2*time.Second {
		t.Errorf("patience is %v after a very late answer", patience)
	}
}
