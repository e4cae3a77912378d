package place

import (
	"testing"
	"time"

	"laneway/internal/mono"
)

func TestAFirstFlightIntoACrowdIsRepairedHoweverLateItIs(t *testing.T) {
	for packets, want := range map[int]bool{2: true, exchangePackets: false} {
		var p Placer
		var f Flow
		p.ExpectCrowd(mono.Start)
		f.Opens()
		f.Count(60*packets, packets)
		p.Place(&f, mono.Start)
		late := mono.Start.Add(2 * time.Second)
		p.Foresee(&f, late)
		if got := p.Repairable(&f, late.Add(time.Millisecond)); got != want || p.Repairable(&f, late.Add(time.Second)) {
			t.Errorf("after %d packets, repairable is %v", packets, got)
		}
	}
}
