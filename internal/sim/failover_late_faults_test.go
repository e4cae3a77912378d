package sim_test

import (
	"fmt"
	"testing"

	"laneway/internal/config"
	"laneway/internal/plane"
	"laneway/internal/sim"
	"laneway/internal/wire"
)

// No report covers the end of a leg that has been left. A rekey is a move by choice that a test can time.
func TestSegmentLostJustBeforeAMoveByChoiceIsRepeated(t *testing.T) {
	for _, lost := range []bool{true, false} {
		t.Run(fmt.Sprint("lost=", lost), func(t *testing.T) {
			withPair(t, false, func(s scene, a, b *sim.Host) {
				a.Config.Lanes.Open, a.RekeyPackets, b.RekeyPackets = config.OpenOnDemand, 1, 1
				s.introduce(a, b)
				drop := lost
				s.Net.Tap = func(d sim.Datagram) bool {
					h, _ := wire.ParseHeader(d.Data)
					spared := !drop || h.Type != wire.TypeLaneData
					drop = drop && spared
					return spared
				}
				tr := s.AddTransfer(a, b, sim.TransferOptions{Size: 100})
				s.finish(synRTO/2, tr)
				s.run(second)
				s.want(lost || b.PlaneStats().Drops[plane.DropReplay]+b.PlaneStats().Drops[plane.DropRepeated] == 0, "a segment that had arrived was repeated")
			})
		})
	}
}

// The caller takes a peer that kept its handshake waiting to be busy for some seconds more.
func TestPathsThatDieJustAfterASlowHandshakeAreLeft(t *testing.T) {
	eachSeed(t, func(s scene) {
		a, b := s.AddHost("a"), s.AddHost("b")
		a.Knows(b)
		b.JobTime = 1300 * ms
		s.startAll()
		flows := []*sim.Flow{s.AddFlow(a, b, 50*ms, 100)}
		s.resume(promise, flows)
		s.run(100 * ms)
		flows[0].Stall()
		s.killAllButOne(a, b)
		s.run(6 * second)
		s.stallsAtMost(promise, flows)
	})
}
